package io.fenceline.cluster.blob;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.segment.RecordIndex;
import io.fenceline.protocol.blob.FencingProtocol;
import io.fenceline.protocol.blob.StoreProtocol;
import io.fenceline.protocol.blob.StoreProtocol.ReadBlob;
import io.fenceline.protocol.blob.StoreProtocol.ReadBlobs;
import io.fenceline.protocol.blob.StoreProtocol.ReadRecordIndex;
import io.fenceline.protocol.blob.StoreProtocol.ScrubBlob;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** One attempt to read and verify blobs from {@code stores}. Confined to one thread. */
record BlobReader(Transport transport, GroupClient groupClient, List<NodeStatus> stores) {
  private static final Duration HEDGE_DELAY = Duration.ofSeconds(2);
  private static final int MIN_BYTES_PER_SECOND = 8 << 20;

  /** The stores that signed receipts, and those to which repair can have moved their copies. */
  private static final int MAX_INDEX_STORE_COUNT = 9;

  /**
   * Tries the stores until one returns {@code ranges} that {@code verifier} accepts. Once a holder
   * lacks it, the blob's group is asked too: searching all stores for a retired blob can outlast
   * its replacement.
   */
  byte[] readRanges(BlobRef blob, List<ByteRange> ranges, Predicate<byte[]> verifier) {
    List<NodeInfo> ranked = rankStores(blob);
    // The many readers of a segment spread over its copies. A new result is in the first's memory.
    if (blob.blobId().groupId().equals(GroupId.CATALOG)) {
      Collections.shuffle(ranked.subList(0, Math.min(ranked.size(), blob.storeIds().size())));
    }
    try (var call =
        createCall(
            new ReadBlob(blob.blobId(), ranges.stream().map(blob::locateRange).toList()), ranked)) {
      CompletableFuture<Boolean> isRetired = null;
      while (!isMissingAtUpStores(blob, call) && ensurePendingRead(call)) {
        if (isRetired == null && isMissingAtHolder(blob, call)) {
          isRetired = queryRetirement(blob.blobId());
        }
        if (isRetired != null && isRetired.getNow(false)) {
          throw new FencelineException(
              ErrorCode.BLOB_NOT_FOUND, "Blob %s is retired".formatted(blob.blobId()));
        }
        var reply = call.pollReply().orElse(null);
        if (reply != null) {
          if (verifyCopy(blob, reply.store(), reply.value(), verifier)) {
            return reply.value().getBytes();
          }
          call.recordFailure(
              reply.store(),
              new FencelineException(
                  ErrorCode.CORRUPT_DATA, "The copy does not have hash " + blob.contentHash()));
        }
      }
      throw new FencelineException(
          classifyFailure(blob, ranked, call),
          "No store returned blob %s: %s".formatted(blob.blobId(), call.describeFailures()));
    }
  }

  /** Asks the responsive stores that can have held a moved segment for its intact record index. */
  Optional<byte[]> findRecordIndex(BlobRef blob) {
    List<NodeInfo> ranked = rankStores(blob).stream().limit(MAX_INDEX_STORE_COUNT).toList();
    try (var call = createCall(new ReadRecordIndex(blob.blobId(), blob.byteCount()), ranked)) {
      while (!call.listHealthyPendingStores().isEmpty() || call.startAttempt(call::isResponsive)) {
        var reply = call.pollReply().orElse(null);
        if (reply != null) {
          if (RecordIndex.isIntact(reply.value().getBytes(), blob.contentHash())) {
            return Optional.of(reply.value().getBytes());
          }
          call.recordFailure(
              reply.store(),
              new FencelineException(ErrorCode.CORRUPT_DATA, "The record index is damaged"));
        }
      }
      return Optional.empty();
    }
  }

  private List<NodeInfo> rankStores(BlobRef blob) {
    List<NodeInfo> ranked =
        BlobPlacement.rankStores(blob.blobId(), stores.stream().map(NodeStatus::node).toList());
    ranked.sort(Comparator.comparing(store -> !isHolder(store, blob)));
    return ranked;
  }

  /** Asks only the responsive stores that signed receipts, and returns the intact copies. */
  Map<BlobRef, byte[]> readBatches(List<BlobRef> blobs, boolean isLive) {
    Map<BlobRef, byte[]> contents = new HashMap<>();
    List<BlobRef> missing = new ArrayList<>(blobs);
    List<NodeStatus> shuffled = new ArrayList<>(stores);
    Collections.shuffle(shuffled);
    for (NodeStatus status : shuffled) {
      NodeInfo store = status.node();
      List<BlobRef> held = missing.stream().filter(blob -> isHolder(store, blob)).toList();
      for (List<BlobRef> batch : BlobBatches.splitBlobs(held, BlobRef::byteCount)) {
        readBatch(store, batch, isLive, contents);
      }
      missing.removeIf(contents::containsKey);
    }
    return contents;
  }

