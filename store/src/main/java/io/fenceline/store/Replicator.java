package io.fenceline.store;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.SettledPacks;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;

/**
 * Decides when {@link CopyPlacer} checks a committed blob's copies: once after its commit, and
 * whenever a store joins, restarts, leaves or loses a copy.
 *
 * <p>Invariant: a store drops a surplus copy only after {@code copyCount} stores in distinct
 * failure domains have confirmed equal ones. Either all of them rank above it, or one in its own
 * domain does. All stores agree on the ranking, so the best-ranked holders in the best {@code
 * copyCount} domains never drop theirs, however much their views of the membership differ.
 */
final class Replicator {

  static final String STALL_METRIC = NodeStatus.DISK_STALL_METRIC;

  /** Counts the rounds that dropped a copy which a peer with a newer view can have counted. */
  private static final String STALE_DROP_METRIC = "stale_drop_count";

  /** A store keeps its share through a restart or a disk stall that is shorter than this. */
  private static final long REPLACEMENT_DELAY_MILLIS = 30_000;

  private static final long FIRST_CHECK_TIMEOUT_NANOS = 5 * Times.SECOND;
  private static final long VIEW_CHECK_INTERVAL_NANOS = Times.SECOND;
  private static final int BATCH_SIZE = 4_000;

  /** The share of the backlog that one round checks. See journal/scale-out.md. */
  static final int MIN_BACKLOG_BLOBS_PER_ROUND = 1_000;

  /** A store with many blobs raises that share, which bounds the duration of a repair. */
  private static final int MAX_BACKLOG_ROUND_COUNT = 300;

  /** Settled blobs join the backlog in groups, within which holders work in different orders. */
  private static final int SETTLED_BACKLOG_BLOB_COUNT = 70_000;

  private record StoreState(NodeInfo node, long lostCopyCount) {}

  private final NodeContext context;
  private final BlobDisk disk;
  private final Inventory inventory;
  private final CopyPlacer placer;
  private final LongAdder staleDropCount;
  private final Set<BlobId> uncheckedBlobIds = ConcurrentHashMap.newKeySet();

  /** The unchecked blobs that were committed after the last round. They bypass the backlog. */
  private final Map<BlobId, Long> commitNanosByNewBlob = new ConcurrentHashMap<>();

  /** The rest of the current pass over the unchecked blobs. */
  private final Queue<BlobId> backlog = new ArrayDeque<>();

  /** The unchecked blobs with a copy in every failure domain, which must wait for another one. */
  private final Set<BlobId> deferredBlobIds = new HashSet<>();

  /** The groups that have given verdicts on the blobs that the disk had at the start. */
  private final Set<GroupId> collectedGroupIds = ConcurrentHashMap.newKeySet();

  /** The dead blobs that have been scheduled for a check under the last view. */
  private final Set<BlobId> scheduledRecoveryBlobIds = ConcurrentHashMap.newKeySet();

  /** The settled blobs that have yet to join {@link #uncheckedBlobIds} under the last view. */
  private SettledPacks.Cursor settledBlobs;

  private volatile long unlistedBlobCount;

  /** The blobs that were deferred under the last view and are settled, which only count. */
  private final AtomicLong settledDeferredCount = new AtomicLong();

  private volatile Set<StoreState> lastView = Set.of();
  private volatile boolean isOutsideLastView;
  private boolean hasDroppedCopy;
  private long viewCheckNanos;
  private boolean isViewOutdated;

  Replicator(NodeContext context, BlobDisk disk, Inventory inventory, CopyPlacer placer) {
    this.context = context;
    this.disk = disk;
    this.inventory = inventory;
    this.placer = placer;
    settledBlobs = disk.getSettledPacks().openCursor();
    unlistedBlobCount = settledBlobs.countRemainingBlobs();
    staleDropCount = context.getMetrics().getCounter(STALE_DROP_METRIC);
  }

  /** Thread-safe. */
  void scheduleCheck(BlobId blobId) {
    // A blob from before the start may have no other copy, so its check is overdue at once.
    long ageNanos = collectedGroupIds.contains(blobId.groupId()) ? 0 : FIRST_CHECK_TIMEOUT_NANOS;
    commitNanosByNewBlob.put(blobId, System.nanoTime() - ageNanos);
    uncheckedBlobIds.add(blobId);
  }

