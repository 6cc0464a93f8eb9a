package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import io.fenceline.protocol.catalog.DatasetInfo;

/**
 * The stored form of one generation of a dataset.
 *
 * @param sealedFrontier the frontier while it is not live
 */
record Dataset(
    String name,
    ContentHash datasetId,
    int generation,
    long sealedFrontier,
    boolean isLive,
    long compactionCount,
    DatasetContent content) {
  /** Creates an empty dataset. */
  static Dataset create(String name, long now) {
    return new Dataset(
        name, createId(name, now), 1, DatasetInfo.NO_FRONTIER, false, 0, DatasetContent.EMPTY);
  }

  long getRowCount() {
    return content.statistics().rowCount();
  }

  long getFrontier(long now) {
    return isLive ? now : sealedFrontier;
  }

  DatasetInfo toInfo(long now) {
    return new DatasetInfo(
        name,
        datasetId,
        generation,
        content.schema(),
        getFrontier(now),
        isLive,
        content.chainHead(),
        content.statistics(),
        content.assumedKnownDelayNanos());
  }

  Dataset createNextGeneration(long now) {
    return new Dataset(
        name, createId(name, now), generation + 1, sealedFrontier, isLive, 0, content);
  }

  Dataset withFrontier(long frontier, boolean followsClock) {
    return new Dataset(
        name, datasetId, generation, frontier, followsClock, compactionCount, content);
  }

  Dataset withContent(DatasetContent newContent) {
    return new Dataset(
        name, datasetId, generation, sealedFrontier, isLive, compactionCount, newContent);
  }

  Dataset withSchema(Schema schema) {
    return withContent(content.withSchema(schema));
  }

  Dataset countCompaction() {
    return new Dataset(
        name, datasetId, generation, sealedFrontier, isLive, compactionCount + 1, content);
  }

  /** The time keeps an id from naming other content after a restore. */
  private static ContentHash createId(String name, long now) {
    return ContentHash.of("dataset\n" + name + "\n" + now);
  }
}
