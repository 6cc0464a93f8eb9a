package io.fenceline.benchmarks.scale;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.ClusterApi;
import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.client.http.Empty;
import io.fenceline.cluster.WaitHistogram;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Scanner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The cluster's commit counters at one moment.
 *
 * @param lostLeaseCount the expired and revoked leases; NaN if a shard did not answer
 */
record CommitCounters(long time, ClusterStatus status, double lostLeaseCount) {
  private static final String HISTOGRAM_NAME = "commit";
  private static final Pattern LOST_LEASE_SAMPLE =
      Pattern.compile("attempt_events_total\\{type=\"(?:expired|revoked)\"} (\\S+)");

  static CommitCounters read(FencelineClient client) {
    return new CommitCounters(
        TimeSource.SYSTEM.getWallNanos(), client.getClusterStatus(), countLostLeases(client));
  }

  /** Describes the rates, and the workers' commit latencies, since {@code start}. */
  String describeSince(CommitCounters start) {
    double minutes = (double) (time - start.time) / Times.MINUTE;
    double callCount =
        Math.max(1.0, sumIncrease(start, WaitHistogram.getCallCounterName(HISTOGRAM_NAME)));
    String latencies =
        WaitHistogram.COUNTER_BOUNDS_MILLIS.stream()
            .map(bound ->
                "%d ms %.2f%%"
                    .formatted(
                        bound,
                        100
                            * sumIncrease(
                                start, WaitHistogram.getBucketCounterName(HISTOGRAM_NAME, bound))
                            / callCount))
            .collect(Collectors.joining(", "));
    return ("%.0f commits and %.0f windows a minute, %.0f leases lost, %d stale tokens rejected;"
            + " commits within %s")
        .formatted(
            (status.commitCount() - start.status.commitCount()) / minutes,
            (status.publishedWindowCount() - start.status.publishedWindowCount()) / minutes,
            lostLeaseCount - start.lostLeaseCount,
            status.staleTokenRejectionCount() - start.status.staleTokenRejectionCount(),
            latencies);
  }

  private static double countLostLeases(FencelineClient client) {
    try (var scanner =
        new Scanner(
            client.getConnection().openStream(ClusterApi.GET_METRICS, new Empty()),
            StandardCharsets.UTF_8)) {
      return scanner
          .findAll(LOST_LEASE_SAMPLE)
          .mapToDouble(match -> Double.parseDouble(match.group(1)))
          .reduce(Double::sum)
          .orElse(Double.NaN);
    }
  }

  private double sumIncrease(CommitCounters start, String metric) {
    Map<String, Long> startValues = start.readMetric(metric);
    return readMetric(metric).entrySet().stream()
        .mapToDouble(entry -> entry.getValue() - startValues.getOrDefault(entry.getKey(), 0L))
        .sum();
  }

  /** Keyed by process, because a restarted node counts from 0. */
  private Map<String, Long> readMetric(String metric) {
    return status.nodes().stream()
        .filter(node -> node.metrics().containsKey(metric))
        .collect(
            Collectors.toMap(
                node -> node.id() + "/" + node.pid(),
                node -> node.metrics().getOrDefault(metric, 0L)));
  }
}
