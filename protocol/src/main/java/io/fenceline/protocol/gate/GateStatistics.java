package io.fenceline.protocol.gate;

import io.fenceline.core.NodeId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Counters and gauges of one shard, or their sum over all shards. Counters are replicated state.
 *
 * @param maxRecoveryNanos the longest time from a lost lease to republication or failure
 * @param eventCounts the number of events of each type ever recorded
 * @param resultBytesByOwner the bytes that each user's runs have published since release 0.4.0
 */
public record GateStatistics(
    long commitCount,
    long publishedWindowCount,
    long verifiedWindowCount,
    long hashMismatchCount,
    long maxRecoveryNanos,
    Map<AttemptEvent.Type, Long> eventCounts,
    Map<NodeId, Long> leaseCountByWorker,
    Map<String, Long> activeRunCountByOwner,
    Map<String, Long> resultBytesByOwner) {
  public GateStatistics {
    resultBytesByOwner = Objects.requireNonNullElse(resultBytesByOwner, Map.of());
  }

  public long getEventCount(AttemptEvent.Type type) {
    return eventCounts.getOrDefault(type, 0L);
  }

  /** Returns the number of commits, staged blobs and renewals rejected for a stale token. */
  public long getStaleTokenRejectionCount() {
    return getEventCount(AttemptEvent.Type.COMMIT_REJECTED)
        + getEventCount(AttemptEvent.Type.STAGE_REJECTED)
        + getEventCount(AttemptEvent.Type.RENEWAL_REJECTED);
  }

  public GateStatistics merge(GateStatistics other) {
    return new GateStatistics(
        commitCount + other.commitCount,
        publishedWindowCount + other.publishedWindowCount,
        verifiedWindowCount + other.verifiedWindowCount,
        hashMismatchCount + other.hashMismatchCount,
        Math.max(maxRecoveryNanos, other.maxRecoveryNanos),
        addCounts(eventCounts, other.eventCounts),
        addCounts(leaseCountByWorker, other.leaseCountByWorker),
        addCounts(activeRunCountByOwner, other.activeRunCountByOwner),
        addCounts(resultBytesByOwner, other.resultBytesByOwner));
  }

  private static <K> Map<K, Long> addCounts(Map<K, Long> left, Map<K, Long> right) {
    Map<K, Long> sums = new LinkedHashMap<>(left);
    right.forEach((key, count) -> sums.merge(key, count, Long::sum));
    return sums;
  }
}
