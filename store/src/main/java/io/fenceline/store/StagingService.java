package io.fenceline.store;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.ContentDigest;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.blob.StoreProtocol.StageBlobs;
import io.fenceline.protocol.blob.StoreProtocol.StagingReply;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.transport.Payload;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Signs receipts once blobs are durable, hashed and confirmed by their group. The three steps run
 * concurrently. A rejected blob is left to the collector, because a late duplicate of a request can
 * arrive after its commit. Thread-safe.
 */
final class StagingService {
  private final NodeContext context;
  private final BlobDisk disk;
  private final SpaceGuard space;
  private final Map<GroupId, TokenChecker> tokenCheckers;
  private final Executor diskExecutor;

  StagingService(
      NodeContext context,
      BlobDisk disk,
      SpaceGuard space,
      Map<GroupId, TokenChecker> tokenCheckers,
      Executor diskExecutor) {
    this.context = context;
    this.disk = disk;
    this.space = space;
    this.tokenCheckers = tokenCheckers;
    this.diskExecutor = diskExecutor;
  }

  CompletableFuture<StagingReply> stageBlobs(StageBlobs request) {
    long startNanos = System.nanoTime();
    List<BlobId> blobIds = request.blobIds();
    BlobId blobId = blobIds.getFirst();
    TokenChecker tokenChecker = tokenCheckers.get(blobId.groupId());
    if (tokenChecker == null) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "Blob %s names an unknown group".formatted(blobId));
    }
    if (context.isDraining()) {
      throw new FencelineException(ErrorCode.UNAVAILABLE, "The store is draining");
    }
    List<Payload> contents = request.contents();
    // First, so that a full store reports that, and not the lease that expired during the retries.
    var writes = new CompletableFuture<?>[blobIds.size()];
    Arrays.setAll(
        writes,
        index ->
            space.addBlob(
                blobIds.get(index), contents.get(index), request.urgency(), request.priority()));
    CompletableFuture<Long> diskNanos =
        CompletableFuture.allOf(writes)
            .thenRun(() -> cacheBlobs(request))
            .thenApply(_ -> System.nanoTime() - startNanos);
    CompletableFuture<Long> epoch = tokenChecker.confirmTokens(blobIds);
    CompletableFuture<List<ContentDigest>> digests =
        CompletableFuture.supplyAsync(
            () -> contents.stream().map(ContentDigest::of).toList(),
            request.isBulk() ? diskExecutor : Runnable::run);
    return CompletableFuture.allOf(epoch, diskNanos, digests)
        .thenApply(_ ->
            new StagingReply(
                request.describeBlobs(digests.join()).stream()
                    .map(blob -> signReceipt(blob, epoch.join()))
                    .toList(),
                digests.join(),
                diskNanos.join()));
  }

  private void cacheBlobs(StageBlobs request) {
    if (context.getNodeId().equals(request.cachingStoreId())
        && request.urgency() != Urgency.BACKGROUND) {
      for (int index = 0; index < request.blobIds().size(); index++) {
        disk.cacheBlob(request.blobIds().get(index), request.contents().get(index));
      }
    }
  }

  private Receipt signReceipt(StagedBlob blob, long epoch) {
    NodeInfo store = context.getNodeInfo();
    return Receipt.sign(
        context.getCredentials().secret(),
        store.nodeId(),
        store.failureDomain(),
        epoch,
        blob.blobId(),
        blob.contentHash(),
        blob.byteCount());
  }
}
