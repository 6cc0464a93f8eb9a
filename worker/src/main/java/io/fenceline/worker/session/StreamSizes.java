package io.fenceline.worker.session;

import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The memory of the attempts whose streams have outgrown their estimates. Thread-safe. */
final class StreamSizes {
  private record Size(RunId runId, long byteCount) {}

  private final Map<AttemptLease, Size> sizes = new ConcurrentHashMap<>();

  /** The size is reported until the attempt ends, and is never below the estimate. */
  void recordSize(RunSpec run, AttemptLease lease, long byteCount) {
    long estimate = run.flow().cost().memoryBytes();
    if (byteCount > estimate || sizes.containsKey(lease)) {
      if (sizes.put(lease, new Size(run.runId(), Math.max(estimate, byteCount))) == null) {
        lease.onEnded(() -> sizes.remove(lease));
      }
    }
  }

  Map<RunId, Long> listSizes() {
    Map<RunId, Long> byteCounts = new HashMap<>();
    sizes.values().forEach(size -> byteCounts.merge(size.runId, size.byteCount, Math::max));
    return byteCounts;
  }
}
