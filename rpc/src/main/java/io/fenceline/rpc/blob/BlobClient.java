package io.fenceline.rpc.blob;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.rpc.blob.StoreProtocol.ReadBlob;
import io.fenceline.rpc.blob.StoreProtocol.ScrubBlob;
import io.fenceline.rpc.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.cluster.NodeDirectory;
import io.fenceline.rpc.cluster.NodeInfo;
import io.fenceline.rpc.cluster.NodeRole;
import io.fenceline.rpc.transport.Payload;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/**
 * Stages and reads blobs, failing over between stores. Calls block, and hash the content on the
 * calling thread. Thread-safe.
 */
public final class BlobClient {
  private static final Duration READ_HEDGE_DELAY = Duration.ofSeconds(2);
  private static final int MIN_READ_BYTES_PER_SECOND = 8 << 20;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);

  private final NodeContext context;

  public BlobClient(NodeContext context) {
    this.context = context;
  }

  /** Stages {@code content}, which must not change afterwards. */
  public StagedBlob stage(BlobId blobId, byte[] content) {
    return stage(blobId, Payload.of(content));
  }

  /**
   * Stores {@code content} durably in {@code copyCount} failure domains, or in 2 if no more are
   * reachable. Repeating a call is safe, and gives new receipts after {@code STALE_STORE_EPOCH}.
   * The payload's source is read several times, concurrently.
   *
   * @throws FencelineException {@code STALE_FENCE_TOKEN}, {@code DISK_FULL} or {@code UNAVAILABLE}
   */
  public StagedBlob stage(BlobId blobId, Payload content) {
    if (content.getByteCount() > BlobRef.MAX_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "Blob %s has %d bytes; the limit is %d"
              .formatted(blobId, content.getByteCount(), BlobRef.MAX_BYTE_COUNT));
    }
    return callStores(stores -> new BlobStager(context, blobId, content).stageBlob(stores));
  }

  /**
   * Returns the blob's bytes after verifying their hash.
   *
   * @throws FencelineException {@code BLOB_NOT_FOUND} if all stores lack it, as they do once
   *     compaction has retired it; {@code BLOB_UNAVAILABLE} if the reachable ones do; {@code
   *     CORRUPT_DATA} or {@code UNAVAILABLE}
   */
  public byte[] read(BlobRef blobRef) {
    return callStores(stores -> readFromStores(blobRef, stores));
  }

  /** Retries once on a reloaded store list, and for longer while stores are unavailable. */
  private <T> T callStores(Function<List<NodeStatus>, T> operation) {
    NodeDirectory directory = context.getNodeDirectory();
    long startNanos = System.nanoTime();
    List<NodeStatus> stores = directory.getNodes(NodeRole.STORE);
    if (stores.size() < context.getConfig().copyCount()) {
      stores = directory.reloadNodes(NodeRole.STORE);
    }
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        return operation.apply(stores);
      } catch (FencelineException e) {
        boolean isRetryable =
            e.getErrorCode() == ErrorCode.UNAVAILABLE
                || (e.getErrorCode().isMissingBlob() && !isRetry);
        if (!isRetryable || (isRetry && System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos())) {
          throw e;
        }
      }
      if (isRetry) {
        Futures.sleep(RETRY_BACKOFF);
      }
      stores = directory.reloadNodes(NodeRole.STORE);
    }
  }

  private byte[] readFromStores(BlobRef blobRef, List<NodeStatus> stores) {
    List<NodeInfo> ranked =
        BlobPlacement.rankStores(blobRef.blobId(), stores.stream().map(NodeStatus::node).toList());
    ranked.sort(Comparator.comparing(store -> !blobRef.storeIds().contains(store.nodeId())));
    // Many readers of one blob spread over its copies.
    Collections.shuffle(ranked.subList(0, Math.min(ranked.size(), blobRef.storeIds().size())));
    try (var call =
        new HedgedCall<>(
            context.getTransport(),
            new ReadBlob(blobRef.blobId(), blobRef.byteCount()),
            ranked,
            READ_HEDGE_DELAY.plusSeconds(blobRef.byteCount() / MIN_READ_BYTES_PER_SECOND))) {
      while (!isProbablyRetired(blobRef, stores, call) && ensurePendingRead(call)) {
        var reply = call.pollReply();
        if (reply.isPresent() && verifyCopy(blobRef, call, reply.get())) {
          return reply.get().value().getBytes();
        }
      }
      throw new FencelineException(
          classifyReadFailure(blobRef, ranked, call),
          "No store returned blob %s: %s".formatted(blobRef.blobId(), call.describeFailures()));
    }
  }

  /** Spares the reader of an outdated manifest the connection timeouts of stores that are down. */
  private static boolean isProbablyRetired(
      BlobRef blobRef, List<NodeStatus> stores, HedgedCall<Payload> call) {
    List<NodeInfo> upStores =
        stores.stream().filter(NodeStatus::isUp).map(NodeStatus::node).toList();
    return upStores.stream().allMatch(call::lacksCopy)
        && upStores.stream().anyMatch(store -> blobRef.storeIds().contains(store.nodeId()));
  }

  /** A blob counts as lost only if every store has answered. */
  private static ErrorCode classifyReadFailure(
      BlobRef blobRef, List<NodeInfo> stores, HedgedCall<Payload> call) {
    if (stores.stream().noneMatch(call::lacksCopy)) {
      return ErrorCode.UNAVAILABLE;
    }
    if (stores.stream().allMatch(call::lacksCopy)) {
      return call.getErrorCodes().contains(ErrorCode.CORRUPT_DATA)
          ? ErrorCode.CORRUPT_DATA
          : ErrorCode.BLOB_NOT_FOUND;
    }
    List<NodeInfo> holders =
        stores.stream().filter(store -> blobRef.storeIds().contains(store.nodeId())).toList();
    return holders.isEmpty() || holders.stream().anyMatch(call::lacksCopy)
        ? ErrorCode.BLOB_UNAVAILABLE
        : ErrorCode.UNAVAILABLE;
  }

  private static boolean ensurePendingRead(HedgedCall<Payload> call) {
    return !call.listHealthyPendingStores().isEmpty()
        || call.startAttempt(call::isResponsive)
        || call.startAttempt(_ -> true)
        || !call.listPendingStores().isEmpty();
  }

  private boolean verifyCopy(
      BlobRef blobRef, HedgedCall<Payload> call, HedgedCall.Reply<Payload> reply) {
    ContentHash actualHash = ContentHash.of(reply.value().getBytes());
    if (actualHash.equals(blobRef.contentHash())) {
      return true;
    }
    context.getTransport().send(reply.store().address(), new ScrubBlob(blobRef.blobId()));
    call.recordFailure(
        reply.store(),
        new FencelineException(
            ErrorCode.CORRUPT_DATA,
            "The copy has hash %s, expected %s".formatted(actualHash, blobRef.contentHash())));
    return false;
  }
}
