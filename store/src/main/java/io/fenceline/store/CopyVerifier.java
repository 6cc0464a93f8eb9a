package io.fenceline.store;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobBatches;
import io.fenceline.cluster.blob.BlobPlacement;
import io.fenceline.core.BlobId;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.FencingProtocol.GetVerdicts;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.blob.StoreProtocol.OtherCopies;
import io.fenceline.protocol.blob.StoreProtocol.VerifyBlobs;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.SettledPacks;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has other stores read their copies, because an index entry outlives its bytes. Thread-safe. */
final class CopyVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyVerifier.class);
  private static final int BATCH_SIZE = 400;

  /** Below the timeout of a request. */
  private static final long MAX_WAIT_SECONDS = 5;

  /** A result that nobody has fetched by then is discarded. */
  private static final long RESULT_LIFETIME_SECONDS = 60;

  private final NodeContext context;
  private final BlobDisk disk;
  private final Inventory inventory;
  private @Nullable CompletableFuture<OtherCopies> currentPass;

  CopyVerifier(NodeContext context, BlobDisk disk, Inventory inventory) {
    this.context = context;
    this.disk = disk;
    this.inventory = inventory;
  }

  /** Returns those of {@code blobIds} of which {@code holder} does not confirm an intact copy. */
  Set<BlobId> findUnverifiedBlobs(NodeInfo holder, List<BlobId> blobIds) {
    Set<BlobId> unverifiedBlobIds = new HashSet<>(blobIds);
    try {
      for (List<BlobId> batch : BlobBatches.splitBlobs(blobIds, disk::getByteCount)) {
        List<Long> fingerprints =
            context
                .getTransport()
                .call(holder.address(), new VerifyBlobs(new FindBlobs(holder.nodeId(), batch)));
        for (int index = 0; index < batch.size(); index++) {
          if (fingerprints.get(index) != FindBlobs.NO_COPY) {
            unverifiedBlobIds.remove(batch.get(index));
          }
        }
      }
    } catch (FencelineException e) {
      LOGGER.warn("Cannot verify the copies on {}: {}", holder.nodeId(), e.getMessage());
    }
    return unverifiedBlobIds;
  }

  /** Starts a pass over all committed blobs, or joins the current one, and waits briefly for it. */
  OtherCopies verifyOtherCopies() {
    CompletableFuture<OtherCopies> pass = getOrStartPass();
    OtherCopies result =
        pass.copy()
            .completeOnTimeout(OtherCopies.VERIFYING, MAX_WAIT_SECONDS, TimeUnit.SECONDS)
            .join();
    if (result != OtherCopies.VERIFYING) {
      discardPass(pass);
    }
    return result;
  }

  private synchronized CompletableFuture<OtherCopies> getOrStartPass() {
    if (currentPass == null) {
      CompletableFuture<OtherCopies> pass =
          CompletableFuture.supplyAsync(this::verifyAllBlobs, Thread::startVirtualThread)
              .exceptionally(failure -> {
                LOGGER.warn("Cannot verify the other copies", failure);
                return OtherCopies.UNVERIFIED;
              });
      pass.thenRunAsync(
          () -> discardPass(pass),
          CompletableFuture.delayedExecutor(RESULT_LIFETIME_SECONDS, TimeUnit.SECONDS));
      currentPass = pass;
    }
    return currentPass;
  }

  @SuppressWarnings("ReferenceEquality") // A later pass must stay.
  private synchronized void discardPass(CompletableFuture<OtherCopies> pass) {
    if (pass == currentPass) {
      currentPass = null;
    }
  }

  private OtherCopies verifyAllBlobs() {
    SettledPacks.Cursor settledBlobs = disk.getSettledPacks().openCursor();
    return Stream.concat(
                    inventory.listCommittedBlobs().stream(),
                    Stream.generate(settledBlobs::readBlobIds)
                        .takeWhile(blobIds -> !blobIds.isEmpty())
                        .flatMap(List::stream)
                        .filter(inventory::isCommitted))
                .gather(Gatherers.windowFixed(BATCH_SIZE))
                .anyMatch(batch -> isAnyReferenced(findSoleCopies(batch)))
            || settledBlobs.hasUnreadPacks()
        ? OtherCopies.UNVERIFIED
        : OtherCopies.INTACT;
  }

  /** Asks the other stores, in each blob's order of placement, until one has an intact copy. */
  private List<BlobId> findSoleCopies(List<BlobId> blobIds) {
    List<NodeInfo> peers =
        context.getNodeDirectory().getNodes(NodeRole.STORE).stream()
            .map(NodeStatus::node)
            .filter(store -> !store.nodeId().equals(context.getNodeId()))
            .toList();
    List<BlobId> remainingBlobIds = blobIds;
    for (int rank = 0; rank < peers.size() && !remainingBlobIds.isEmpty(); rank++) {
      Map<NodeInfo, List<BlobId>> blobIdsByPeer = new HashMap<>();
      for (BlobId blobId : remainingBlobIds) {
        NodeInfo peer = BlobPlacement.rankStores(blobId, peers).get(rank);
        blobIdsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(blobId);
      }
      remainingBlobIds =
          blobIdsByPeer.entrySet().stream()
              .gather(
                  Gatherers.mapConcurrent(
                      peers.size(), entry -> findUnverifiedBlobs(entry.getKey(), entry.getValue())))
              .flatMap(Set::stream)
              .toList();
    }
    return remainingBlobIds;
  }

  /** Other stores can learn before this one that a blob is retired or moved, and delete it. */
  private boolean isAnyReferenced(List<BlobId> blobIds) {
    return blobIds.stream().collect(Collectors.groupingBy(BlobId::groupId)).entrySet().stream()
        .flatMap(entry ->
            context
                .getGroupClient()
                .call(new GetVerdicts(entry.getKey(), entry.getValue()))
                .stream())
        .anyMatch(verdict -> verdict == Verdict.COMMITTED);
  }
}
