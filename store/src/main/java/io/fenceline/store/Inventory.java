package io.fenceline.store;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.rpc.blob.FencingProtocol.Verdict;
import io.fenceline.store.disk.BlobDisk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Tracks each stored blob's last verdict and when to ask again. A blob without a verdict counts as
 * staged. Age sets only how often a committed blob is asked about, never whether it is kept.
 * Thread-safe.
 */
final class Inventory {
  private static final long MIN_RECHECK_NANOS = 10 * Times.SECOND;
  private static final long MAX_RECHECK_NANOS = 10 * Times.MINUTE;
  private static final Comparator<BlobId> STAGING_ORDER =
      Comparator.comparingLong(BlobId::fenceToken)
          .thenComparingLong(BlobId::part)
          .thenComparing(BlobId::resource);

  private record Commitment(long firstVerdictNanos, long nextCheckNanos) {}

  private record GroupBlobs(
      NavigableMap<BlobId, Integer> stagedByteCounts, Map<BlobId, Commitment> committed) {}

  private final BlobDisk disk;
  private final TimeSource timeSource;
  private final Map<GroupId, GroupBlobs> groups = new ConcurrentHashMap<>();
  private final LongAdder stagedByteCount = new LongAdder();

  Inventory(BlobDisk disk, TimeSource timeSource) {
    this.disk = disk;
    this.timeSource = timeSource;
    disk.getBlobIds().forEach(blobId -> markStaged(blobId, disk.getByteCount(blobId)));
  }

  void addBlob(BlobId blobId, byte[] content) {
    disk.writeBlob(blobId, content);
    markStaged(blobId, content.length);
  }

  void deleteBlob(BlobId blobId) {
    // This order leaves a concurrently added blob tracked.
    GroupBlobs group = getGroup(blobId.groupId());
    unmarkStaged(blobId);
    group.committed().remove(blobId);
    disk.deleteBlob(blobId);
  }

  /** Returns a live view of the group's staged blobs, ordered by fence token and part. */
  NavigableSet<BlobId> getStagedBlobs(GroupId groupId) {
    return getGroup(groupId).stagedByteCounts().navigableKeySet();
  }

  /** Returns the committed blobs whose group should be asked whether it has retired them. */
  List<BlobId> listBlobsDueForRecheck(GroupId groupId) {
    GroupBlobs group = getGroup(groupId);
    List<BlobId> blobIds = new ArrayList<>();
    long nowNanos = timeSource.getMonotonicNanos();
    group
        .committed()
        .forEach((blobId, commitment) -> {
          if (nowNanos - commitment.nextCheckNanos() >= 0) {
            blobIds.add(blobId);
          }
        });
    return blobIds;
  }

  /** Applies a verdict, and returns whether it is the first one that keeps the blob for good. */
  boolean applyVerdict(BlobId blobId, Verdict verdict) {
    return switch (verdict) {
      case PENDING -> false;
      case DEAD -> {
        deleteBlob(blobId);
        yield false;
      }
      case COMMITTED, UNKNOWN -> retainBlob(blobId);
    };
  }

  List<BlobId> listCommittedBlobs() {
    return groups.values().stream().flatMap(group -> group.committed().keySet().stream()).toList();
  }

  long countStagedBlobs() {
    return groups.values().stream().mapToLong(group -> group.stagedByteCounts().size()).sum();
  }

  long countStagedBytes() {
    return stagedByteCount.sum();
  }

  private void markStaged(BlobId blobId, int byteCount) {
    if (getGroup(blobId.groupId()).stagedByteCounts().putIfAbsent(blobId, byteCount) == null) {
      stagedByteCount.add(byteCount);
    }
  }

  private boolean unmarkStaged(BlobId blobId) {
    Integer byteCount = getGroup(blobId.groupId()).stagedByteCounts().remove(blobId);
    if (byteCount != null) {
      stagedByteCount.add(-byteCount);
    }
    return byteCount != null;
  }

  private boolean retainBlob(BlobId blobId) {
    GroupBlobs group = getGroup(blobId.groupId());
    long nowNanos = timeSource.getMonotonicNanos();
    group
        .committed()
        .compute(
            blobId,
            (_, previous) -> {
              long firstNanos = previous == null ? nowNanos : previous.firstVerdictNanos();
              return new Commitment(
                  firstNanos,
                  nowNanos
                      + Math.clamp(
                          (nowNanos - firstNanos) / 4, MIN_RECHECK_NANOS, MAX_RECHECK_NANOS));
            });
    return unmarkStaged(blobId);
  }

  private GroupBlobs getGroup(GroupId groupId) {
    return groups.computeIfAbsent(
        groupId,
        _ -> new GroupBlobs(new ConcurrentSkipListMap<>(STAGING_ORDER), new ConcurrentHashMap<>()));
  }
}
