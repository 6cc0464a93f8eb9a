package io.fenceline.store;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.SettledPacks;
import io.fenceline.store.disk.SettledPacks.SettledPack;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Payload;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tracks each stored blob's last verdict and when to ask again. A blob without a verdict counts as
 * staged. Age sets only how often a committed blob is asked about, never whether it is kept. A
 * settled blob is committed, and is tracked only while it awaits a recheck. Thread-safe.
 */
final class Inventory implements SettledPacks.Listener {
  private static final long MIN_RECHECK_NANOS = 10 * Times.SECOND;
  private static final long MAX_RECHECK_NANOS = 10 * Times.MINUTE;

  /** Lets a reader finish with a manifest that it loaded just before a compaction. */
  private static final long RETIREMENT_DELAY_NANOS = 20 * Times.SECOND;

  private static final Comparator<BlobId> STAGING_ORDER =
      Comparator.comparingLong(BlobId::fenceToken)
          .thenComparingLong(BlobId::part)
          .thenComparing(BlobId::resource);

  private record Recheck(BlobId blobId, long dueNanos, long ageNanos) {}

  /** {@code deadBlobs} is confined to the thread that collects the group's garbage. */
  private record GroupBlobs(
      NavigableMap<BlobId, Integer> stagedByteCounts,
      Set<BlobId> committed,
      Queue<Recheck> rechecks,
      Queue<BlobId> scheduledRechecks,
      DeadBlobQueue deadBlobs) {}

  private final BlobDisk disk;
  private final TimeSource timeSource;
  private final Map<GroupId, GroupBlobs> groups = new ConcurrentHashMap<>();
  private final LongAdder stagedByteCount = new LongAdder();
  private final Consumer<BlobId> removalListener;
  private final Set<BlobId> deadBlobIds = ConcurrentHashMap.newKeySet();
  private final Set<GroupId> groupsWithAbsentVoter = ConcurrentHashMap.newKeySet();
  private volatile SettledPacks.Listener packListener = new SettledPacks.Listener() {};
  private volatile Consumer<BlobId> moveListener = _ -> {};

  /** {@code removalListener} is told of each blob that is deleted or retired. */
  Inventory(BlobDisk disk, TimeSource timeSource, Consumer<BlobId> removalListener) {
    this.removalListener = removalListener;
    this.disk = disk;
    this.timeSource = timeSource;
    disk.getLoadedBlobIds().forEach(blobId -> markStaged(blobId, disk.getByteCount(blobId)));
    disk.getSettledPacks().setListener(this);
  }

  void setPackListener(SettledPacks.Listener listener) {
    packListener = listener;
  }

  /** {@code listener} is told of each moved blob before its copy is deleted. */
  void setMoveListener(Consumer<BlobId> listener) {
    moveListener = listener;
  }

  /**
   * Settles packs whose blobs are all committed and match {@code filter}, until at most {@code
   * maxLoadedCount} are loaded.
   */
  void settlePacks(long maxLoadedCount, Predicate<BlobId> filter) {
    disk.getSettledPacks()
        .settlePacks(
            maxLoadedCount,
            blobId ->
                getGroup(blobId.groupId()).committed().contains(blobId)
                    && !deadBlobIds.contains(blobId)
                    && filter.test(blobId));
  }

  @Override
  public void onSettled(SettledPack pack, List<BlobId> blobIds) {
    blobIds.forEach(blobId -> getGroup(blobId.groupId()).committed().remove(blobId));
    packListener.onSettled(pack, blobIds);
  }

  @Override
  public void onLoaded(SettledPack pack, List<BlobId> blobIds) {
    blobIds.forEach(this::markCommitted);
    packListener.onLoaded(pack, blobIds);
  }

  /** Makes committed blobs due for a recheck. */
  void scheduleRechecks(List<BlobId> blobIds) {
    blobIds.forEach(blobId -> getGroup(blobId.groupId()).scheduledRechecks().add(blobId));
  }

  long countScheduledRechecks() {
    return groups.values().stream().mapToLong(group -> group.scheduledRechecks().size()).sum();
  }

  CompletableFuture<Ack> addBlob(BlobId blobId, Payload content, Urgency urgency) {
    int byteCount = content.getByteCount();
    return disk.writeBlob(blobId, content, urgency)
        .thenApply(ack -> {
          markStaged(blobId, byteCount);
          return ack;
        });
  }

  void deleteBlob(BlobId blobId) {
    deleteBlob(blobId, !isCommitted(blobId));
  }

  /**
   * Deletes the dead blobs that are due. After a forced recovery, which can have undone their
   * verdicts, they count as staged again.
   *
   * @param status requested after the last verdict was applied
   */
  void deleteDeadBlobs(GroupId groupId, GroupStatus status) {
    DeadBlobQueue deadBlobs = getGroup(groupId).deadBlobs();
    if (status.replicatedIndex() == 0) {
      groupsWithAbsentVoter.add(groupId);
    } else {
      groupsWithAbsentVoter.remove(groupId);
    }
    for (BlobId blobId : deadBlobs.pollOutdatedBlobs(status)) {
      deadBlobIds.remove(blobId);
      if (disk.containsBlob(blobId)) {
        markStaged(blobId, disk.getByteCount(blobId));
      }
    }
    deadBlobs.deleteDueBlobs(
        status,
        timeSource.getMonotonicNanos(),
        (blobId, isOrphan) -> {
          deadBlobIds.remove(blobId);
          disk.deleteBlob(blobId, isOrphan);
        });
  }

