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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
    List<NodeInfo> owners = listOwners(placementKey);
    int ownerCount = owners.size();
    // A restarted owner has lost its blocks, but its substitute or another reader still has them.
    for (NodeInfo owner : List.copyOf(owners)) {
      if (!owner.nodeId().equals(localId)) {
        var request = new GetBarBlocks(blockIds, null, ownerCount - owners.size());
        Optional<List<Payload>> blocks =
            callOwner(owner, () -> transport.call(owner.address(), request).blocks());
        if (blocks.isEmpty()) {
          owners.remove(owner);
        } else if (!blocks.get().isEmpty()) {
          return blocks;
        }
      }
    }
    for (; !owners.isEmpty() && !owners.getFirst().nodeId().equals(localId); owners.removeFirst()) {
      var request = new GetBarBlocks(blockIds, definition, ownerCount - owners.size());
      Optional<List<Payload>> blocks =
          callOwner(owners.getFirst(), () -> pollOwner(owners.getFirst(), request));
      if (blocks.isPresent()) {
        return blocks;
      }
    }
    return Optional.empty();
  }

  /** Returns a count that grows while the owners that this worker waits for make progress. */
  long getProgressCount() {
    return progressCount.sum();
  }

  /** A late ping alone excludes no owner, because under load every owner is sometimes late. */
  private List<NodeInfo> listOwners(long placementKey) {
    List<NodeInfo> candidates =
        workers.get().stream()
            .filter(worker -> worker.isUp() && !worker.isDraining())
            .map(NodeStatus::node)
            .filter(node ->
                !failedOwners.contains(node.nodeId()) || transport.isResponsive(node.address()))
            .toList();
    return Rendezvous.rankNodes(placementKey, candidates).stream()
        .limit(MAX_OWNER_COUNT)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns empty if {@code owner} failed in a way that another one may not. */
  private Optional<List<Payload>> callOwner(NodeInfo owner, Supplier<List<Payload>> call) {
    try {
      List<Payload> blocks = call.get();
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
      return Optional.empty();
    }
  }

  private List<Payload> pollOwner(NodeInfo owner, GetBarBlocks request) {
    long oldProgressCount = -1;
    for (int stalledPollCount = 0; stalledPollCount < MAX_STALLED_POLL_COUNT; ) {
      Reply reply = transport.call(owner.address(), request);
      if (!reply.blocks().isEmpty()) {
        return reply.blocks();
      }
      boolean hasProgressed = reply.progressCount() != oldProgressCount;
      oldProgressCount = reply.progressCount();
      stalledPollCount = hasProgressed ? 0 : stalledPollCount + 1;
      progressCount.add(hasProgressed ? 1 : 0);
    }
    throw new FencelineException(
        ErrorCode.TIMEOUT, "It made no progress in %d polls".formatted(MAX_STALLED_POLL_COUNT));
  }
}
