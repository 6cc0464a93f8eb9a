package io.fenceline.store.tier;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.SettledPacks;
import io.fenceline.store.disk.SettledPacks.SettledPack;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides which of a store's blobs move, by their age and by the room on its disk and in its index.
 * All holders of a blob decide alike: the first to reserve it moves it, and the others then drop
 * their copies. Thread-safe.
 */
final class MoveScheduler implements SettledPacks.Listener {
  /** How long a due blob waits for others to fill its object. */
  private static final Duration MAX_PACKING_DELAY = Duration.ofHours(1);

  /**
   * The due blobs of all groups that wait for full objects take at most this share of the space.
   */
  private static final int MAX_WAITING_PERCENT = 5;

  private final NodeContext context;
  private final TierSettings settings;
  private final BlobDisk disk;
  private final LocalCopies copies;

  /** The catalog's blobs, which runs and a feed's checks read again. */
  private final MoveQueue inputs = new MoveQueue();

  /** Also has the settled packs with blobs of both kinds. */
  private final MoveQueue results = new MoveQueue();

  /** Takes each stored blob's age from its pack, which is never older than the blob. */
  MoveScheduler(NodeContext context, TierSettings settings, BlobDisk disk, LocalCopies copies)
      throws IOException {
    this.context = context;
    this.settings = settings;
    this.disk = disk;
    this.copies = copies;
    disk.listBlobsByWriteTime()
        .forEach((writeTime, blobIds) -> addBlobs(blobIds, convertTime(writeTime)));
    disk.getSettledPacks().listPacks().forEach(pack -> onSettled(pack, List.of()));
  }

  @Override
  public void onSettled(SettledPack pack, List<BlobId> blobIds) {
    selectQueue(pack).addPack(pack.number(), pack.liveByteCount(), convertTime(pack.writeTime()));
    blobIds.forEach(this::removeBlob);
  }

  @Override
  public void onLoaded(SettledPack pack, List<BlobId> blobIds) {
    addBlobs(blobIds, selectQueue(pack).removePack(pack.number()));
  }

  /**
   * Loads no more during an outage of the bucket, and always enough for a group to fill an object.
   */
  Predicate<BlobId> loadDuePacks(long blobCount) {
    long limit =
        Math.max(
            blobCount,
            (long) MoveQueue.OBJECT_BLOB_COUNT * context.getConfig().listGroupIds().size());
    long percentByteCount = getPercentByteCount();
    return loadDuePacks(inputs, limit, percentByteCount)
        .or(loadDuePacks(results, limit, percentByteCount));
  }

  private Predicate<BlobId> loadDuePacks(MoveQueue queue, long limit, long percentByteCount) {
    long cutoffSecond = findCutoffSecond(queue, percentByteCount);
    for (Integer number; (number = queue.findPackToLoad(cutoffSecond, limit)) != null; ) {
      disk.getSettledPacks().loadPack(number);
    }
    long lastSecond = Math.min(cutoffSecond, queue.findSecondOfBlob(limit));
    return blobId -> queue.isQueuedUpTo(blobId, lastSecond);
  }

  void addBlob(BlobId blobId) {
    selectQueue(blobId.groupId()).addBlob(blobId, disk.getByteCount(blobId), getCurrentSecond());
    // The copy may have been dropped meanwhile, and no later call would remove it.
    if (!copies.isCommitted(blobId)) {
      removeBlob(blobId);
    }
  }

  void removeBlob(BlobId blobId) {
    selectQueue(blobId.groupId()).removeBlob(blobId);
  }

  /** Returns whether an object is due, whichever store moves it. */
  boolean hasDueBlobs(GroupId groupId) {
    return !listDueBlobs(groupId, Set.of()).isEmpty();
  }

  /** Returns the blobs of the group's next object, or none if no object is due. */
  List<BlobId> selectBlobs(GroupId groupId) {
    Set<BlobId> skippedBlobIds = new HashSet<>();
    while (true) {
      List<BlobId> dueBlobIds = listDueBlobs(groupId, skippedBlobIds);
      if (dueBlobIds.isEmpty()) {
        return dueBlobIds;
      }
      Set<BlobId> unmovableBlobIds = new HashSet<>(dueBlobIds);
      context
          .getGroupClient()
          .call(new TierQuery.FindMovableBlobs(groupId, dueBlobIds))
          .forEach(unmovableBlobIds::remove);
      if (unmovableBlobIds.isEmpty()) {
        return dueBlobIds;
      }
      applyVerdicts(groupId, List.copyOf(unmovableBlobIds));
      skippedBlobIds.addAll(unmovableBlobIds);
    }
  }

