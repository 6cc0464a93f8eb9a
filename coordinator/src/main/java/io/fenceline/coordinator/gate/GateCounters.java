package io.fenceline.coordinator.gate;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateStatistics;
import io.fenceline.raft.state.RecordStore;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;

/** A shard's lifetime counters, stored with the format version of its whole state. */
final class GateCounters {
  private static final int FORMAT_VERSION = 1;

  private record Stored(int formatVersion, GateStatistics statistics) {}

  long commitCount;
  long publishedWindowCount;
  long verifiedWindowCount;
  long hashMismatchCount;
  final Map<String, Long> resultBytesByOwner = new TreeMap<>();

  private final RecordStore records;
  private final Map<AttemptEvent.Type, Long> eventCounts = new EnumMap<>(AttemptEvent.Type.class);
  private long maxRecoveryNanos;

  GateCounters(RecordStore records) {
    this.records = records;
    records.find(GateKeys.COUNTERS, Stored.class).ifPresent(this::loadCounters);
  }

  void countEvent(AttemptEvent event) {
    eventCounts.merge(event.type(), 1L, Long::sum);
    if (event.type() == AttemptEvent.Type.RECOVERED
        || event.type() == AttemptEvent.Type.ABANDONED) {
      maxRecoveryNanos = Math.max(maxRecoveryNanos, event.durationNanos());
    }
  }

  GateStatistics toStatistics(Map<NodeId, Long> leaseCounts, Map<String, Long> activeRunCounts) {
    return new GateStatistics(
        commitCount,
        publishedWindowCount,
        verifiedWindowCount,
        hashMismatchCount,
        maxRecoveryNanos,
        new EnumMap<>(eventCounts),
        leaseCounts,
        activeRunCounts,
        new TreeMap<>(resultBytesByOwner));
  }

  void saveCounters() {
    records.put(GateKeys.COUNTERS, new Stored(FORMAT_VERSION, toStatistics(Map.of(), Map.of())));
  }

  private void loadCounters(Stored stored) {
    if (stored.formatVersion() != FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "The gate state has format_version=%d; this release reads %d"
              .formatted(stored.formatVersion(), FORMAT_VERSION));
    }
    GateStatistics statistics = stored.statistics();
    commitCount = statistics.commitCount();
    publishedWindowCount = statistics.publishedWindowCount();
    verifiedWindowCount = statistics.verifiedWindowCount();
    hashMismatchCount = statistics.hashMismatchCount();
    maxRecoveryNanos = statistics.maxRecoveryNanos();
    eventCounts.putAll(statistics.eventCounts());
    resultBytesByOwner.putAll(statistics.resultBytesByOwner());
  }
}
