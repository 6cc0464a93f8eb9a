package io.fenceline.gateway.status;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import java.time.Duration;

/** Measures for how long live datasets have had no row. Thread-safe. */
final class SilenceTracker {
  private record Content(ContentHash datasetId, long rowCount) {}

  private final Cache<Content, Long> firstFrontiers =
      Caffeine.newBuilder().maximumSize(100_000).build();

  /**
   * Counts from the first call with this {@code rowCount} if the dataset is empty, or if {@code
   * maxKnownTime} is in the future.
   */
  Duration measureSilence(ContentHash datasetId, long rowCount, long maxKnownTime, long frontier) {
    long startTime =
        rowCount > 0 && maxKnownTime <= frontier
            ? maxKnownTime
            : firstFrontiers.get(new Content(datasetId, rowCount), _ -> frontier);
    return Duration.ofNanos(Math.max(0, frontier - startTime));
  }
}