  private List<BlobId> listDueBlobs(GroupId groupId, Set<BlobId> skippedBlobIds) {
    long percentByteCount = getPercentByteCount();
    long dueSecond = getCurrentSecond() - settings.moveAfterSeconds();
    MoveQueue queue = selectQueue(groupId);
    MoveQueue.Batch batch =
        queue.selectBatch(
            groupId,
            findCutoffSecond(queue, percentByteCount),
            blobId -> !skippedBlobIds.contains(blobId) && isReadable(blobId));
    boolean isOverdue =
        batch.oldestSecond() <= dueSecond - settings.scaleDelay(MAX_PACKING_DELAY).toSeconds();
    long maxWaitingByteCount =
        MAX_WAITING_PERCENT * percentByteCount / context.getConfig().listGroupIds().size();
    return batch.isFull() || isOverdue || batch.byteCount() > maxWaitingByteCount
        ? batch.blobIds()
        : List.of();
  }

  /** Returns the second up to which blobs are due. */
  private long findCutoffSecond(MoveQueue queue, long percentByteCount) {
    boolean hasExcessBlobs =
        disk.getIndexWeight() * 100L / settings.localPercent() > copies.getMaxBlobCount();
    long localByteCount = settings.localPercent() * percentByteCount;
    long excessByteCount = disk.countRetainedBytes() - localByteCount;
    // Staged results become movable within seconds, so they must not displace inputs.
    long inputByteCount =
        excessByteCount <= 0
            ? 0
            : countExcessInputBytes(
                excessByteCount,
                localByteCount,
                inputs.getByteCount(),
                results.getByteCount() + copies.countStagedResultBytes());
    return hasExcessBlobs
        ? getCurrentSecond()
        : Math.max(
            getCurrentSecond() - settings.moveAfterSeconds(),
            queue.findCutoffSecond(
                queue.equals(inputs) ? inputByteCount : excessByteCount - inputByteCount));
  }

  /** Results move first, while inputs take at most half of {@code localByteCount}. */
  static long countExcessInputBytes(
      long excessByteCount, long localByteCount, long inputByteCount, long resultByteCount) {
    return Math.max(
        0,
        Math.max(
            Math.min(excessByteCount, inputByteCount - localByteCount / 2),
            excessByteCount - resultByteCount));
  }

  private MoveQueue selectQueue(GroupId groupId) {
    return groupId.isCatalog() ? inputs : results;
  }

  private MoveQueue selectQueue(SettledPack pack) {
    return pack.groupIds().stream().allMatch(GroupId::isCatalog) ? inputs : results;
  }

  long getPercentByteCount() {
    return (disk.getStoredByteCount() + disk.getFreeByteCount()) / 100;
  }

  private void addBlobs(List<BlobId> blobIds, long second) {
    blobIds.forEach(
        blobId -> selectQueue(blobId.groupId()).addBlob(blobId, disk.getByteCount(blobId), second));
  }

  private long convertTime(long wallTime) {
    return getCurrentSecond()
        - Math.max(0, context.getTimeSource().getWallNanos() - wallTime) / Times.SECOND;
  }

  private boolean isReadable(BlobId blobId) {
    return copies.isCommitted(blobId)
        && disk.getReader().getFingerprint(blobId) != FindBlobs.NO_COPY;
  }

  /** A blob that its group does not know is kept, but can never move. */
  private void applyVerdicts(GroupId groupId, List<BlobId> blobIds) {
    List<Verdict> verdicts = copies.dropMovedCopies(groupId, blobIds);
    for (int index = 0; index < blobIds.size(); index++) {
      if (verdicts.get(index) == Verdict.UNKNOWN) {
        removeBlob(blobIds.get(index));
      }
    }
  }

  private long getCurrentSecond() {
    return Math.floorDiv(context.getTimeSource().getMonotonicNanos(), Times.SECOND);
  }
}
