package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Reads a bounded part of the segments that {@code filter} selects, from the first whose greatest
 * ordinal is at least {@code fromOrdinal}.
 *
 * <p>With {@code waitMillis} 0 the read is linearizable. Otherwise it is a long poll that ends when
 * the frontier reaches {@code minFrontier}, when the dataset is not live, when {@code
 * wakesOnAppend} is set and there is a segment to return, or at the timeout. The leader logs a
 * clock entry as soon as its clock passes {@code minFrontier}.
 *
 * @param datasetId that of a generation, or of its {@link DatasetInfo#toStatedView}
 * @param compactionCount that of the reply which this request continues. The reply then starts
 *     early enough to cover every segment that was replaced or added since
 */
public record ReadManifest(
    ContentHash datasetId,
    long fromOrdinal,
    long minFrontier,
    boolean wakesOnAppend,
    long waitMillis,
    SegmentFilter filter,
    @Nullable Long compactionCount)
    implements CatalogRequest<Manifest> {
  /** The catalog examines about this many segments for one reply. */
  public static final int MAX_SCANNED_SEGMENT_COUNT = 2_048;

  public ReadManifest(
      ContentHash datasetId,
      long fromOrdinal,
      long minFrontier,
      boolean wakesOnAppend,
      long waitMillis) {
    this(datasetId, fromOrdinal, minFrontier, wakesOnAppend, waitMillis, SegmentFilter.ALL, null);
  }

  /** Returns the request that reads the same segments at once. */
  public ReadManifest withoutWait() {
    return new ReadManifest(
        datasetId, fromOrdinal, DatasetInfo.NO_FRONTIER, false, 0, filter, compactionCount);
  }

  public ReadManifest withDatasetId(ContentHash otherId) {
    return new ReadManifest(
        otherId, fromOrdinal, minFrontier, wakesOnAppend, waitMillis, filter, compactionCount);
  }

  @Override
  public Duration getTimeout() {
    return CatalogRequest.super.getTimeout().plusMillis(waitMillis);
  }

  @Override
  public boolean isLive() {
    return wakesOnAppend;
  }
}
