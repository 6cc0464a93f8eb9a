package io.fenceline.store;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.rpc.blob.Receipt;
import io.fenceline.rpc.blob.StoreProtocol.StageBlob;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.cluster.NodeInfo;
import io.fenceline.rpc.transport.Ack;
import io.fenceline.store.disk.BlobDisk;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Signs a receipt once a blob is durable, hashed and confirmed by its group. The three steps run
 * concurrently. A rejected blob is left to the collector, because a late duplicate of a request can
 * arrive after its commit. Thread-safe.
 */
final class StagingService {
  private final NodeContext context;
  private final SpaceGuard space;
  private final Map<GroupId, TokenChecker> tokenCheckers;
  private final Executor diskExecutor;

  StagingService(
      NodeContext context,
      SpaceGuard space,
      Map<GroupId, TokenChecker> tokenCheckers,
      Executor diskExecutor) {
    this.context = context;
    this.space = space;
    this.tokenCheckers = tokenCheckers;
    this.diskExecutor = diskExecutor;
  }

  CompletableFuture<Receipt> stageBlob(StageBlob request) {
    BlobId blobId = request.blobId();
    TokenChecker tokenChecker = tokenCheckers.get(blobId.groupId());
    if (tokenChecker == null) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "Blob %s names an unknown group".formatted(blobId));
    }
    if (context.isDraining()) {
      throw new FencelineException(ErrorCode.UNAVAILABLE, "The store is draining");
    }
    byte[] content = request.content().getBytes();
    int byteCount = content.length;
    // First, so that a full store reports that, and not the lease that expired during the retries.
    CompletableFuture<Ack> write =
        space.addBlob(blobId, content, BlobDisk.WriteKind.STAGING, request.priority());
    CompletableFuture<Long> epoch = tokenChecker.confirmToken(blobId);
    CompletableFuture<ContentHash> hash =
        CompletableFuture.supplyAsync(
            () -> ContentHash.of(content), request.isBulk() ? diskExecutor : Runnable::run);
    NodeInfo store = context.getNodeInfo();
    return CompletableFuture.allOf(epoch, write, hash)
        .thenApply(_ ->
            Receipt.sign(
                context.getCredentials().secret(),
                store.nodeId(),
                store.failureDomain(),
                epoch.join(),
                blobId,
                hash.join(),
                byteCount));
  }
}
