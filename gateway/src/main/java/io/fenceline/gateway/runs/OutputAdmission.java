package io.fenceline.gateway.runs;

import io.fenceline.client.users.Quota;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.gateway.flows.BoundFlow;
import io.fenceline.gateway.status.StoreSpace;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.tier.TierMetrics;
import java.util.List;

/** Refuses runs whose output would not fit the stores or their user's quota. Thread-safe. */
final class OutputAdmission {
  /** A window's header and its entry in the blob's index. */
  private static final int WINDOW_OVERHEAD_BYTE_COUNT = 64;

  private static final int MAX_SAMPLE_COUNT = 256;

  private final ClusterClients cluster;
  private final StorageUsage usage;
  private final PinAdmission pins;

  OutputAdmission(ClusterClients cluster, StorageUsage usage) {
    this.cluster = cluster;
    this.usage = usage;
    pins = new PinAdmission(cluster, usage);
  }

  /** Assumes that every key has a row in every window. */
  static long estimateWindowBytes(BoundFlow flow) {
    long rowCount = flow.plan().isSummary() ? 1 : flow.keyCount();
    return WINDOW_OVERHEAD_BYTE_COUNT + Double.BYTES * rowCount * flow.plan().getOutputs().size();
  }

  Quota getQuota(String user) {
    return usage.getQuota(user);
  }

  PinAdmission getPins() {
    return pins;
  }

  void checkOutput(String user, Quota quota, List<RunSpec> specs) {
    // A live run has no end, so it needs room for one window, in the space reserved for streams.
    boolean isLive = specs.getFirst().mode() == RunMode.LIVE;
    boolean isUnbounded = isLive || specs.getFirst().windows().end() == WindowRange.UNBOUNDED_END;
    List<NodeStatus> stores = cluster.node().getNodeDirectory().getNodes(NodeRole.STORE);
    StoreSpace space = StoreSpace.of(stores, cluster.node().getConfig());
    // Stores that move blobs to a bucket make room as a run needs it.
    long freeByteCount =
        space.isKnown() && stores.stream().noneMatch(TierMetrics::isMoving)
            ? space.getWritableByteCount(isLive ? SpacePriority.CONTINUOUS : SpacePriority.BULK)
            : Long.MAX_VALUE;
    long remainingByteCount = usage.getRemainingByteCount(user, quota);
    double byteCount =
        specs.stream()
            .mapToDouble(spec ->
                (isUnbounded ? 1.0 : spec.windows().getWindowCount())
                    * RunOutput.of(spec).windowByteCount())
            .sum();
    if (!isUnbounded && byteCount > Math.min(freeByteCount, remainingByteCount)) {
      byteCount =
          specs.stream().map(RunOutput::of).mapToDouble(this::estimateUnpublishedBytes).sum();
    }
    String cause = "The output is an estimated " + ByteSizes.format((long) byteCount);
    if (byteCount > remainingByteCount) {
      throw StorageUsage.createQuotaError(cause, user, quota, remainingByteCount);
    }
    if (byteCount > freeByteCount) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          ("%s, but the stores have room for %s. Publish fewer outputs, keys or windows, or add"
                  + " stores. If most keys have no row, first run a short range, whose size then"
                  + " replaces the estimate")
              .formatted(cause, ByteSizes.format(freeByteCount)));
    }
    if (!isUnbounded && quota.maxStoredBytes() != null) {
      specs.stream().filter(spec -> !spec.isPreview()).forEach(spec -> pins.admitRerun(spec, user));
    }
  }

  /**
   * Refuses {@code outputs} unless the quota has room for all of {@code pendingOutputs}, which
   * include them. The usage is read last, so that it has each window that an estimate leaves out.
   */
  void checkPendingOutputs(
      String user, Quota quota, List<RunOutput> outputs, List<RunOutput> pendingOutputs) {
    if (pendingOutputs.stream().mapToDouble(RunOutput::estimateByteCount).sum()
        <= usage.getRemainingByteCount(user, quota)) {
      return;
    }
    double byteCount = pendingOutputs.stream().mapToDouble(this::estimateUnpublishedBytes).sum();
    long remainingByteCount = usage.getRemainingByteCount(user, quota);
    if (byteCount > remainingByteCount
        && outputs.stream().anyMatch(output -> estimateUnpublishedBytes(output) > 0)) {
      throw StorageUsage.createQuotaError(
          "Wait for unfinished runs, or cancel them: with theirs, the output is an estimated "
              + ByteSizes.format((long) byteCount),
          user,
          quota,
          remainingByteCount);
    }
  }

  /** Leaves out the windows that are published, and takes the size of the others from them. */
  private double estimateUnpublishedBytes(RunOutput output) {
    ContentHash flowId = output.flowId();
    long publishedCount =
        cluster
            .gate()
            .streamPublications(flowId, output.windows())
            .mapToLong(each -> each.windows().getWindowCount())
            .sum();
    List<Publication> samples =
        cluster.gate().streamPublications(flowId, WindowRange.ALL).limit(MAX_SAMPLE_COUNT).toList();
    // The first windows of a flow can be empty, so the largest sample counts.
    double windowBytes =
        samples.stream()
            .mapToDouble(each -> (double) each.blob().byteCount() / each.windows().getWindowCount())
            .max()
            .orElse(Double.MAX_VALUE);
    return (output.windows().getWindowCount() - publishedCount)
        * Math.min(windowBytes, (double) output.windowByteCount());
  }
}
