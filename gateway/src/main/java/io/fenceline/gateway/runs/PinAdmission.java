package io.fenceline.gateway.runs;

import io.fenceline.client.users.Quota;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Charges a pin to {@code max_stored_bytes}. A read restores evicted windows without a quota,
 * because they expire again, but a pin keeps them. Thread-safe.
 */
final class PinAdmission {
  private static final String PENDING_PINS = "pending-pins";

  /** After this, an entry whose run is not pinned belongs to a request that has failed. */
  private static final long MAX_REQUEST_NANOS = Times.MINUTE;

  /** A pin whose windows may not be stored yet, and so are missing from the owner's usage. */
  private record PendingPin(RunId runId, long time) {}

  private final ClusterClients cluster;
  private final StorageUsage usage;

  PinAdmission(ClusterClients cluster, StorageUsage usage) {
    this.cluster = cluster;
    this.usage = usage;
  }

  /** Calls {@code pin}, or fails with {@code QUOTA_EXCEEDED}. */
  <R> R pinWithinQuota(RunStatus run, Supplier<R> pin) {
    Quota quota = usage.getQuota(run.owner());
    if (quota.maxStoredBytes() == null || run.expireTime() == null) {
      return pin.get();
    }
    // Of two concurrent pins, at least one sees the other's entry.
    String key = run.owner() + "/" + run.runId();
    var pending = new PendingPin(run.runId(), cluster.getWallNanos());
    VersionedRecords.compareAndSet(
        cluster.catalog(), PENDING_PINS, key, pending, RegistryEntry.ANY_VERSION);
    try {
      checkQuota(run.owner(), quota, quota.maxStoredBytes());
    } catch (FencelineException e) {
      cluster.catalog().call(new CatalogCommand.DeleteEntry(PENDING_PINS, key));
      throw e;
    }
    return pin.get();
  }

  /** The usage is read last, so that it has each window that the estimate leaves out. */
  private void checkQuota(String owner, Quota quota, long maxByteCount) {
    long evictedByteCount =
        (long)
            RunOutput.mergeOverlaps(listPendingOutputs(owner).stream()).stream()
                .mapToDouble(this::estimateEvictedBytes)
                .sum();
    long remainingByteCount = maxByteCount - usage.countStoredBytes(owner);
    if (evictedByteCount > remainingByteCount) {
      throw StorageUsage.createQuotaError(
          evictedByteCount == 0
              ? "The pin would keep rows that exceed the quota until they expire"
              : "The user's pins would restore an estimated %s (read the results first to measure them)"
                  .formatted(ByteSizes.format(evictedByteCount)),
          owner,
          quota,
          Math.max(0, remainingByteCount));
    }
  }

  /** Deletes the entries of pins that are complete or have failed. */
  private List<RunOutput> listPendingOutputs(String owner) {
    var flows = new FlowClient(cluster.node());
    List<RunOutput> outputs = new ArrayList<>();
    for (RegistryEntry entry : cluster.catalog().listEntries(PENDING_PINS, owner + "/")) {
      PendingPin pending = VersionedRecords.decode(entry.value(), PendingPin.class);
      boolean isRecent = cluster.getWallNanos() - pending.time() < MAX_REQUEST_NANOS;
      Optional<RunOutput> output =
          flows
              .findRun(pending.runId())
              .filter(run -> isRecent || run.expireTime() == null)
              .map(RunOutput::of)
              .filter(each -> estimateEvictedBytes(each) > 0);
      if (output.isPresent()) {
        outputs.add(output.get());
      } else {
        cluster.catalog().call(new CatalogCommand.DeleteEntry(PENDING_PINS, entry.key()));
      }
    }
    return outputs;
  }

  private double estimateEvictedBytes(RunOutput output) {
    return cluster
        .gate()
        .streamPublications(output.flowId(), output.windows())
        .filter(Publication::isEvicted)
        .mapToDouble(
            evicted -> (double) evicted.windows().getWindowCount() * output.windowByteCount())
        .sum();
  }
}
