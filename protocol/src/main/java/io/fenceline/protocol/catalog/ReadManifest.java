package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import java.time.Duration;

/**
 * Reads one page of a dataset's segments, from the first whose greatest ordinal is at least {@code
 * fromOrdinal}.
 *
 * <p>With {@code waitMillis} 0 the read is linearizable. Otherwise it is a long poll that ends when
 * the frontier reaches {@code minFrontier}, when the dataset is not live, when {@code
 * wakesOnAppend} is set and there is a segment to return, or at the timeout. The leader logs a
 * clock entry as soon as its clock passes {@code minFrontier}.
 */
public record ReadManifest(
    ContentHash datasetId,
    long fromOrdinal,
    long minFrontier,
    boolean wakesOnAppend,
    long waitMillis)
    implements CatalogRequest<Manifest> {
  public static final int PAGE_SIZE = 4_096;

  @Override
  public Duration getTimeout() {
    return CatalogRequest.super.getTimeout().plusMillis(waitMillis);
  }

  @Override
  public boolean isLive() {
    return wakesOnAppend;
  }
}
