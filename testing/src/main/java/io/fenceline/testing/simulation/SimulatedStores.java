package io.fenceline.testing.simulation;

import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.transport.ClusterSecret;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Three stores, and the writers' and readers' side of the blob protocol. */
final class SimulatedStores {
  static final ReceiptPolicy POLICY =
      new ReceiptPolicy(new ClusterSecret("simulation".repeat(4)), 2);

  final List<SimulatedStore> stores = new ArrayList<>();
  private final EventLoop loop;
  private final Network network;
  private final LogChecker logChecker;
  private final Map<BlobId, ContentHash> stagedHashes = new HashMap<>();

  SimulatedStores(EventLoop loop, Network network, LogChecker logChecker, List<GroupId> groupIds) {
    this.loop = loop;
    this.network = network;
    this.logChecker = logChecker;
    for (int index = 0; index < 3; index++) {
      stores.add(
          new SimulatedStore(
              new SimulatedProcess("store-" + index, loop), network, this, groupIds));
    }
  }

  /**
   * Stages {@code content} on every store that answers. Unlike the production client, this one does
   * not check the receipts, so that the commit must reject too few or those for corrupted bytes.
   */
  void stageBlob(
      SimulatedProcess writer, BlobId blobId, byte[] content, Consumer<StagedBlob> onStaged) {
    ContentHash contentHash = ContentHash.of(content);
    boolean isFirstAttempt = stagedHashes.put(blobId, contentHash) == null;
    List<Optional<Receipt>> answers = new ArrayList<>();
    Consumer<Optional<Receipt>> onAnswer =
        answer -> {
          answers.add(answer);
          if (answers.size() == stores.size()) {
            onStaged.accept(
                new StagedBlob(
                    blobId,
                    contentHash,
                    content.length,
                    answers.stream().flatMap(Optional::stream).toList()));
          }
        };
    for (SimulatedStore store : stores) {
      byte[] received = content.clone();
      received[0] ^=
          (byte) (isFirstAttempt && network.drawFault() && loop.drawBoolean(0.2) ? 1 : 0);
      network.callProcess(
          writer,
          store.process,
          0,
          () -> stageOnStore(store, blobId, received),
          receipt -> onAnswer.accept(Optional.of(receipt)),
          _ -> onAnswer.accept(Optional.empty()));
    }
  }

  Optional<byte[]> findIntactCopy(BlobId blobId) {
    return stores.stream()
        .flatMap(store -> Stream.ofNullable(store.blobs.get(blobId)))
        .filter(content -> Objects.equals(ContentHash.of(content), stagedHashes.get(blobId)))
        .findFirst();
  }

  Optional<byte[]> findContent(BlobRef blob) {
    return findIntactCopy(blob.blobId()).map(copy -> selectContent(blob, copy));
  }

  boolean isIntactOnEverySigner(BlobRef blob) {
    return stores.stream()
        .filter(store -> blob.storeIds().contains(store.process.nodeId))
        .allMatch(store ->
            blob.hasContent(
                selectContent(blob, store.blobs.getOrDefault(blob.blobId(), new byte[0]))));
  }

  Set<BlobId> listBlobIds() {
    Set<BlobId> blobIds = new LinkedHashSet<>();
    stores.forEach(store -> blobIds.addAll(store.blobs.keySet()));
    return blobIds;
  }

  boolean areRepaired() {
    return stores.stream().allMatch(SimulatedStore::isRepaired);
  }

  /** Restarts a store with an empty disk, unless that could destroy the last of two copies. */
  void wipeStore(long downtimeNanos) {
    if (areRepaired()) {
      SimulatedStore store = loop.drawElement(stores);
      store.process.crashFor(downtimeNanos);
      store.blobs.clear();
    }
  }

  private CompletableFuture<Receipt> stageOnStore(
      SimulatedStore store, BlobId blobId, byte[] content) {
    Runnable checkReceipt = logChecker.observeStaging(blobId);
    CompletableFuture<Receipt> receipt = store.stageBlob(blobId, content);
    receipt.thenRun(checkReceipt);
    return receipt;
  }

  private static byte[] selectContent(BlobRef blob, byte[] copy) {
    Integer offset = blob.offset();
    return offset == null || copy.length == 0
        ? copy
        : Arrays.copyOfRange(copy, offset, offset + blob.byteCount());
  }
}
