package io.fenceline.protocol.cluster;

import io.fenceline.transport.Request;
import java.util.List;

/**
 * One phase of a node's histogram of waits, since the node's start.
 *
 * @param counts the waits in each bucket, not cumulative. The last bucket has no upper bound
 */
public record WaitSeries(String name, String phase, List<Long> counts, double sumSeconds) {
  /** The upper bounds of the buckets. */
  public static final List<Integer> BOUNDS_MILLIS =
      List.of(1, 5, 10, 25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000);

  /** The phase that stands for a whole wait. */
  public static final String TOTAL = "total";

  /** Asks any node for all its series. They are too many for its heartbeats. */
  public record ListWaitSeries() implements Request<List<WaitSeries>> {}

  public static double[] listBoundSeconds() {
    return BOUNDS_MILLIS.stream().mapToDouble(millis -> millis / 1e3).toArray();
  }

  public long countWaits() {
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  public long countWaitsWithin(int boundMillis) {
    return counts.stream()
        .limit(BOUNDS_MILLIS.indexOf(boundMillis) + 1L)
        .mapToLong(Long::longValue)
        .sum();
  }
}
