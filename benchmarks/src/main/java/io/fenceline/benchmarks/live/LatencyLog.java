package io.fenceline.benchmarks.live;

import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Latencies with the wall times at which they began. Thread-safe. */
public final class LatencyLog {
  private record Sample(long startTime, long latencyNanos) {}

  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

  public void addSample(long startTime, long latencyNanos) {
    samples.add(new Sample(startTime, latencyNanos));
  }

  /** Summarizes the samples that began in [fromTime, toTime). */
  public String formatSummary(long fromTime, long toTime) {
    double[] millis =
        selectSamples(fromTime, toTime)
            .mapToDouble(sample -> sample.latencyNanos() / 1e6)
            .sorted()
            .toArray();
    if (millis.length == 0) {
      return "no samples";
    }
    return "p50 %.1f ms, p90 %.1f ms, p99 %.1f ms, max %.1f ms (%d samples)"
        .formatted(
            getPercentile(millis, 50),
            getPercentile(millis, 90),
            getPercentile(millis, 99),
            getPercentile(millis, 100),
            millis.length);
  }

  /** Returns when the last sample of [fromTime, toTime) above {@code limitNanos} ended. */
  OptionalLong findLastSlowEnd(long fromTime, long toTime, long limitNanos) {
    return selectSamples(fromTime, toTime)
        .filter(sample -> sample.latencyNanos() > limitNanos)
        .mapToLong(sample -> sample.startTime() + sample.latencyNanos())
        .max();
  }

  private Stream<Sample> selectSamples(long fromTime, long toTime) {
    return samples.stream()
        .filter(sample -> sample.startTime() >= fromTime && sample.startTime() < toTime);
  }

  public static double getPercentile(double[] sorted, int percent) {
    return sorted[(int) Math.ceilDiv((long) sorted.length * percent, 100) - 1];
  }
}
