package io.fenceline.testing.simulation;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.FencingProtocol.CheckTokens;
import io.fenceline.protocol.blob.FencingProtocol.GetVerdicts;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.StoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.Receipt;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A store's side of the fencing protocol: epochs, token checks, receipts, repair and collection.
 */
final class SimulatedStore {
  private static final long COLLECTION_INTERVAL_NANOS = 4 * Times.SECOND;

  final SimulatedProcess process;
  final Map<BlobId, byte[]> blobs = new LinkedHashMap<>();
  private final Network network;
  private final SimulatedStores cluster;
  private final Map<GroupId, Long> epochs = new HashMap<>();
  private final Set<GroupId> unrepairedGroupIds = new HashSet<>();

  SimulatedStore(
      SimulatedProcess process, Network network, SimulatedStores cluster, List<GroupId> groupIds) {
    this.process = process;
    this.network = network;
    this.cluster = cluster;
    process.onStart(() -> {
      epochs.clear();
      unrepairedGroupIds.addAll(groupIds);
      groupIds.forEach(groupId -> raiseEpoch(groupId, 1));
      process.scheduleRepeatedly(
          COLLECTION_INTERVAL_NANOS, () -> groupIds.forEach(this::collectGarbage));
    });
  }

  boolean isRepaired() {
    return process.isUp() && unrepairedGroupIds.isEmpty();
  }

  CompletableFuture<Receipt> stageBlob(BlobId blobId, byte[] content) {
    Long epoch = epochs.get(blobId.groupId());
    if (epoch == null) {
      return CompletableFuture.failedFuture(SimulatedGroup.UNKNOWN_OUTCOME);
    }
    byte[] stored = blobs.computeIfAbsent(blobId, _ -> content);
    if (network.drawFault()) {
      collectGarbage(blobId.groupId());
    }
    var receipt = new CompletableFuture<Receipt>();
    network.callGroup(
        process,
        new CheckTokens(blobId.groupId(), List.of(blobId)),
        areCurrent -> {
          if (areCurrent.getFirst()) {
            NodeId storeId = process.nodeId;
            receipt.complete(
                Receipt.sign(
                    SimulatedStores.POLICY.secret(),
                    storeId,
                    storeId.name(),
                    epoch,
                    blobId,
                    ContentHash.of(stored),
                    stored.length));
          } else {
            receipt.completeExceptionally(
                new FencelineException(ErrorCode.STALE_FENCE_TOKEN, "Stale blob " + blobId));
          }
        });
    return receipt;
  }

  private void raiseEpoch(GroupId groupId, long epoch) {
    var proposed = new StoreEpoch(epoch, process.getIncarnation());
    network.callGroup(
        process,
        new RaiseStoreEpoch(groupId, process.nodeId, proposed),
        current -> {
          if (current.equals(proposed)) {
            epochs.put(groupId, epoch);
            repairBlobs(groupId);
          } else {
            raiseEpoch(groupId, current.epoch() + 1);
          }
        });
  }

  private void repairBlobs(GroupId groupId) {
    askVerdicts(
        groupId,
        cluster.listBlobIds(),
        Verdict.COMMITTED,
        committedIds -> {
          committedIds.forEach(blobId ->
              cluster
                  .findIntactCopy(blobId)
                  .ifPresent(content -> blobs.putIfAbsent(blobId, content)));
          unrepairedGroupIds.remove(groupId);
        });
  }

  private void collectGarbage(GroupId groupId) {
    askVerdicts(groupId, blobs.keySet(), Verdict.DEAD, deadIds -> deadIds.forEach(blobs::remove));
  }

  private void askVerdicts(
      GroupId groupId, Set<BlobId> candidates, Verdict expected, Consumer<List<BlobId>> onMatches) {
    List<BlobId> blobIds =
        candidates.stream().filter(blobId -> blobId.groupId().equals(groupId)).toList();
    network.callGroup(
        process,
        new GetVerdicts(groupId, blobIds),
        verdicts ->
            onMatches.accept(
                IntStream.range(0, blobIds.size())
                    .filter(index -> verdicts.get(index) == expected)
                    .mapToObj(blobIds::get)
                    .toList()));
  }
}
