package io.fenceline.gateway.runs;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.users.Quota;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.VersionedRecords;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Charges to {@code max_stored_bytes} the windows that a pin, an alias, a run or a reading flow
 * keeps. A read restores evicted windows without a quota, because they expire again. Thread-safe.
 */
public final class PinAdmission {
  private static final String PENDING_PINS = "pending-pins";

  /** After this, an entry whose windows are not pinned belongs to a request that has failed. */
  private static final long MAX_REQUEST_NANOS = Times.MINUTE;

  /**
   * A pin whose windows may not be stored yet, and so are missing from the owner's usage.
   *
   * @param retainingRunId the run that keeps the windows until it expires. Null if they are pinned
   */
  private record PendingPin(RunOutput output, long time, @Nullable RunId retainingRunId) {}

  private final ClusterClients cluster;
  private final FlowClient flows;
  private final StorageUsage usage;

  public PinAdmission(ClusterClients cluster, StorageUsage usage) {
    this.cluster = cluster;
    this.usage = usage;
    flows = new FlowClient(cluster.node());
  }

  /** Fails with {@code QUOTA_EXCEEDED} unless the owner of {@code run} can keep its windows. */
  void admitRun(RunStatus run) {
    if (run.expireTime() != null) {
      admitOutput(run.owner(), RunOutput.of(run), null);
    }
  }

  /** Admits the evicted windows that {@code spec} keeps for longer than a read would. */
  void admitRerun(RunSpec spec, String user) {
    admitWindows(
        spec.flow().flowId(), spec.windows(), user, spec.retentionNanos() == null ? null : spec);
  }

  /**
   * Fails with {@code QUOTA_EXCEEDED} unless those of {@code windows} that have been evicted can be
   * kept. The others were charged when they were published.
   *
   * @param restoringUser recomputes those that are not stored. Null for each one's own publisher
   */
  public void admitWindows(
      ContentHash flowId, WindowRange windows, @Nullable String restoringUser) {
    admitWindows(flowId, windows, restoringUser, null);
  }

  private void admitWindows(
      ContentHash flowId,
      WindowRange windows,
      @Nullable String restoringUser,
      @Nullable RunSpec retainingRun) {
    if (windows.isEmpty() || !flows.getFlowState(flowId, windows).canExpire()) {
      return;
    }
    Map<RunId, RunStatus> sourceRuns = new HashMap<>();
    Map<RunId, Boolean> extensionsBySourceId = new HashMap<>();
    Map<String, RunOutput> outputsByOwner = new TreeMap<>();
    for (Publication publication : cluster.gate().streamPublications(flowId, windows).toList()) {
      Publication.Eviction eviction = publication.eviction();
      if (eviction == null
          || (retainingRun != null
              && !extensionsBySourceId.computeIfAbsent(
                  eviction.sourceRunId(), runId -> hasLongerRetention(retainingRun, runId)))) {
        continue;
      }
      RunStatus source = sourceRuns.computeIfAbsent(eviction.sourceRunId(), cluster.gate()::getRun);
      String owner = publication.isEvicted() ? restoringUser : eviction.restoredOwner();
      outputsByOwner.merge(
          requireNonNullElse(owner, source.owner()),
          RunOutput.of(source).withWindows(publication.windows().intersect(windows)),
          (first, next) -> next.withWindows(first.windows().span(next.windows())));
    }
    outputsByOwner.forEach((owner, output) -> {
      if (canExpire(output)) {
        admitOutput(owner, output, retainingRun == null ? null : retainingRun.runId());
      }
    });
  }

  private boolean hasLongerRetention(RunSpec spec, RunId sourceRunId) {
    Long sourceNanos = cluster.gate().getRunSpec(sourceRunId).retentionNanos();
    return requireNonNullElse(spec.retentionNanos(), Long.MAX_VALUE)
        > requireNonNullElse(sourceNanos, Long.MAX_VALUE);
  }

  private void admitOutput(String owner, RunOutput output, @Nullable RunId retainingRunId) {
    Quota quota = usage.getQuota(owner);
    if (quota.maxStoredBytes() == null) {
      return;
    }
    // Of two concurrent pins, at least one sees the other's entry.
    String key =
        owner
            + "/"
            + (retainingRunId == null ? output.flowId() : retainingRunId.text())
            + "/"
            + output.windows();
    var pending = new PendingPin(output, cluster.getWallNanos(), retainingRunId);
    VersionedRecords.compareAndSet(
        cluster.catalog(), PENDING_PINS, key, pending, RegistryEntry.ANY_VERSION);
    try {
      checkQuota(owner, quota, quota.maxStoredBytes());
    } catch (FencelineException e) {
      cluster.catalog().call(new CatalogCommand.DeleteEntry(PENDING_PINS, key));
      throw e;
    }
  }

  private boolean canExpire(RunOutput output) {
    return flows.getFlowState(output.flowId(), output.windows()).canExpire();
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
              ? "The request would keep recomputed rows that exceed the quota until they expire"
              : "Keeping the user's evicted results would restore an estimated %s (read the results first to measure them)"
                  .formatted(ByteSizes.format(evictedByteCount)),
          owner,
          quota,
          Math.max(0, remainingByteCount));
    }
  }

  /** Deletes the entries of pins that are complete or have failed. */
  private List<RunOutput> listPendingOutputs(String owner) {
    List<RunOutput> outputs = new ArrayList<>();
    for (RegistryEntry entry : cluster.catalog().listEntries(PENDING_PINS, owner + "/")) {
      PendingPin pending = VersionedRecords.decode(entry.value(), PendingPin.class);
      boolean isRecent = cluster.getWallNanos() - pending.time() < MAX_REQUEST_NANOS;
      RunOutput output = pending.output();
      if ((isRecent || !canExpire(output) || isRetained(pending))
          && estimateEvictedBytes(output) > 0) {
        outputs.add(output);
      } else {
        cluster.catalog().call(new CatalogCommand.DeleteEntry(PENDING_PINS, entry.key()));
      }
    }
    return outputs;
  }

  private boolean isRetained(PendingPin pending) {
    RunId runId = pending.retainingRunId();
    return runId != null
        && flows
            .findRun(runId)
            .filter(run ->
                requireNonNullElse(run.expireTime(), Long.MAX_VALUE) > cluster.getWallNanos())
            .isPresent();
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
