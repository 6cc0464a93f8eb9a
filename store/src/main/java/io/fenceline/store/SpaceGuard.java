package io.fenceline.store;

import io.fenceline.core.BlobId;
import io.fenceline.core.ByteSizes;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.transport.Ack;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Admits writes by their {@link SpacePriority}, counting those in progress. Thread-safe. */
final class SpaceGuard {
  /** Space is low within this multiple of the reserve that bulk writes must leave. */
  private static final double LOW_SPACE_FACTOR = 2.5;

  private static final long REFUSAL_MEMORY_NANOS = 10 * Times.SECOND;

  private final BlobDisk disk;
  private final Inventory inventory;
  private final long maxBlobCount;
  private final AtomicLong pendingByteCount = new AtomicLong();
  private volatile long refusalNanos = System.nanoTime() - REFUSAL_MEMORY_NANOS;

  SpaceGuard(BlobDisk disk, Inventory inventory, long maxBlobCount) {
    this.maxBlobCount = maxBlobCount;
    this.disk = disk;
    this.inventory = inventory;
  }

  /** Starts a write, or throws {@code DISK_FULL}. A repeat of a stored blob needs no space. */
  CompletableFuture<Ack> addBlob(
      BlobId blobId, byte[] content, BlobDisk.WriteKind kind, SpacePriority priority) {
    long earlierByteCount = pendingByteCount.getAndAdd(content.length);
    try {
      if (!disk.getBlobIds().contains(blobId)) {
        checkBlobCount(priority);
        checkSpace(content.length, earlierByteCount, priority);
      }
      return inventory
          .addBlob(blobId, content, kind)
          .whenComplete((_, _) -> pendingByteCount.addAndGet(-content.length));
    } catch (RuntimeException e) {
      pendingByteCount.addAndGet(-content.length);
      throw e;
    }
  }

  /** Returns whether writes are about to be refused, or one was refused recently. */
  boolean isSpaceLow() {
    long freeByteCount = disk.getFreeByteCount();
    long reservedByteCount =
        freeByteCount
            - SpacePriority.BULK.getUsableByteCount(disk.getStoredByteCount(), freeByteCount);
    return freeByteCount <= LOW_SPACE_FACTOR * reservedByteCount
        || System.nanoTime() - refusalNanos < REFUSAL_MEMORY_NANOS;
  }

  private void checkBlobCount(SpacePriority priority) {
    int blobCount = disk.getBlobIds().size();
    if (blobCount >= priority.getUsableBlobCount(maxBlobCount)) {
      refusalNanos = System.nanoTime();
      throw new FencelineException(
          ErrorCode.DISK_FULL,
          "The store has %d of the %d blobs that its heap can index. Raise -Xmx in FENCELINE_STORE_JAVA_OPTIONS or add a store"
              .formatted(blobCount, maxBlobCount));
    }
  }

  private void checkSpace(int byteCount, long earlierByteCount, SpacePriority priority) {
    long freeByteCount = disk.getFreeByteCount();
    long usableByteCount = priority.getUsableByteCount(disk.getStoredByteCount(), freeByteCount);
    if (byteCount + earlierByteCount > usableByteCount) {
      refusalNanos = System.nanoTime();
      throw new FencelineException(
          ErrorCode.DISK_FULL,
          "The disk is full: the write has %s, and may use %s of the %s that are free"
              .formatted(
                  ByteSizes.format(byteCount),
                  ByteSizes.format(Math.max(0, usableByteCount - earlierByteCount)),
                  ByteSizes.format(freeByteCount)));
    }
  }
}