  /** Returns the dead blobs that a forced recovery from an absent voter can need. */
  List<BlobId> listRecoveryBlobs() {
    return streamRecoveryBlobs().toList();
  }

  boolean hasRecoveryBlobs() {
    return streamRecoveryBlobs().findAny().isPresent();
  }

  private Stream<BlobId> streamRecoveryBlobs() {
    return groupsWithAbsentVoter.isEmpty()
        ? Stream.empty()
        : deadBlobIds.stream().filter(blobId -> groupsWithAbsentVoter.contains(blobId.groupId()));
  }

  boolean isCommitted(BlobId blobId) {
    Set<BlobId> committed = getGroup(blobId.groupId()).committed();
    // The last lookup finds a blob that was loaded between the first two.
    return committed.contains(blobId)
        || disk.getSettledPacks().isSettled(blobId)
        || committed.contains(blobId);
  }

  /** Returns a live view of the group's staged blobs, ordered by fence token and part. */
  NavigableSet<BlobId> getStagedBlobs(GroupId groupId) {
    return getGroup(groupId).stagedByteCounts().navigableKeySet();
  }

  /**
   * Returns committed blobs whose group should be asked whether it has retired them, and schedules
   * their next checks for when their age has doubled.
   */
  List<BlobId> pollBlobsDueForRecheck(GroupId groupId, int maxCount) {
    GroupBlobs group = getGroup(groupId);
    Queue<Recheck> rechecks = group.rechecks();
    List<BlobId> blobIds = new ArrayList<>();
    long nowNanos = timeSource.getMonotonicNanos();
    while (blobIds.size() < maxCount
        && !rechecks.isEmpty()
        && nowNanos - rechecks.element().dueNanos() >= 0) {
      Recheck recheck = rechecks.remove();
      if (group.committed().contains(recheck.blobId())) {
        blobIds.add(recheck.blobId());
        long delayNanos = Math.min(recheck.ageNanos(), MAX_RECHECK_NANOS);
        rechecks.add(
            new Recheck(recheck.blobId(), nowNanos + delayNanos, recheck.ageNanos() + delayNanos));
      }
    }
    while (blobIds.size() < maxCount && !group.scheduledRechecks().isEmpty()) {
      BlobId blobId = group.scheduledRechecks().remove();
      if (isCommitted(blobId)) {
        blobIds.add(blobId);
      }
    }
    return blobIds;
  }

  /**
   * Applies a verdict, and returns whether it is the first one that keeps the blob for good.
   * Confined to the thread that collects the group's garbage, unless the verdict is {@code MOVED}.
   */
  boolean applyVerdict(BlobId blobId, Verdict verdict) {
    return switch (verdict) {
      case PENDING -> false;
      case DEAD -> {
        disk.getSettledPacks().changeBlob(blobId, () -> discardBlob(blobId));
        yield false;
      }
      case MOVED -> {
        moveListener.accept(blobId);
        deleteBlob(blobId, /* isOrphan= */ false);
        yield false;
      }
      case COMMITTED, UNKNOWN -> {
        if (!disk.getSettledPacks().isSettled(blobId)) {
          markCommitted(blobId);
        }
        yield unmarkStaged(blobId);
      }
    };
  }

  /** Omits settled blobs. */
  List<BlobId> listCommittedBlobs() {
    return groups.values().stream().flatMap(group -> group.committed().stream()).toList();
  }

  long countStagedBlobs() {
    return groups.values().stream().mapToLong(group -> group.stagedByteCounts().size()).sum();
  }

  long countStagedBytes(GroupId groupId) {
    return getGroup(groupId).stagedByteCounts().values().stream().mapToLong(count -> count).sum();
  }

  long countStagedBytes() {
    return stagedByteCount.sum();
  }

  private void deleteBlob(BlobId blobId, boolean isOrphan) {
    disk.getSettledPacks()
        .changeBlob(
            blobId,
            () -> {
              // This order leaves a concurrently added blob tracked.
              untrackBlob(blobId);
              disk.deleteBlob(blobId, isOrphan);
              return true;
            });
  }

  /** Returns whether the blob was committed. */
  private boolean untrackBlob(BlobId blobId) {
    boolean wasCommitted = getGroup(blobId.groupId()).committed().remove(blobId);
    unmarkStaged(blobId);
    removalListener.accept(blobId);
    return wasCommitted;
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

  /** Returns whether the blob is an orphan. */
  private boolean discardBlob(BlobId blobId) {
    deadBlobIds.add(blobId);
    boolean isOrphan = !untrackBlob(blobId);
    long dueNanos = timeSource.getMonotonicNanos() + (isOrphan ? 0 : RETIREMENT_DELAY_NANOS);
    getGroup(blobId.groupId()).deadBlobs().addBlob(blobId, isOrphan, dueNanos);
    return isOrphan;
  }

  private void markCommitted(BlobId blobId) {
    GroupBlobs group = getGroup(blobId.groupId());
    if (group.committed().add(blobId)) {
      long dueNanos = timeSource.getMonotonicNanos() + MIN_RECHECK_NANOS;
      group.rechecks().add(new Recheck(blobId, dueNanos, MIN_RECHECK_NANOS));
    }
  }

  private GroupBlobs getGroup(GroupId groupId) {
    return groups.computeIfAbsent(
        groupId,
        _ ->
            new GroupBlobs(
                new ConcurrentSkipListMap<>(STAGING_ORDER),
                ConcurrentHashMap.newKeySet(),
                new PriorityBlockingQueue<>(1, Comparator.comparingLong(Recheck::dueNanos)),
                new LinkedBlockingQueue<>(),
                new DeadBlobQueue()));
  }
}
