package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.rpc.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.rpc.cluster.NodeInfo;
import io.fenceline.rpc.cluster.Rendezvous;
import io.fenceline.rpc.transport.Payload;
import io.fenceline.rpc.transport.Transport;
import io.fenceline.worker.bars.GetBarBlocks.GroupDefinition;
import io.fenceline.worker.bars.GetBarBlocks.Reply;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches bar blocks from the workers that own them.
 *
 * <p>All requesters try the same owners in the same order, and wait for a busy one as long as it
 * makes progress. So overload can duplicate a group's work twice, but not once per requester.
 * Thread-safe.
 */
final class BlockOwners {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockOwners.class);
  private static final int MAX_OWNER_COUNT = 3;
  private static final int MAX_STALLED_POLL_COUNT = 5;

  private final NodeId localId;
  private final Transport transport;
  private final Supplier<List<NodeStatus>> workers;
  private final Set<NodeId> failedOwners = ConcurrentHashMap.newKeySet();
  private final LongAdder progressCount = new LongAdder();

  BlockOwners(NodeId localId, Transport transport, Supplier<List<NodeStatus>> workers) {
    this.localId = localId;
    this.transport = transport;
    this.workers = workers;
  }

  /** Returns empty if this worker should compute the blocks. */
  Optional<List<Payload>> fetchBlocks(
      long placementKey, List<ContentHash> blockIds, GroupDefinition definition) {
    for (NodeInfo owner : listRemoteOwners(placementKey)) {
      try {
        List<Payload> blocks = pollOwner(owner, blockIds, definition);
        failedOwners.remove(owner.nodeId());
        return Optional.of(blocks);
      } catch (FencelineException e) {
        if (e.getErrorCode().isMissingBlob()
            || e.getErrorCode().getCategory() == ErrorCode.Category.USER) {
          throw e;
        }
        if (failedOwners.add(owner.nodeId())) {
          LOGGER.info("Cannot fetch bar blocks from {}: {}", owner.nodeId(), e.getMessage());
        }
      }
    }
    return Optional.empty();
  }

  /** Returns a count that grows while the owners that this worker waits for make progress. */
  long getProgressCount() {
    return progressCount.sum();
  }

  /** A late ping alone excludes no owner, because under load every owner is sometimes late. */
  private List<NodeInfo> listRemoteOwners(long placementKey) {
    List<NodeInfo> candidates =
        workers.get().stream()
            .filter(worker -> worker.isUp() && !worker.isDraining())
            .map(NodeStatus::node)
            .filter(node ->
                !failedOwners.contains(node.nodeId()) || transport.isResponsive(node.address()))
            .toList();
    return Rendezvous.rankNodes(placementKey, candidates).stream()
        .limit(MAX_OWNER_COUNT)
        .takeWhile(node -> !node.nodeId().equals(localId))
        .toList();
  }

  /** The definition can hold a calendar and operator jars, so it is sent only after a miss. */
  private List<Payload> pollOwner(
      NodeInfo owner, List<ContentHash> blockIds, GroupDefinition definition) {
    Reply reply = transport.call(owner.address(), new GetBarBlocks(blockIds, null));
    for (int stalledPollCount = 0; reply.blocks().isEmpty(); ) {
      if (stalledPollCount == MAX_STALLED_POLL_COUNT) {
        throw new FencelineException(
            ErrorCode.TIMEOUT, "It made no progress in %d polls".formatted(stalledPollCount));
      }
      long oldProgressCount = reply.progressCount();
      reply = transport.call(owner.address(), new GetBarBlocks(blockIds, definition));
      boolean hasProgressed = reply.progressCount() != oldProgressCount;
      stalledPollCount = hasProgressed ? 0 : stalledPollCount + 1;
      progressCount.add(hasProgressed ? 1 : 0);
    }
    return reply.blocks();
  }
}
