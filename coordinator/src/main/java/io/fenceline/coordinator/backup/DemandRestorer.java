package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.FencingProtocol;
import io.fenceline.protocol.blob.StoreProtocol.PollMissingBlobs;
import io.fenceline.protocol.cluster.NodeInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the blobs that the stores' readers wait for, ahead of the others, until it is closed.
 */
final class DemandRestorer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DemandRestorer.class);
  private static final int POLLER_COUNT_PER_STORE = 8;
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);

  private final NodeContext context;
  private final BlobRestorer restorer;
  private final ExecutorService pollers = Executors.newVirtualThreadPerTaskExecutor();

  /** Returns once each of {@code stores} holds its reads of missing blobs. */
  DemandRestorer(NodeContext context, PackIndex index, List<NodeInfo> stores) {
    this.context = context;
    restorer = new BlobRestorer(context, index);
    stores.forEach(store ->
        context.getTransport().call(store.address(), new PollMissingBlobs(List.of(), false)));
    for (NodeInfo store : stores) {
      IntStream.range(0, POLLER_COUNT_PER_STORE)
          .forEach(_ -> pollers.execute(() -> serveStore(store)));
    }
  }

  @Override
  public void close() {
    pollers.shutdownNow();
    pollers.close();
  }

  private void serveStore(NodeInfo store) {
    List<BlobId> handledBlobIds = List.of();
    while (!pollers.isShutdown()) {
      try {
        var poll = new PollMissingBlobs(handledBlobIds, true);
        handledBlobIds = List.of();
        List<BlobId> blobIds = context.getTransport().call(store.address(), poll);
        restorer.restoreBlobs(findCommittedBlobs(blobIds, store));
        handledBlobIds = blobIds;
      } catch (FencelineException e) {
        if (!pollers.isShutdown()) {
          LOGGER.debug("Cannot serve the reads of {}: {}", store.nodeId(), e.getMessage());
          LockSupport.parkNanos(RETRY_BACKOFF.toNanos());
        }
      }
    }
  }

  private Map<BlobRef, List<NodeInfo>> findCommittedBlobs(List<BlobId> blobIds, NodeInfo store) {
    Map<BlobRef, List<NodeInfo>> storesByBlob = new HashMap<>();
    blobIds.stream()
        .collect(Collectors.groupingBy(BlobId::groupId))
        .forEach((groupId, groupBlobIds) ->
            BlobRestorer.selectStoredBlobs(
                    context,
                    context
                        .getGroupClient()
                        .call(new FencingProtocol.FindCommittedBlobs(groupId, groupBlobIds)))
                .forEach(blob -> storesByBlob.put(blob, List.of(store))));
    return storesByBlob;
  }
}
