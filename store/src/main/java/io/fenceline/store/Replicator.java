package io.fenceline.store;

import io.fenceline.core.BlobId;
import io.fenceline.core.FencelineException;
import io.fenceline.rpc.blob.BlobPlacement;
import io.fenceline.rpc.blob.StoreProtocol.CopyBlob;
import io.fenceline.rpc.blob.StoreProtocol.FindBlobs;
import io.fenceline.rpc.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.cluster.NodeInfo;
import io.fenceline.rpc.cluster.NodeRole;
import io.fenceline.rpc.transport.Payload;
import io.fenceline.store.disk.BlobDisk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies committed blobs to the stores that {@link BlobPlacement} selects. It checks a blob once
 * after its commit, and all blobs whenever a store joins, restarts, leaves or loses a copy.
 *
 * <p>Invariant: a store drops a surplus copy only after {@code copyCount} stores that rank above it
 * have confirmed theirs. All stores agree on the ranking, so the best-ranked holders never drop
 * theirs, however much their views of the membership differ.
 */
final class Replicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replicator.class);

  /** A store keeps its share through a restart that is shorter than this. */
  private static final long REPLACEMENT_DELAY_MILLIS = 30_000;

  private static final int BATCH_SIZE = 1_000;

  private record StoreState(NodeInfo node, long corruptBlobCount) {}

  private final NodeContext context;
  private final BlobDisk disk;
  private final Inventory inventory;
  private final Scrubber scrubber;
  private final LongAdder repairedBlobCount;
  private final Set<BlobId> uncheckedBlobIds = ConcurrentHashMap.newKeySet();
  private volatile Set<StoreState> lastView = Set.of();
  private volatile boolean isOutsideLastView;

  Replicator(NodeContext context, BlobDisk disk, Inventory inventory, Scrubber scrubber) {
    this.context = context;
    this.disk = disk;
    this.inventory = inventory;
    this.scrubber = scrubber;
    repairedBlobCount = context.getMetrics().getCounter("repaired_blob_count");
  }

  /** Thread-safe. */
  void scheduleCheck(BlobId blobId) {
    uncheckedBlobIds.add(blobId);
  }

  /** Returns the blobs not known to be fully replicated. A draining store can be removed at 0. */
  long countPendingBlobs() {
    if (!context.isDraining()) {
      return uncheckedBlobIds.size();
    }
    return isOutsideLastView
        ? inventory.countStagedBlobs() + uncheckedBlobIds.size()
        : disk.getBlobIds().size();
  }

  /** Runs one round. Confined to one thread. */
  void repairBlobs() {
    List<NodeInfo> stores = refreshView();
    List<BlobId> blobIds = new ArrayList<>(uncheckedBlobIds);
    // The holders of a blob work in different orders, so they seldom send the same copy.
    Collections.shuffle(blobIds);
    blobIds.stream()
        .gather(Gatherers.windowFixed(BATCH_SIZE))
        .forEach(batch -> repairBatch(batch, stores));
  }

  private List<NodeInfo> refreshView() {
    Set<StoreState> view = new HashSet<>();
    for (NodeStatus store : context.getNodeDirectory().reloadNodes(NodeRole.STORE)) {
      if (!isSelf(store.node())
          && !store.isDraining()
          && store.silenceMillis() < REPLACEMENT_DELAY_MILLIS) {
        view.add(
            new StoreState(
                store.node(), store.metrics().getOrDefault(Scrubber.CORRUPT_BLOB_METRIC, 0L)));
      }
    }
    boolean isDraining = context.isDraining();
    if (!isDraining) {
      view.add(new StoreState(context.getNodeInfo(), 0));
    }
    if (!view.equals(lastView)) {
      uncheckedBlobIds.addAll(inventory.listCommittedBlobs());
    }
    lastView = view;
    isOutsideLastView = isDraining;
    return view.stream().map(StoreState::node).toList();
  }

  private void repairBatch(List<BlobId> blobIds, List<NodeInfo> stores) {
    int copyCount = context.getConfig().copyCount();
    Map<NodeInfo, List<BlobId>> blobIdsByTarget = new HashMap<>();
    for (BlobId blobId : blobIds) {
      for (NodeInfo target : BlobPlacement.selectStores(blobId, stores, copyCount)) {
        blobIdsByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(blobId);
      }
    }
    Map<BlobId, List<NodeInfo>> holders = new HashMap<>();
    blobIdsByTarget.forEach((target, targetBlobIds) ->
        ensureCopies(
            target,
            targetBlobIds,
            blobId -> holders.computeIfAbsent(blobId, _ -> new ArrayList<>()).add(target)));
    for (BlobId blobId : blobIds) {
      List<NodeInfo> blobHolders = holders.getOrDefault(blobId, List.of());
      boolean isReplicated = blobHolders.size() == copyCount;
      if (isReplicated || !disk.getBlobIds().contains(blobId)) {
        uncheckedBlobIds.remove(blobId);
      }
      if (isReplicated && !isOutsideLastView && blobHolders.stream().noneMatch(this::isSelf)) {
        inventory.deleteBlob(blobId);
      }
    }
  }

  /** Reports each blob that {@code target} holds or accepts. The rest wait for the next round. */
  private void ensureCopies(NodeInfo target, List<BlobId> blobIds, Consumer<BlobId> copyListener) {
    if (isSelf(target)) {
      blobIds.forEach(copyListener);
    } else if (context.getTransport().isResponsive(target.address())) {
      try {
        List<Boolean> presence = findBlobs(target, blobIds);
        for (int index = 0; index < blobIds.size(); index++) {
          if (presence.get(index) || sendCopy(target, blobIds.get(index))) {
            copyListener.accept(blobIds.get(index));
          }
        }
      } catch (FencelineException e) {
        LOGGER.warn("Cannot repair the copies on {}: {}", target.nodeId(), e.getMessage());
      }
    }
  }

  private boolean sendCopy(NodeInfo target, BlobId blobId) {
    // Another holder may have sent it since the batch was looked up.
    if (findBlobs(target, List.of(blobId)).getFirst()) {
      return true;
    }
    Optional<byte[]> content = disk.readVerifiedContent(blobId);
    if (content.isEmpty()) {
      scrubber.scrubBlob(blobId);
      return false;
    }
    context.getTransport().call(target.address(), new CopyBlob(blobId, Payload.of(content.get())));
    repairedBlobCount.increment();
    return true;
  }

  private List<Boolean> findBlobs(NodeInfo target, List<BlobId> blobIds) {
    return context.getTransport().call(target.address(), new FindBlobs(blobIds));
  }

  private boolean isSelf(NodeInfo store) {
    return store.nodeId().equals(context.getNodeId());
  }
}
