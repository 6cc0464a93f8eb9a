package io.fenceline.cluster.blob;

import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.StoreProtocol.DiskStall;
import io.fenceline.protocol.blob.StoreProtocol.GetDiskStall;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.transport.Transport;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stores that answer pings while their disks complete no write. A disk is stalled only
 * relative to another one, so a burst that slows all disks moves no write to other stores. Never
 * blocks. Thread-safe.
 */
final class StallDetector {
  private static final long MIN_STALL_NANOS = 100 * Times.MILLISECOND;
  private static final long MIN_PROBE_INTERVAL_NANOS = 25 * Times.MILLISECOND;

  /** Disks that stall within this interval of each other are more likely to be busy. */
  private static final long MIN_DETECTION_INTERVAL_NANOS = 2 * Times.SECOND;

  /** A busy disk's delay may be this multiple of another's. */
  static final int MAX_DELAY_RATIO = 2;

  private static final class DiskState {
    private volatile boolean isStalled;
    private boolean isProbePending;
    private long probeStartNanos = System.nanoTime() - MIN_PROBE_INTERVAL_NANOS;

    synchronized boolean tryStartProbe() {
      if (isProbePending || System.nanoTime() - probeStartNanos < MIN_PROBE_INTERVAL_NANOS) {
        return false;
      }
      isProbePending = true;
      probeStartNanos = System.nanoTime();
      return true;
    }

    synchronized void finishProbe(boolean hasFoundStall) {
      isStalled = hasFoundStall;
      isProbePending = false;
    }
  }

  private final Transport transport;
  private final Map<NodeId, DiskState> disks = new ConcurrentHashMap<>();
  private @Nullable NodeId lastDetectedId;
  private long lastDetectionNanos = System.nanoTime() - MIN_DETECTION_INTERVAL_NANOS;

  StallDetector(Transport transport) {
    this.transport = transport;
  }

  /** Returns the result of the last probe, and probes a stalled disk again. */
  boolean isStalled(NodeInfo store) {
    DiskState disk = disks.get(store.nodeId());
    if (disk == null || !disk.isStalled) {
      return false;
    }
    probeDisk(store, () -> CompletableFuture.completedFuture(0L));
    return true;
  }

  /**
   * Compares the disk of {@code lateStore}, which owes a receipt, with that of {@code
   * referenceStore}, which signed one for the same blob after {@code receiptNanos}.
   */
  void compareDisks(NodeInfo lateStore, NodeInfo referenceStore, long receiptNanos) {
    probeDisk(
        lateStore,
        () ->
            queryStall(referenceStore)
                .thenApply(stall -> Math.max(stall.recentNanos(), receiptNanos)));
  }

  private void probeDisk(NodeInfo store, Supplier<CompletableFuture<Long>> referenceDelay) {
    DiskState disk = disks.computeIfAbsent(store.nodeId(), _ -> new DiskState());
    if (disk.tryStartProbe()) {
      queryStall(store)
          .thenCombine(
              referenceDelay.get(),
              (stall, referenceNanos) ->
                  stall.currentNanos() >= MIN_STALL_NANOS + MAX_DELAY_RATIO * referenceNanos)
          .thenAccept(isLate ->
              disk.finishProbe(isLate && (disk.isStalled || tryRecordDetection(store.nodeId()))));
    }
  }

  private synchronized boolean tryRecordDetection(NodeId storeId) {
    if (System.nanoTime() - lastDetectionNanos < MIN_DETECTION_INTERVAL_NANOS) {
      return storeId.equals(lastDetectedId);
    }
    lastDetectedId = storeId;
    lastDetectionNanos = System.nanoTime();
    return true;
  }

  /** A store that does not answer is left to the transport's pings. */
  private CompletableFuture<DiskStall> queryStall(NodeInfo store) {
    return transport
        .send(store.address(), new GetDiskStall())
        .exceptionally(_ -> new DiskStall(0, 0));
  }
}
