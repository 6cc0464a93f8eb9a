package io.fenceline.cluster;

import io.fenceline.core.Times;
import java.util.List;
import java.util.function.Supplier;

/**
 * Counts successful calls by duration, as the cumulative counters {@code NAME_within_25_ms_total}
 * and so on, and {@code NAME_calls_total}. They appear at the first call. Thread-safe.
 */
public record LatencyHistogram(NodeMetrics metrics, String name) {
  public static final List<Integer> BOUNDS_MILLIS = List.of(5, 10, 25, 50, 100, 250, 1_000);

  public static String getBucketName(String name, int boundMillis) {
    return name + "_within_" + boundMillis + "_ms_total";
  }

  public static String getTotalName(String name) {
    return name + "_calls_total";
  }

  public <T> T measureCall(Supplier<T> call) {
    long startNanos = System.nanoTime();
    T result = call.get();
    recordCall(System.nanoTime() - startNanos);
    return result;
  }

  public void recordCall(long elapsedNanos) {
    for (int boundMillis : BOUNDS_MILLIS) {
      metrics
          .getCounter(getBucketName(name, boundMillis))
          .add(elapsedNanos <= boundMillis * Times.MILLISECOND ? 1 : 0);
    }
    metrics.getCounter(getTotalName(name)).increment();
  }
}
