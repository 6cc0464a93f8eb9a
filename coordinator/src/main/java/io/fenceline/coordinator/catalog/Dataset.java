package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one generation of a dataset.
 *
 * @param sealedFrontier the frontier while it is not live
 * @param statedFrontier as in {@link DatasetInfo}
 */
record Dataset(
    String name,
    ContentHash datasetId,
    int generation,
    long sealedFrontier,
    boolean isLive,
    long compactionCount,
    DatasetContent content,
    @Nullable Long statedFrontier) {
  /** Creates an empty dataset. */
  static Dataset create(String name, long now) {
    return new Dataset(
        name,
        createId(name, now),
        1,
        DatasetInfo.NO_FRONTIER,
        false,
        0,
        DatasetContent.EMPTY,
        null);
  }

  long getRowCount() {
    return content.statistics().rowCount();
  }

  long getFrontier(long now) {
    return isLive ? now : sealedFrontier;
  }

  long getStatedFrontier(long now) {
    return statedFrontier == null ? getFrontier(now) : statedFrontier;
  }

  /** Tells whether both frontiers follow the clock, because it gives a feed's known times. */
  boolean isFed() {
    return isLive && statedFrontier == null;
  }

  /** With null, the stated frontier moves with the frontier. */
  Dataset withStatedFrontier(@Nullable Long frontier) {
    boolean isImplied = !isLive && Objects.equals(frontier, sealedFrontier);
    return new Dataset(
        name,
        datasetId,
        generation,
        sealedFrontier,
        isLive,
        compactionCount,
        content,
        isImplied ? null : frontier);
  }

  /** Makes the frontier follow the clock, and leaves the stated frontier. */
  Dataset openFrontier(long now) {
    return isLive ? this : withFrontier(now, true).withStatedFrontier(getStatedFrontier(now));
  }

  Dataset closeFrontier(long now) {
    return withFrontier(getFrontier(now), false).withStatedFrontier(statedFrontier);
  }

  /** Moves neither frontier back. */
  Dataset advanceFrontiers(long frontier, long newStatedFrontier, long now) {
    return withFrontier(Math.max(frontier, sealedFrontier), isLive)
        .withStatedFrontier(isFed() ? null : Math.max(newStatedFrontier, getStatedFrontier(now)));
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
        content.assumedKnownDelayNanos(),
        statedFrontier);
  }

  Dataset createNextGeneration(long now) {
    return new Dataset(
        name,
        createId(name, now),
        generation + 1,
        sealedFrontier,
        isLive,
        0,
        content,
        statedFrontier);
  }

  Dataset withFrontier(long frontier, boolean followsClock) {
    return new Dataset(
        name,
        datasetId,
        generation,
        frontier,
        followsClock,
        compactionCount,
        content,
        statedFrontier);
  }

  Dataset withContent(DatasetContent newContent) {
    return new Dataset(
        name,
        datasetId,
        generation,
        sealedFrontier,
        isLive,
        compactionCount,
        newContent,
        statedFrontier);
  }

  Dataset withSchema(Schema schema) {
    return withContent(content.withSchema(schema));
  }

  Dataset countCompaction() {
    return new Dataset(
        name,
        datasetId,
        generation,
        sealedFrontier,
        isLive,
        compactionCount + 1,
        content,
        statedFrontier);
  }

  /** The time keeps an id from naming other content after a restore. */
  private static ContentHash createId(String name, long now) {
    return ContentHash.of("dataset\n" + name + "\n" + now);
  }
}
