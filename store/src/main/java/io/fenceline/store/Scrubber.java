package io.fenceline.store;

import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.NodeMetrics;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.FencingProtocol.FindCommittedBlobs;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.SettledPacks;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds corrupt and unreadable copies in the background. Peers see {@link #CORRUPT_BLOB_METRIC}
 * change, and replace them.
 */
final class Scrubber {
  static final String CORRUPT_BLOB_METRIC = "corrupt_blob_count";

  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
  private static final long STEP_BYTE_COUNT = 32 << 20;
  private static final int MIN_READ_BYTE_COUNT = 16 << 10;
  private static final long CYCLE_INTERVAL_NANOS = Times.HOUR;

  private final BlobDisk disk;
  private final GroupClient groupClient;
  private final TimeSource timeSource;
  private final LongAdder corruptBlobCount;
  private final Deque<BlobId> remainingBlobIds = new ArrayDeque<>();
  private SettledPacks.@Nullable Cursor settledBlobs;
  private long nextCycleNanos;

  Scrubber(BlobDisk disk, GroupClient groupClient, TimeSource timeSource, NodeMetrics metrics) {
    this.disk = disk;
    this.groupClient = groupClient;
    this.timeSource = timeSource;
    corruptBlobCount = metrics.getCounter(CORRUPT_BLOB_METRIC);
    nextCycleNanos = timeSource.getMonotonicNanos();
  }

  /** Verifies the next 32 MiB of the current cycle. Confined to one thread. */
  void scrubNextBlobs() {
    corruptBlobCount.add(disk.getSettledPacks().takeLostBlobCount());
    disk.getReader().takeSuspectBlobIds().forEach(remainingBlobIds::addFirst);
    if (!hasRemainingBlobs() && timeSource.getMonotonicNanos() - nextCycleNanos >= 0) {
      nextCycleNanos = timeSource.getMonotonicNanos() + CYCLE_INTERVAL_NANOS;
      settledBlobs = disk.getSettledPacks().openCursor();
      remainingBlobIds.addAll(disk.getLoadedBlobIds());
    }
    long byteCount = 0;
    while (byteCount < STEP_BYTE_COUNT && hasRemainingBlobs()) {
      BlobId blobId = remainingBlobIds.remove();
      byteCount += Math.max(MIN_READ_BYTE_COUNT, disk.getByteCount(blobId));
      scrubBlob(blobId);
    }
  }

  private boolean hasRemainingBlobs() {
    if (remainingBlobIds.isEmpty() && settledBlobs != null) {
      remainingBlobIds.addAll(settledBlobs.readBlobIds());
      settledBlobs = remainingBlobIds.isEmpty() ? null : settledBlobs;
    }
    return !remainingBlobIds.isEmpty();
  }

  /** Verifies one blob. Thread-safe. */
  void scrubBlob(BlobId blobId) {
    if (disk.getReader().detectDamage(blobId)) {
      LOGGER.error("The copy of blob {} is corrupt or unreadable", blobId);
      corruptBlobCount.increment();
    }
  }

  /**
   * Verifies one blob, and also compares it with the hash that its group has committed. A checksum
   * cannot reveal an intact copy of other content. Thread-safe.
   */
  void verifyCommittedContent(BlobId blobId) {
    scrubBlob(blobId);
    for (BlobRef blob :
        groupClient.call(new FindCommittedBlobs(blobId.groupId(), List.of(blobId)))) {
      if (disk.getReader().discardOtherContent(blob)) {
        LOGGER.error("The copy of blob {} does not have the committed hash", blobId);
        corruptBlobCount.increment();
      }
    }
  }
}