  /** Records a complete pass of the garbage collector over a group's blobs. Thread-safe. */
  void markCollected(GroupId groupId) {
    collectedGroupIds.add(groupId);
  }

  /** Returns the blobs not known to be fully replicated. A draining store can be removed at 0. */
  long countPendingBlobs() {
    // A blob passes through these counts in the order in which they are read.
    if (!context.isDraining()) {
      return unlistedBlobCount + countOverdueBlobs() + settledDeferredCount.get();
    }
    return isOutsideLastView
        ? inventory.countStagedBlobs()
            + listUnscheduledRecoveryBlobs().size()
            + unlistedBlobCount
            + uncheckedBlobIds.size()
            + settledDeferredCount.get()
        : disk.getBlobCount();
  }

  /** Returns whether its blobs have all their copies on the stores as they are now. Thread-safe. */
  boolean isRepaired() {
    Set<StoreState> view = readView(context.isDraining());
    return collectedGroupIds.containsAll(context.getConfig().listGroupIds())
        && view.equals(lastView)
        && view.stream().allMatch(store -> isReachable(store.node()))
        && countPendingBlobs() == 0;
  }

  private boolean isReachable(NodeInfo store) {
    return context
        .getTransport()
        .send(store.address(), new FindBlobs(store.nodeId(), List.of()))
        .handle((_, failure) -> failure == null)
        .join();
  }

  /** Runs one round. Confined to one thread. */
  void repairBlobs() {
    List<NodeInfo> stores = refreshView();
    deferredBlobIds.removeIf(this::pruneDeferredBlob);
    Set<BlobId> newBlobIds = new HashSet<>(commitNanosByNewBlob.keySet());
    Set<BlobId> blobIds = new HashSet<>(newBlobIds);
    blobIds.addAll(pollBacklog());
    shufflePendingBlobs(blobIds).stream()
        .gather(Gatherers.windowFixed(BATCH_SIZE))
        .forEach(batch -> repairBatch(batch, stores));
    commitNanosByNewBlob.keySet().removeAll(newBlobIds);
  }

  /**
   * Omits the blobs that wait for their first check, of which a store under load always has some.
   */
  private long countOverdueBlobs() {
    if (commitNanosByNewBlob.isEmpty()) {
      return uncheckedBlobIds.size();
    }
    long minCommitNanos = System.nanoTime() - FIRST_CHECK_TIMEOUT_NANOS;
    return uncheckedBlobIds.stream()
        .filter(
            blobId -> commitNanosByNewBlob.getOrDefault(blobId, minCommitNanos) <= minCommitNanos)
        .count();
  }

  /** Returns whether a deferred blob is gone, or is now counted as settled. */
  private boolean pruneDeferredBlob(BlobId blobId) {
    if (disk.getReader().isSettled(blobId)) {
      settledDeferredCount.incrementAndGet();
      uncheckedBlobIds.remove(blobId);
      return true;
    }
    return !disk.containsBlob(blobId);
  }

  private void listSettledBlobs() {
    while (unlistedBlobCount > 0
        && uncheckedBlobIds.size() - deferredBlobIds.size() < SETTLED_BACKLOG_BLOB_COUNT) {
      List<BlobId> blobIds = settledBlobs.readBlobIds();
      blobIds.stream().filter(inventory::isCommitted).forEach(uncheckedBlobIds::add);
      unlistedBlobCount = settledBlobs.countRemainingBlobs();
      if (blobIds.isEmpty()) {
        return;
      }
    }
  }

  private List<BlobId> pollBacklog() {
    if (backlog.isEmpty()) {
      listSettledBlobs();
      backlog.addAll(shufflePendingBlobs(uncheckedBlobIds));
    }
    int maxCount =
        Math.max(MIN_BACKLOG_BLOBS_PER_ROUND, disk.getBlobCount() / MAX_BACKLOG_ROUND_COUNT);
    List<BlobId> blobIds = new ArrayList<>();
    while (blobIds.size() < maxCount && !backlog.isEmpty()) {
      blobIds.add(backlog.remove());
    }
    return blobIds;
  }

