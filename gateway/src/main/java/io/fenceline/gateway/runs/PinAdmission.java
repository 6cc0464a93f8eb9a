package io.fenceline.gateway.runs;

import io.fenceline.client.users.Quota;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.ByteSizes;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunStatus;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Charges a pin to {@code max_stored_bytes}. A read restores evicted windows without a quota,
 * because they expire again, but a pin keeps them. Thread-safe.
 */
final class PinAdmission {
  private final GateClient gate;
  private final StorageUsage usage;

  /** Lets a user's next pin see the restorations of the previous one. */
  private final Map<String, Object> locksByOwner = new ConcurrentHashMap<>();

  PinAdmission(GateClient gate, StorageUsage usage) {
    this.gate = gate;
    this.usage = usage;
  }

  /** Calls {@code pin}, or fails with {@code QUOTA_EXCEEDED}. */
  <R> R pinWithinQuota(RunStatus run, Supplier<R> pin) {
    Quota quota = usage.getQuota(run.owner());
    if (quota.maxStoredBytes() == null || run.expireTime() == null) {
      return pin.get();
    }
    synchronized (locksByOwner.computeIfAbsent(run.owner(), _ -> new Object())) {
      checkQuota(run, quota, quota.maxStoredBytes());
      return pin.get();
    }
  }

  /** The usage is read last, so that it has each window that the estimate leaves out. */
  private void checkQuota(RunStatus run, Quota quota, long maxByteCount) {
    Stream<RunStatus> restorations =
        gate.listRunningRuns(run.owner()).stream().filter(ResultRestorer::isRestoration);
    long evictedByteCount =
        (long)
            RunOutput.mergeOverlaps(Stream.concat(Stream.of(run), restorations).map(RunOutput::of))
                .stream()
                .mapToDouble(this::estimateEvictedBytes)
                .sum();
    long remainingByteCount = maxByteCount - usage.countStoredBytes(run.owner());
    if (evictedByteCount > remainingByteCount) {
      throw StorageUsage.createQuotaError(
          evictedByteCount == 0
              ? "The pin would keep rows that exceed the quota until they expire"
              : "The pin would restore an estimated %s (read the results first to measure them)"
                  .formatted(ByteSizes.format(evictedByteCount)),
          run.owner(),
          quota,
          Math.max(0, remainingByteCount));
    }
  }

  private double estimateEvictedBytes(RunOutput output) {
    return gate.streamPublications(output.flowId(), output.windows())
        .filter(Publication::isEvicted)
        .mapToDouble(
            evicted -> (double) evicted.windows().getWindowCount() * output.windowByteCount())
        .sum();
  }
}
