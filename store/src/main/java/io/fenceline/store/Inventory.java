package io.fenceline.store;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.rpc.blob.FencingProtocol.Verdict;
import io.fenceline.store.disk.BlobDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tracks each stored blob's last verdict and when to ask again. A blob without a verdict counts as
 * staged. Age sets only how often a committed blob is asked about, never whether it is kept.
 * Thread-safe.
 */
final class Inventory {
  private static final long MIN_RECHECK_NANOS = 10 * Times.SECOND;
  private static final long MAX_RECHECK_NANOS = 10 * Times.MINUTE;

  private record Commitment(long firstVerdictNanos, long nextCheckNanos) {}

  private record GroupBlobs(Set<BlobId> staged, Map<BlobId, Commitment> committed) {}

  private final BlobDisk disk;
  private final TimeSource timeSource;
  private final Map<GroupId, GroupBlobs> groups = new ConcurrentHashMap<>();

  Inventory(BlobDisk disk, TimeSource timeSource) {
    this.disk = disk;
    this.timeSource = timeSource;
    disk.getBlobIds().forEach(blobId -> getGroup(blobId.groupId()).staged().add(blobId));
  }

  void addBlob(BlobId blobId, byte[] content) {
    disk.writeBlob(blobId, content);
    getGroup(blobId.groupId()).staged().add(blobId);
  }

  void deleteBlob(BlobId blobId) {
    // This order leaves a concurrently added blob tracked.
    GroupBlobs group = getGroup(blobId.groupId());
    group.staged().remove(blobId);
    group.committed().remove(blobId);
    disk.deleteBlob(blobId);
  }

  List<BlobId> listBlobsDueForVerdict(GroupId groupId) {
    GroupBlobs group = getGroup(groupId);
    List<BlobId> blobIds = new ArrayList<>(group.staged());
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
    return groups.values().stream().mapToLong(group -> group.staged().size()).sum();
  }

  long countStagedBytes() {
    return groups.values().stream()
        .flatMap(group -> group.staged().stream())
        .mapToLong(disk::getByteCount)
        .sum();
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
    return group.staged().remove(blobId);
  }

  private GroupBlobs getGroup(GroupId groupId) {
    return groups.computeIfAbsent(
        groupId, _ -> new GroupBlobs(ConcurrentHashMap.newKeySet(), new ConcurrentHashMap<>()));
  }
}