  /**
   * Returns those of {@code blobIds} that are unchecked and not deferred. The holders of a blob
   * work in different orders, so they seldom send the same copy.
   */
  private List<BlobId> shufflePendingBlobs(Set<BlobId> blobIds) {
    List<BlobId> pendingBlobIds = new ArrayList<>(blobIds);
    pendingBlobIds.retainAll(uncheckedBlobIds);
    pendingBlobIds.removeAll(deferredBlobIds);
    Collections.shuffle(pendingBlobIds);
    return pendingBlobIds;
  }

  private Set<StoreState> readView(boolean isDraining) {
    Set<StoreState> view = new HashSet<>();
    for (NodeStatus store : context.getNodeDirectory().reloadNodes(NodeRole.STORE)) {
      if (!isSelf(store.node())
          && !store.isDraining()
          && Math.max(store.silenceMillis(), store.metrics().getOrDefault(STALL_METRIC, 0L))
              < REPLACEMENT_DELAY_MILLIS) {
        view.add(
            new StoreState(
                store.node(),
                store.metrics().getOrDefault(Scrubber.CORRUPT_BLOB_METRIC, 0L)
                    + store.metrics().getOrDefault(STALE_DROP_METRIC, 0L)));
      }
    }
    if (!isDraining) {
      view.add(new StoreState(context.getNodeInfo(), 0));
    }
    return view;
  }

  private List<NodeInfo> refreshView() {
    boolean isDraining = context.isDraining();
    Set<StoreState> view = readView(isDraining);
    if (!view.equals(lastView)) {
      settledBlobs = disk.getSettledPacks().openCursor();
      uncheckedBlobIds.addAll(inventory.listCommittedBlobs());
      unlistedBlobCount = settledBlobs.countRemainingBlobs();
      settledDeferredCount.set(0);
      deferredBlobIds.clear();
      scheduledRecoveryBlobIds.clear();
    }
    if (isDraining || !view.equals(lastView)) {
      List<BlobId> recoveryBlobIds = listUnscheduledRecoveryBlobs();
      uncheckedBlobIds.addAll(recoveryBlobIds);
      scheduledRecoveryBlobIds.addAll(recoveryBlobIds);
    }
    List<NodeInfo> stores = view.stream().map(StoreState::node).toList();
    if (hasDroppedCopy && !lastView.stream().map(StoreState::node).allMatch(stores::contains)) {
      staleDropCount.increment();
    }
    hasDroppedCopy = false;
    lastView = view;
    viewCheckNanos = System.nanoTime();
    isViewOutdated = false;
    isOutsideLastView = isDraining;
    return stores;
  }

  /** A round can send gigabytes, which are needless once an absent store has returned. */
  private boolean isViewCurrent() {
    if (!isViewOutdated && System.nanoTime() - viewCheckNanos >= VIEW_CHECK_INTERVAL_NANOS) {
      viewCheckNanos = System.nanoTime();
      isViewOutdated = !readView(context.isDraining()).equals(lastView);
    }
    return !isViewOutdated;
  }

  private List<BlobId> listUnscheduledRecoveryBlobs() {
    return inventory.listRecoveryBlobs().stream()
        .filter(blobId -> !scheduledRecoveryBlobIds.contains(blobId))
        .toList();
  }

  private void repairBatch(List<BlobId> blobIds, List<NodeInfo> stores) {
    int copyCount = context.getConfig().copyCount();
    Map<BlobId, Set<NodeInfo>> holders =
        placer.replicateBlobs(blobIds, stores, copyCount, this::isViewCurrent);
    long domainCount = stores.stream().map(NodeInfo::failureDomain).distinct().count();
    for (BlobId blobId : blobIds) {
      Set<NodeInfo> blobHolders = holders.getOrDefault(blobId, Set.of());
      boolean isReplicated = blobHolders.size() == copyCount;
      if (isReplicated || !disk.containsBlob(blobId)) {
        uncheckedBlobIds.remove(blobId);
      } else if (blobHolders.size() == domainCount) {
        deferredBlobIds.add(blobId);
      }
      if (isReplicated && !isOutsideLastView && blobHolders.stream().noneMatch(this::isSelf)) {
        hasDroppedCopy = true;
        inventory.deleteBlob(blobId);
      }
    }
  }

  private boolean isSelf(NodeInfo store) {
    return store.nodeId().equals(context.getNodeId());
  }
}
