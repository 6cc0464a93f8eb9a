package io.fenceline.store;

import io.fenceline.core.BlobId;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Payload;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Admits writes by their {@link SpacePriority}, counting those in progress. Thread-safe. */
final class SpaceGuard {

  private final BlobDisk disk;
  private final Inventory inventory;
  private final long maxBlobCount;
  private final AtomicLong pendingByteCount = new AtomicLong();

  SpaceGuard(BlobDisk disk, Inventory inventory, long maxBlobCount) {
    this.maxBlobCount = maxBlobCount;
    this.disk = disk;
    this.inventory = inventory;
  }

  /** Starts a write, or throws {@code DISK_FULL}. A repeat of a stored blob needs no space. */
  CompletableFuture<Ack> addBlob(
      BlobId blobId, Payload content, Urgency urgency, SpacePriority priority) {
    int byteCount = content.getByteCount();
    long earlierByteCount = pendingByteCount.getAndAdd(byteCount);
    try {
      if (!disk.containsBlob(blobId)) {
        // The one blob of an eviction replaces at least one other.
        if (!blobId.isOfEviction()) {
          checkBlobCount(priority);
        }
        checkSpace(blobId, byteCount, earlierByteCount, priority);
      }
      return inventory
          .addBlob(blobId, content, urgency)
          .whenComplete((_, _) -> pendingByteCount.addAndGet(-byteCount));
    } catch (RuntimeException e) {
      pendingByteCount.addAndGet(-byteCount);
      throw e;
    }
  }

  long getMaxBlobCount() {
    return maxBlobCount;
  }

  long getIndexPercent() {
    return 100L * disk.getIndexWeight() / maxBlobCount;
  }

  private FencelineException createRefusal(String message) {
    return new FencelineException(
        ErrorCode.DISK_FULL,
        inventory.hasRecoveryBlobs()
            ? message
                + ". The store keeps its garbage while a coordinator is down: start that coordinator, or remove it with 'cluster remove'"
            : message);
  }

  private void checkBlobCount(SpacePriority priority) {
    if (disk.getIndexWeight() >= priority.getUsableBlobCount(maxBlobCount)) {
      throw createRefusal(
          "The store's %d blobs take %d%% of the heap for its index. Raise -Xmx in FENCELINE_STORE_JAVA_OPTIONS or add a store"
              .formatted(disk.getBlobCount(), getIndexPercent()));
    }
  }

  private void checkSpace(
      BlobId blobId, int byteCount, long earlierByteCount, SpacePriority priority) {
    long freeByteCount = disk.getFreeByteCount();
    long usableByteCount =
        blobId.isOfEviction()
            ? disk.getEvictionByteCount()
            : priority.getUsableByteCount(disk.getStoredByteCount(), freeByteCount);
    if (byteCount + earlierByteCount > usableByteCount) {
      throw createRefusal(
          "The disk is full: the write has %s, and may use %s of the %s that are free"
              .formatted(
                  ByteSizes.format(byteCount),
                  ByteSizes.format(Math.max(0, usableByteCount - earlierByteCount)),
                  ByteSizes.format(freeByteCount)));
    }
  }
}
