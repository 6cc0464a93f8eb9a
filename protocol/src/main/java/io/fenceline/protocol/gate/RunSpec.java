package io.fenceline.protocol.gate;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.transport.Address;
import io.fenceline.transport.codec.CompactCodec;
import io.fenceline.transport.codec.CompactWriter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable part of a run.
 *
 * @param snapshotId null for a live run
 * @param windows {@link WindowRange#startingAt} for a live run
 * @param recompute whether the run computes and verifies published windows too
 * @param replaySpeed the multiple of real time at which a replay runs; 0 is flat out
 * @param metadata opaque to the gate, and returned with every status; at most {@link
 *     #MAX_OPAQUE_BYTE_COUNT} bytes together with the flow's definition
 * @param group null outside a sweep
 * @param supervision null for a run that needs no gateway
 * @param previewGateway for a preview, where its results go instead of the stores
 * @param pinnedDatasetIds the generations that its user chose by naming a snapshot, from which it
 *     publishes even after their revert. Null if the user named none
 * @param retentionNanos how long after its end the bytes of its windows are kept; null for ever
 * @param hasByteQuota whether its worker reserves the bytes of each commit in its owner's quota
 */
public record RunSpec(
    RunId runId,
    String owner,
    FlowDescriptor flow,
    @Nullable ContentHash snapshotId,
    RunMode mode,
    WindowRange windows,
    boolean recompute,
    double replaySpeed,
    byte[] metadata,
    @Nullable RunGroup group,
    @Nullable Supervision supervision,
    @Nullable Address previewGateway,
    @Nullable List<ContentHash> pinnedDatasetIds,
    @Nullable Long retentionNanos,
    boolean hasByteQuota) {
  public static final int MAX_OPAQUE_BYTE_COUNT = 4 << 20;

  /** About the most work for which a user waits at the keyboard. */
  public static final double MAX_SHORT_RUN_NANOS = 3e9;

  /** A larger run or sweep gets the cores that those up to this work leave. */
  public static final double MAX_MEDIUM_RUN_NANOS = 4 * MAX_SHORT_RUN_NANOS;

  /** Creates a run whose windows never expire. */
  public RunSpec(
      RunId runId,
      String owner,
      FlowDescriptor flow,
      @Nullable ContentHash snapshotId,
      RunMode mode,
      WindowRange windows,
      boolean recompute,
      double replaySpeed,
      byte[] metadata,
      @Nullable RunGroup group,
      @Nullable Supervision supervision,
      @Nullable Address previewGateway,
      @Nullable List<ContentHash> pinnedDatasetIds) {
    this(
        runId,
        owner,
        flow,
        snapshotId,
        mode,
        windows,
        recompute,
        replaySpeed,
        metadata,
        group,
        supervision,
        previewGateway,
        pinnedDatasetIds,
        null,
        false);
  }

  /** Creates a run that publishes. */
  public RunSpec(
      RunId runId,
      String owner,
      FlowDescriptor flow,
      @Nullable ContentHash snapshotId,
      RunMode mode,
      WindowRange windows,
      boolean recompute,
      double replaySpeed,
      byte[] metadata,
      @Nullable RunGroup group,
      @Nullable Supervision supervision) {
    this(
        runId,
        owner,
        flow,
        snapshotId,
        mode,
        windows,
        recompute,
        replaySpeed,
        metadata,
        group,
        supervision,
        null,
        null);
  }

  public boolean isPreview() {
    return previewGateway != null;
  }

  /** Returns whether a clock paces the run, so that it is one long task that takes no slot. */
  public boolean isStream() {
    return mode == RunMode.LIVE || (mode == RunMode.REPLAY && replaySpeed > 0);
  }

  /** Estimates the CPU time of a run that is not a stream. */
  public double estimateWorkNanos() {
    return flow.cost().estimateTaskNanos(windows) + flow.cost().estimateBucketNanos(windows);
  }

  /** Returns whether windows that other runs published count as finished. */
  public boolean reusesPublications() {
    return mode != RunMode.REPLAY && !recompute && !isPreview();
  }

  /** Unlike {@link #equals}, it compares the contents of arrays. */
  public boolean hasSameContent(RunSpec other) {
    return Arrays.equals(encodeCompactly(), other.encodeCompactly());
  }

  private byte[] encodeCompactly() {
    var writer = new CompactWriter();
    CompactCodec.of(RunSpec.class).writeValue(writer, this);
    return writer.toBytes();
  }

  public RunSpec withFlow(FlowDescriptor newFlow) {
    return createCopy(newFlow, recompute, retentionNanos, hasByteQuota);
  }

  public RunSpec withRecompute() {
    return createCopy(flow, true, retentionNanos, hasByteQuota);
  }

  public RunSpec withRetention(@Nullable Long nanos) {
    return createCopy(flow, recompute, nanos, hasByteQuota);
  }

  /** No quota stalls or ends a live run, so one is returned as it is. */
  public RunSpec withByteQuota(boolean hasQuota) {
    return createCopy(flow, recompute, retentionNanos, hasQuota && mode != RunMode.LIVE);
  }

  private RunSpec createCopy(
      FlowDescriptor newFlow,
      boolean newRecompute,
      @Nullable Long newRetentionNanos,
      boolean newHasByteQuota) {
    return new RunSpec(
        runId,
        owner,
        newFlow,
        snapshotId,
        mode,
        windows,
        newRecompute,
        replaySpeed,
        metadata,
        group,
        supervision,
        previewGateway,
        pinnedDatasetIds,
        newRetentionNanos,
        newHasByteQuota);
  }
}
