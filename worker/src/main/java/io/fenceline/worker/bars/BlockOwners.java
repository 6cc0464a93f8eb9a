package io.fenceline.worker.bars;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.Rendezvous;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.NodeId;
import io.fenceline.engine.bars.block.KeyBucket;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Transport;
import io.fenceline.worker.bars.GetBlocks.Definition;
import io.fenceline.worker.bars.GetBlocks.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches blocks from the workers that own them.
 *
 * <p>All requesters try the same owners in the same order, and wait for a busy one as long as it
 * makes progress. So overload can duplicate a group's work twice, but not once per requester.
 * Thread-safe.
 */
final class BlockOwners {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlockOwners.class);
  private static final int MAX_OWNER_COUNT = 3;
  private static final int MAX_STALLED_POLL_COUNT = 5;

  /** A worker that joins older ones owns nothing at first, while it compiles its code. */
  private static final long WARM_UP_SECONDS = 30;

  private final NodeInfo local;
  private final Transport transport;
  private final Supplier<List<NodeStatus>> workers;
  private final Predicate<NodeInfo> isOnHost;
  private final Set<NodeId> failedOwners = ConcurrentHashMap.newKeySet();
  private final Set<NodeId> contactedOwners = ConcurrentHashMap.newKeySet();
  private final OwnerChangeBudget changeBudget = new OwnerChangeBudget(System::nanoTime);
  private final LongAdder progressCount = new LongAdder();

  /** {@code isOnHost} tells whether a worker shares this one's host cache. */
  BlockOwners(
      NodeInfo local,
      Transport transport,
      Supplier<List<NodeStatus>> workers,
      Predicate<NodeInfo> isOnHost) {
    this.isOnHost = isOnHost;
    this.local = local;
    this.transport = transport;
    this.workers = workers;
  }

  /**
   * Returns empty if this worker should compute the blocks, and no payloads if their owner has left
   * them in the host cache.
   */
  Optional<List<Payload>> fetchBlocks(
      long placementKey,
      boolean isHostLocal,
      List<ContentHash> blockIds,
      KeyBucket bucket,
      Definition definition) {
    List<NodeInfo> owners = listOwners(placementKey, isHostLocal);
    return findCachedBlocks(owners, blockIds, bucket, definition.isBackground())
        .or(() -> requestComputation(owners, blockIds, bucket, definition));
  }

  /**
   * The owner on a restarted host has lost its blocks, but its substitute or another reader still
   * has them.
   */
  private Optional<List<Payload>> findCachedBlocks(
      List<NodeInfo> owners, List<ContentHash> blockIds, KeyBucket bucket, boolean isBackground) {
    int failedOwnerCount = changeBudget.isSpent() ? 1 : 0;
    for (NodeInfo owner : owners) {
      if (!isLocal(owner) && !isSuspected(owner) && !isOnHost.test(owner)) {
        var request =
            new GetBlocks(
                blockIds,
                bucket,
                null,
                failedOwnerCount,
                !contactedOwners.contains(owner.nodeId()),
                isBackground,
                false);
        Optional<List<Payload>> blocks =
            callOwner(owner, () -> transport.call(owner.address(), request).getVerifiedBlocks());
        if (blocks.isEmpty()) {
          failedOwnerCount++;
        } else if (!blocks.get().isEmpty()) {
          return blocks;
        }
      }
    }
    return Optional.empty();
  }

  /** Suspected owners go last but are still asked, because a slow requester suspects them all. */
  private Optional<List<Payload>> requestComputation(
      List<NodeInfo> owners, List<ContentHash> blockIds, KeyBucket bucket, Definition definition) {
    List<NodeInfo> suspected = owners.stream().filter(this::isSuspected).toList();
    List<NodeInfo> ordered = new ArrayList<>(owners);
    ordered.removeAll(suspected);
    ordered.addAll(suspected);
    for (int index = 0; index < ordered.size() && !isLocal(ordered.get(index)); index++) {
      NodeInfo owner = ordered.get(index);
      var request =
          new GetBlocks(
              blockIds,
              bucket,
              definition,
              index + suspected.size() + (changeBudget.isSpent() ? 1 : 0),
              !contactedOwners.contains(owner.nodeId()),
              definition.isBackground(),
              isOnHost.test(owner));
      Optional<List<Payload>> blocks = callOwner(owner, () -> pollOwner(owner, request));
      if (blocks.isPresent()) {
        return blocks;
      }
    }
    return Optional.empty();
  }

  boolean isOwnedOnHost(long placementKey) {
    return listOwners(placementKey, false).stream()
        .limit(1)
        .allMatch(owner -> isLocal(owner) || isOnHost.test(owner));
  }

  long countHosts() {
    return workers.get().stream().map(worker -> worker.node().address().host()).distinct().count();
  }

  int countWorkers() {
    return (int) workers.get().stream().filter(NodeStatus::isUp).count();
  }

  /** Returns a count that grows while the owners that this worker waits for make progress. */
  long getProgressCount() {
    return progressCount.sum();
  }

  /** Tells whether every worker would fail in the same way. */
  static boolean isDeterministic(FencelineException failure) {
    return failure.getErrorCode().getCategory() == ErrorCode.Category.USER;
  }

  private List<NodeInfo> listOwners(long placementKey, boolean isHostLocal) {
    List<NodeStatus> active =
        workers.get().stream()
            .filter(worker -> worker.isInService() && !worker.isSpare())
            .filter(worker ->
                !isHostLocal || worker.node().address().host().equals(local.address().host()))
            .toList();
    List<NodeStatus> fast = active.stream().filter(worker -> !isHostSlow(worker)).toList();
    List<NodeStatus> available = 2 * fast.size() > active.size() ? fast : active;
    boolean hasWarmWorker =
        available.stream().anyMatch(worker -> getUptimeSeconds(worker) >= 2 * WARM_UP_SECONDS);
    List<NodeStatus> candidates =
        available.stream()
            .filter(worker -> !hasWarmWorker || getUptimeSeconds(worker) >= WARM_UP_SECONDS)
            .toList();
    List<NodeInfo> ranked = Rendezvous.rankWorkers(placementKey, candidates);
    List<NodeInfo> owners = new ArrayList<>(ranked.stream().limit(MAX_OWNER_COUNT).toList());
    // The last owner is on another host, in case the first host fails as a whole.
    ranked.stream()
        .dropWhile(worker -> worker.address().host().equals(owners.getFirst().address().host()))
        .findFirst()
        .filter(worker -> !owners.contains(worker))
        .ifPresent(worker -> owners.set(owners.size() - 1, worker));
    return owners;
  }

  /**
   * A worker has no metrics from an election until its next heartbeat, and then keeps its blocks.
   */
  private static long getUptimeSeconds(NodeStatus worker) {
    return worker.metrics().getOrDefault(NodeContext.UPTIME_METRIC, WARM_UP_SECONDS);
  }

  private static boolean isHostSlow(NodeStatus worker) {
    return worker.metrics().getOrDefault(NodeContext.SLOW_HOST_METRIC, 0L) == 1;
  }

  /** A late ping alone is not suspicious, because under load every owner is sometimes late. */
  private boolean isSuspected(NodeInfo owner) {
    return failedOwners.contains(owner.nodeId()) && !transport.isResponsive(owner.address());
  }

  private boolean isLocal(NodeInfo owner) {
    return owner.nodeId().equals(local.nodeId());
  }

  /** Returns empty if {@code owner} failed in a way that another one may not. */
  private Optional<List<Payload>> callOwner(NodeInfo owner, Supplier<List<Payload>> call) {
    try {
      List<Payload> blocks = call.get();
      failedOwners.remove(owner.nodeId());
      return Optional.of(blocks);
    } catch (FencelineException e) {
      if (e.getErrorCode().isMissingBlob() || isDeterministic(e)) {
        throw e;
      }
      if (failedOwners.add(owner.nodeId())) {
        changeBudget.recordChange();
        LOGGER.info("Cannot fetch blocks from {}: {}", owner.nodeId(), e.getMessage());
      }
      return Optional.empty();
    } finally {
      contactedOwners.add(owner.nodeId());
    }
  }

  private List<Payload> pollOwner(NodeInfo owner, GetBlocks request) {
    long oldProgressCount = -1;
    for (int stalledPollCount = 0; stalledPollCount < MAX_STALLED_POLL_COUNT; ) {
      BlockCache.checkNotAbandoned();
      Reply reply = transport.call(owner.address(), request);
      if (reply.isShared() || !reply.blocks().isEmpty()) {
        return reply.getVerifiedBlocks();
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
