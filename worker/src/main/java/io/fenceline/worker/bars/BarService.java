package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.cluster.NodeInfo;
import io.fenceline.rpc.cluster.NodeRole;
import io.fenceline.rpc.cluster.Rendezvous;
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.transport.Ack;
import io.fenceline.rpc.transport.Payload;
import io.fenceline.rpc.worker.WorkerProtocol.DropBarCache;
import io.fenceline.worker.bars.BarCache.Origin;
import io.fenceline.worker.bars.GetBarBlocks.GroupDefinition;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.input.SegmentCache;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stage 1 as a cache that is distributed over the workers.
 *
 * <p>Rendezvous hashing gives each time range of a dataset an owner, which holds its segments and
 * computes its blocks for everyone. Ownership is only a preference: if the owner fails or is slow,
 * the requester computes the blocks itself. Thread-safe.
 */
public final class BarService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BarService.class);

  /** Scanning fewer rows costs less than two round trips. */
  private static final long MIN_SHARED_ROW_COUNT = 50_000;

  private final NodeContext context;
  private final PlanCache plans;
  private final SegmentCache segments;
  private final BarCache cache;
  private final ExecutorService scanThreads;
  private final Semaphore scanPermits;
  private final LongAdder computedBlockCount;
  private final LongAdder fetchedBlockCount;

  public BarService(
      NodeContext context, PlanCache plans, SegmentCache segments, long maxByteCount) {
    this.context = context;
    this.plans = plans;
    this.segments = segments;
    cache = new BarCache(maxByteCount);
    int threadCount = Runtime.getRuntime().availableProcessors();
    scanThreads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name("scan-", 0).factory());
    scanPermits = new Semaphore(2 * threadCount, true);
    computedBlockCount = context.getMetrics().getCounter("computed_bar_block_count");
    fetchedBlockCount = context.getMetrics().getCounter("fetched_bar_block_count");
    context.getMetrics().registerGauge("bar_cache_bytes", cache::getByteCount);
    context.getRouter().register(GetBarBlocks.class, this::serveBlocks);
    context.getRouter().register(DropBarCache.class, _ -> dropCache());
  }

  /** Returns a future for each of the group's blocks. Never blocks. */
  List<CompletableFuture<BarBlock>> getBlocks(FlowDescriptor flow, BarBlockGroup group) {
    long rowCount =
        listSegments(group).stream().mapToLong(segment -> segment.statistics().rowCount()).sum();
    return rowCount < MIN_SHARED_ROW_COUNT
        ? getLocalBlocks(group)
        : cache.getBlocks(group, Origin.FETCH, missing -> fetchOrComputeBlocks(flow, missing));
  }

  /** Returns a count that grows while this worker's stage 1 advances for any task. */
  long getFinishedBlockCount() {
    return computedBlockCount.sum() + fetchedBlockCount.sum();
  }

  @Override
  public void close() {
    scanThreads.shutdownNow();
  }

  private List<CompletableFuture<BarBlock>> getLocalBlocks(BarBlockGroup group) {
    return cache.getBlocks(group, Origin.COMPUTATION, this::computeBlocks);
  }

  private List<BarBlock> awaitLocalBlocks(BarBlockGroup group) {
    return getLocalBlocks(group).stream().map(Futures::await).toList();
  }

  /** The permits let downloads run ahead of the scans, but not far. */
  private List<BarBlock> computeBlocks(BarBlockGroup group) {
    scanPermits.acquireUninterruptibly();
    try {
      SegmentLoader loader = segments.loadAll(listSegments(group));
      List<BarBlock> blocks =
          Futures.await(scanThreads.submit(() -> BarBlockComputer.computeBlocks(group, loader)));
      computedBlockCount.add(blocks.size());
      return blocks;
    } finally {
      scanPermits.release();
    }
  }

  private List<BarBlock> fetchOrComputeBlocks(FlowDescriptor flow, BarBlockGroup group) {
    try {
      Optional<NodeInfo> owner = findRemoteOwner(group);
      if (owner.isPresent()) {
        List<Payload> payloads = requestBlocks(owner.get(), flow, group);
        fetchedBlockCount.add(payloads.size());
        return payloads.stream().map(payload -> BarBlock.fromBytes(payload.getBytes())).toList();
      }
    } catch (FencelineException e) {
      LOGGER.debug("Computing bar blocks locally, because their owner failed: {}", e.getMessage());
    }
    return awaitLocalBlocks(group);
  }

  private Optional<NodeInfo> findRemoteOwner(BarBlockGroup group) {
    List<NodeInfo> workers =
        context.getNodeDirectory().getNodes(NodeRole.WORKER).stream()
            .filter(worker -> worker.isUp() && !worker.isDraining())
            .map(NodeStatus::node)
            .toList();
    return Rendezvous.rankNodes(group.getPlacementKey(), workers).stream()
        .filter(worker -> context.getTransport().isResponsive(worker.address()))
        .findFirst()
        .filter(worker -> !worker.nodeId().equals(context.getNodeId()));
  }

  /** The definition can hold a calendar and operator jars, so it is sent only after a miss. */
  private List<Payload> requestBlocks(NodeInfo owner, FlowDescriptor flow, BarBlockGroup group) {
    List<ContentHash> blockIds = listBlockIds(group);
    try {
      return context.getTransport().call(owner.address(), new GetBarBlocks(blockIds, null));
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
    List<Node.Aggregate> aggregates = plans.getPlan(flow).getAggregates();
    List<Integer> indexes = group.aggregates().stream().map(aggregates::indexOf).toList();
    var definition = new GroupDefinition(flow, indexes, group.extent());
    return context.getTransport().call(owner.address(), new GetBarBlocks(blockIds, definition));
  }

  private List<Payload> serveBlocks(GetBarBlocks request) {
    return cache
        .findBlocks(request.blockIds())
        .orElseGet(() -> awaitLocalBlocks(rebuildGroup(request)))
        .stream()
        .map(block -> Payload.of(block.toBytes()))
        .toList();
  }

  private BarBlockGroup rebuildGroup(GetBarBlocks request) {
    GroupDefinition definition = request.definition();
    if (definition == null) {
      throw new FencelineException(ErrorCode.NOT_FOUND, "The bar blocks are not cached");
    }
    Plan plan = plans.getPlan(definition.flow());
    List<Node.Aggregate> aggregates =
        definition.aggregateIndexes().stream().map(plan.getAggregates()::get).toList();
    var group = new BarBlockGroup(aggregates, plan.getSchedule(), definition.extent());
    if (!listBlockIds(group).equals(request.blockIds())) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT, "This release defines other ids for the bar blocks");
    }
    return group;
  }

  private Ack dropCache() {
    cache.clear();
    return Ack.INSTANCE;
  }

  private static List<ContentHash> listBlockIds(BarBlockGroup group) {
    return group.aggregates().stream().map(group::getBlockId).toList();
  }

  private static List<SegmentRef> listSegments(BarBlockGroup group) {
    return group.extent().segments().values().stream().flatMap(List::stream).toList();
  }
}
