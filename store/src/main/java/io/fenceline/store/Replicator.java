package io.fenceline.store;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobBatches;
import io.fenceline.cluster.blob.BlobPlacement;
import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.StoreProtocol.CopyBlob;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.blob.StoreProtocol.ScrubBlob;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.RateLimiter;
import io.fenceline.store.disk.SettledPacks;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Payload;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies committed blobs to the stores that {@link BlobPlacement} selects. It checks a blob once
 * after its commit, and all blobs whenever a store joins, restarts, leaves or loses a copy. A store
 * that cannot write a copy is passed over for that blob, but its existing copies count.
 *
 * <p>Invariant: a store drops a surplus copy only after {@code copyCount} stores in distinct
 * failure domains have confirmed equal ones. Either all of them rank above it, or one in its own
 * domain does. All stores agree on the ranking, so the best-ranked holders in the best {@code
 * copyCount} domains never drop theirs, however much their views of the membership differ.
 */
final class Replicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replicator.class);

  static final String STALL_METRIC = "disk_stall_millis";

  /** Counts the rounds that dropped a copy which a peer with a newer view can have counted. */
  private static final String STALE_DROP_METRIC = "stale_drop_count";

  /** A store keeps its share through a restart or a disk stall that is shorter than this. */
  private static final long REPLACEMENT_DELAY_MILLIS = 30_000;

  private static final long FIRST_CHECK_TIMEOUT_NANOS = 5 * Times.SECOND;
  private static final int BATCH_SIZE = 4_000;

  /** The share of the backlog that one round checks. See journal/scale-out.md. */
  static final int MIN_BACKLOG_BLOBS_PER_ROUND = 1_000;

  /** A store with many blobs raises that share, which bounds the duration of a repair. */
  private static final int MAX_BACKLOG_ROUND_COUNT = 300;

  /** Settled blobs join the backlog in groups, within which holders work in different orders. */
  private static final int SETTLED_BACKLOG_BLOB_COUNT = 70_000;

  private static final long MAX_COPY_BYTES_PER_SECOND = 128 << 20;

  /** A copy's fixed cost, as the number of bytes that cost as much. */
  private static final long COPY_OVERHEAD_BYTE_COUNT = 16 << 10;

  private record StoreState(NodeInfo node, long lostCopyCount) {}

  private final NodeContext context;
  private final BlobDisk disk;
  private final Inventory inventory;
  private final Scrubber scrubber;
  private final CopyVerifier verifier;
  private final LongAdder repairedBlobCount;
  private final LongAdder staleDropCount;
  private final RateLimiter limiter = new RateLimiter(MAX_COPY_BYTES_PER_SECOND);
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

  Replicator(
      NodeContext context,
      BlobDisk disk,
      Inventory inventory,
      Scrubber scrubber,
      CopyVerifier verifier) {
    this.context = context;
    this.disk = disk;
    this.inventory = inventory;
    this.scrubber = scrubber;
    this.verifier = verifier;
    settledBlobs = disk.getSettledPacks().openCursor();
    unlistedBlobCount = settledBlobs.countRemainingBlobs();
    repairedBlobCount = context.getMetrics().getCounter("repaired_blob_count");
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
    deferredBlobIds.removeIf(this::releaseDeferredBlob);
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
  private boolean releaseDeferredBlob(BlobId blobId) {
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
      settledBlobs.readBlobIds().stream()
          .filter(inventory::isCommitted)
          .forEach(uncheckedBlobIds::add);
      unlistedBlobCount = settledBlobs.countRemainingBlobs();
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
    isOutsideLastView = isDraining;
    return stores;
  }

  private List<BlobId> listUnscheduledRecoveryBlobs() {
    return inventory.listRecoveryBlobs().stream()
        .filter(blobId -> !scheduledRecoveryBlobIds.contains(blobId))
        .toList();
  }

  private void repairBatch(List<BlobId> blobIds, List<NodeInfo> stores) {
    int copyCount = context.getConfig().copyCount();
    Map<BlobId, Set<NodeInfo>> holders = placeCopies(blobIds, stores, copyCount);
    removeCorruptHolders(holders, copyCount);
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

  /**
   * Has the holders read the blobs of which this store is about to give up its copy, because an
   * index entry outlives the corruption of its bytes.
   */
  private void removeCorruptHolders(Map<BlobId, Set<NodeInfo>> holders, int copyCount) {
    Map<NodeInfo, List<BlobId>> blobIdsByHolder = new HashMap<>();
    holders.forEach((blobId, blobHolders) -> {
      if (blobHolders.size() == copyCount && blobHolders.stream().noneMatch(this::isSelf)) {
        blobHolders.forEach(
            holder -> blobIdsByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(blobId));
      }
    });
    blobIdsByHolder.forEach((holder, blobIds) ->
        verifier
            .findUnverifiedBlobs(holder, blobIds)
            .forEach(blobId -> requireNonNull(holders.get(blobId)).remove(holder)));
  }

  /** Returns each blob's confirmed holders among the best stores that hold or can write a copy. */
  private Map<BlobId, Set<NodeInfo>> placeCopies(
      List<BlobId> blobIds, List<NodeInfo> stores, int copyCount) {
    Map<BlobId, Set<NodeInfo>> holders = new HashMap<>();
    Map<BlobId, List<NodeInfo>> candidates = new HashMap<>();
    Set<BlobId> pendingBlobIds = new LinkedHashSet<>(blobIds);
    while (!pendingBlobIds.isEmpty()) {
      Map<NodeInfo, List<BlobId>> blobIdsByTarget = new HashMap<>();
      for (BlobId blobId : pendingBlobIds) {
        for (NodeInfo target :
            BlobPlacement.selectStores(
                blobId, candidates.getOrDefault(blobId, stores), copyCount)) {
          if (!holders.getOrDefault(blobId, Set.of()).contains(target)) {
            blobIdsByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(blobId);
          }
        }
      }
      pendingBlobIds.clear();
      blobIdsByTarget.forEach((target, targetBlobIds) -> {
        boolean isWritable =
            ensureCopies(
                target,
                targetBlobIds,
                blobId -> holders.computeIfAbsent(blobId, _ -> new HashSet<>()).add(target));
        for (BlobId blobId : targetBlobIds) {
          if (!isWritable && !holders.getOrDefault(blobId, Set.of()).contains(target)) {
            candidates.computeIfAbsent(blobId, _ -> new ArrayList<>(stores)).remove(target);
            pendingBlobIds.add(blobId);
          }
        }
      });
    }
    return holders;
  }

  /**
   * Reports each blob that {@code target} holds or accepts. Returns false if a write fails, as on a
   * full or read-only disk. After any other failure, the remaining blobs wait for the next round.
   */
  private boolean ensureCopies(
      NodeInfo target, List<BlobId> blobIds, Consumer<BlobId> copyListener) {
    if (isSelf(target)) {
      blobIds.forEach(copyListener);
    } else if (context.getTransport().isResponsive(target.address())) {
      boolean isWriting = false;
      try {
        List<BlobId> missingBlobIds = findMissingBlobs(target, blobIds, copyListener);
        for (List<BlobId> batch : BlobBatches.splitBlobs(missingBlobIds, disk::getByteCount)) {
          // Another holder may have sent some since the first lookup.
          List<BlobId> sentBlobIds = findMissingBlobs(target, batch, copyListener);
          isWriting = true;
          sendCopies(target, sentBlobIds);
          isWriting = false;
          // Only a lookup confirms a copy, because only a lookup names its receiver.
          findMissingBlobs(target, batch, copyListener);
        }
      } catch (FencelineException e) {
        LOGGER.warn("Cannot repair the copies on {}: {}", target.nodeId(), e.getMessage());
        return !isWriting || e.getErrorCode() == ErrorCode.TIMEOUT;
      }
    }
    return true;
  }

  /** Sends all copies before it waits for any, so that they share the target's fsyncs. */
  private void sendCopies(NodeInfo target, List<BlobId> blobIds) {
    limiter.acquirePermits(
        blobIds.stream()
            .mapToLong(blobId -> COPY_OVERHEAD_BYTE_COUNT + disk.getByteCount(blobId))
            .sum());
    List<CompletableFuture<Ack>> replies = new ArrayList<>();
    for (BlobId blobId : blobIds) {
      disk.getReader()
          .readVerifiedContent(blobId)
          .ifPresentOrElse(
              content -> replies.add(sendCopy(target, blobId, content)),
              () -> scrubber.scrubBlob(blobId));
    }
    replies.forEach(reply -> {
      Futures.await(reply);
      repairedBlobCount.increment();
    });
  }

  private CompletableFuture<Ack> sendCopy(NodeInfo target, BlobId blobId, byte[] content) {
    return context.getTransport().send(target.address(), new CopyBlob(blobId, Payload.of(content)));
  }

  /**
   * Reports the blobs of which {@code target} holds an equal copy, and returns those that it lacks.
   */
  private List<BlobId> findMissingBlobs(
      NodeInfo target, List<BlobId> blobIds, Consumer<BlobId> copyListener) {
    List<Long> fingerprints =
        context.getTransport().call(target.address(), new FindBlobs(target.nodeId(), blobIds));
    List<BlobId> missingBlobIds = new ArrayList<>();
    for (int index = 0; index < blobIds.size(); index++) {
      BlobId blobId = blobIds.get(index);
      long fingerprint = fingerprints.get(index);
      long ownFingerprint = disk.getReader().getFingerprint(blobId);
      if (fingerprint == FindBlobs.NO_COPY) {
        missingBlobIds.add(blobId);
      } else if (fingerprint == ownFingerprint) {
        copyListener.accept(blobId);
      } else if (ownFingerprint != FindBlobs.NO_COPY) {
        // The committed hash decides which of the two copies is wrong.
        scrubber.verifyCommittedContent(blobId);
        context.getTransport().call(target.address(), new ScrubBlob(blobId));
      }
    }
    return missingBlobIds;
  }

  private boolean isSelf(NodeInfo store) {
    return store.nodeId().equals(context.getNodeId());
  }
}