  private void readBatch(
      NodeInfo store, List<BlobRef> batch, boolean isLive, Map<BlobRef, byte[]> contents) {
    Map<Integer, ByteRange> slices = new HashMap<>();
    for (int index = 0; index < batch.size(); index++) {
      BlobRef blob = batch.get(index);
      if (blob.offset() != null) {
        slices.put(index, new ByteRange(blob.offset(), blob.byteCount()));
      }
    }
    var request =
        new ReadBlobs(
            batch.stream().map(BlobRef::blobId).toList(),
            slices,
            batch.stream().mapToInt(BlobRef::byteCount).sum(),
            isLive);
    try (var call = createCall(request, List.of(store))) {
      call.startAttempt(call::isResponsive);
      while (!call.listHealthyPendingStores().isEmpty()) {
        List<Payload> copies = call.pollReply().map(HedgedCall.Reply::value).orElse(List.of());
        for (int index = 0; index < copies.size(); index++) {
          if (copies.get(index).getByteCount() > 0
              && verifyCopy(
                  batch.get(index), store, copies.get(index), batch.get(index)::hasContent)) {
            contents.put(batch.get(index), copies.get(index).getBytes());
          }
        }
      }
    }
  }

  private <R> HedgedCall<R> createCall(StoreProtocol.Transfer<R> request, List<NodeInfo> ranked) {
    Duration hedgeDelay = HEDGE_DELAY.plusSeconds(request.byteCount() / MIN_BYTES_PER_SECOND);
    return new HedgedCall<>(transport, request, ranked, hedgeDelay);
  }

  private CompletableFuture<Boolean> queryRetirement(BlobId blobId) {
    return groupClient
        .send(new FencingProtocol.GetVerdicts(blobId.groupId(), List.of(blobId)))
        .thenApply(verdicts -> verdicts.contains(FencingProtocol.Verdict.DEAD))
        .exceptionally(_ -> false);
  }

  /** Spares the reader the connection timeouts of stores that are down. */
  private boolean isMissingAtUpStores(BlobRef blob, HedgedCall<?> call) {
    return isMissingAtHolder(blob, call)
        && stores.stream()
            .allMatch(store -> !store.isUp() || call.lacksCopy(store.node().nodeId()));
  }

  /** A blob counts as lost only if every store has answered. */
  private static ErrorCode classifyFailure(
      BlobRef blob, List<NodeInfo> ranked, HedgedCall<?> call) {
    long lackingCount = ranked.stream().map(NodeInfo::nodeId).filter(call::lacksCopy).count();
    if (lackingCount == 0) {
      return ErrorCode.UNAVAILABLE;
    }
    if (lackingCount == ranked.size()) {
      return call.getErrorCodes().contains(ErrorCode.CORRUPT_DATA)
          ? ErrorCode.CORRUPT_DATA
          : ErrorCode.BLOB_NOT_FOUND;
    }
    return isMissingAtHolder(blob, call)
            || ranked.stream().noneMatch(store -> isHolder(store, blob))
        ? ErrorCode.BLOB_UNAVAILABLE
        : ErrorCode.UNAVAILABLE;
  }

  private static boolean isMissingAtHolder(BlobRef blob, HedgedCall<?> call) {
    return blob.storeIds().stream().anyMatch(call::lacksCopy);
  }

  private static boolean isHolder(NodeInfo store, BlobRef blob) {
    return blob.storeIds().contains(store.nodeId());
  }

  private static boolean ensurePendingRead(HedgedCall<?> call) {
    return !call.listHealthyPendingStores().isEmpty()
        || call.startAttempt(call::isResponsive)
        || call.startAttempt(_ -> true)
        || !call.listPendingStores().isEmpty();
  }

  /**
   * Returns whether {@code copy} passes {@code verifier}, and otherwise makes its store check it.
   */
  private boolean verifyCopy(
      BlobRef blob, NodeInfo store, Payload copy, Predicate<byte[]> verifier) {
    boolean isIntact = verifier.test(copy.getBytes());
    if (!isIntact) {
      transport.send(store.address(), new ScrubBlob(blob.blobId()));
    }
    return isIntact;
  }
}
