package io.fenceline.worker.bars;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.cluster.NodeRole;
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.transport.Ack;
import io.fenceline.rpc.transport.Payload;
import io.fenceline.rpc.worker.WorkerProtocol.DropBarCache;
import io.fenceline.worker.bars.BarCache.Origin;
import io.fenceline.worker.bars.GetBarBlocks.GroupDefinition;
import io.fenceline.worker.bars.GetBarBlocks.Reply;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.input.SegmentCache;
import io.fenceline.worker.task.BatchThreads;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Stage 1 as a cache that is distributed over the workers.
 *
 * <p>Rendezvous hashing gives each time range of a dataset an owner, which holds its segments and
 * computes its blocks for everyone. Ownership is only a preference: if the owners fail, the
 * requester computes the blocks itself. Thread-safe.
 */
public final class BarService implements AutoCloseable {
  /** Scanning fewer rows costs less than two round trips. */
  private static final long MIN_SHARED_ROW_COUNT = 50_000;

  /** A scan holds its blocks twice while it builds them. */
  private static final long HEAP_BYTES_PER_SCAN_THREAD = 112 << 20;

  private final PlanCache plans;
  private final SegmentCache segments;
  private final BarCache cache;
  private final BlockOwners owners;
  private final ScanPool batchScans;
  private final ScanPool urgentScans;

  private final LongAdder fetchedBlockCount;

  public BarService(
      NodeContext context, PlanCache plans, SegmentCache segments, long maxByteCount) {
    this.plans = plans;
    this.segments = segments;
    cache = new BarCache(maxByteCount);
    owners =
        new BlockOwners(
            context.getNodeId(),
            context.getTransport(),
            () -> context.getNodeDirectory().getNodes(NodeRole.WORKER));
    Runtime runtime = Runtime.getRuntime();
    int threadCount =
        Math.clamp(
            runtime.maxMemory() / HEAP_BYTES_PER_SCAN_THREAD, 1, runtime.availableProcessors());

    LongAdder computedBlockCount = context.getMetrics().getCounter("computed_bar_block_count");
    batchScans =
        new ScanPool(
            segments, threadCount, BatchThreads.createFactory("scan-"), computedBlockCount);
    urgentScans =
        new ScanPool(
            segments,
            Math.ceilDiv(threadCount, 2),
            Thread.ofPlatform().daemon().name("urgent-scan-", 0).factory(),
            computedBlockCount);
    fetchedBlockCount = context.getMetrics().getCounter("fetched_bar_block_count");
    context.getMetrics().registerGauge("bar_cache_bytes", cache::getByteCount);
    context.getRouter().register(GetBarBlocks.class, this::serveBlocks);
    context.getRouter().register(DropBarCache.class, _ -> dropCache());
  }

  /**
   * Returns a future for each of the group's blocks. Urgent ones wait behind no batch scans. Never
   * blocks.
   */
  List<CompletableFuture<BarBlock>> getBlocks(
      FlowDescriptor flow, BarBlockGroup group, boolean isUrgent) {
    long rowCount =
        ScanPool.listSegments(group).stream()
            .mapToLong(segment -> segment.statistics().rowCount())
            .sum();
    return rowCount < MIN_SHARED_ROW_COUNT
        ? getLocalBlocks(flow, group, isUrgent)
        : cache.getBlocks(
            group,
            isUrgent ? Origin.URGENT_FETCH : Origin.FETCH,
            missing -> fetchOrComputeBlocks(flow, missing, isUrgent));
  }

  /** Like {@link #getBlocks}, but computes here. */
  List<CompletableFuture<BarBlock>> getLocalBlocks(
      FlowDescriptor flow, BarBlockGroup group, boolean isUrgent) {
    ScanPool scans = isUrgent ? urgentScans : batchScans;
    return cache.getBlocks(
        group,
        isUrgent ? Origin.URGENT_COMPUTATION : Origin.COMPUTATION,
        missing -> scans.computeBlocks(flow.flowId(), missing));
  }

  /** Returns a count that grows while this worker's stage 1 advances for any task. */
  long getProgressCount() {
    return getLocalProgressCount() + fetchedBlockCount.sum() + owners.getProgressCount();
  }

  @Override
  public void close() {
    batchScans.close();
    urgentScans.close();
  }

  private long getLocalProgressCount() {
    return batchScans.getCpuMillis() + urgentScans.getCpuMillis() + segments.getDownloadCount();
  }

  private List<BarBlock> fetchOrComputeBlocks(
      FlowDescriptor flow, BarBlockGroup group, boolean isUrgent) {
    List<Node.Aggregate> aggregates = plans.getPlan(flow).getAggregates();
    List<Integer> indexes = group.aggregates().stream().map(aggregates::indexOf).toList();
    Optional<List<Payload>> payloads =
        owners.fetchBlocks(
            group.getPlacementKey(),
            listBlockIds(group),
            new GroupDefinition(flow, indexes, group.extent(), isUrgent));
    if (payloads.isEmpty()) {
      return getLocalBlocks(flow, group, isUrgent).stream().map(Futures::await).toList();
    }
    fetchedBlockCount.add(payloads.get().size());
    return payloads.get().stream().map(payload -> BarBlock.fromBytes(payload.getBytes())).toList();
  }

  private Reply serveBlocks(GetBarBlocks request) {
    List<BarBlock> blocks =
        cache.findBlocks(request.blockIds()).orElseGet(() -> pollLocalBlocks(request));
    return new Reply(
        blocks.stream().map(block -> Payload.of(block.toBytes())).toList(),
        blocks.isEmpty() && request.definition() != null ? getLocalProgressCount() : 0);
  }

  /** Returns no blocks if they are not ready in time. Their computation continues. */
  private List<BarBlock> pollLocalBlocks(GetBarBlocks request) {
    GroupDefinition definition = request.definition();
    if (definition == null) {
      return List.of();
    }
    List<CompletableFuture<BarBlock>> blocks =
        getLocalBlocks(
            definition.flow(), rebuildGroup(definition, request.blockIds()), definition.isUrgent());
    return Futures.await(
        CompletableFuture.allOf(blocks.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> blocks.stream().map(CompletableFuture::resultNow).toList())
            .completeOnTimeout(
                List.of(), GetBarBlocks.POLL_WAIT.toMillis(), TimeUnit.MILLISECONDS));
  }

  private BarBlockGroup rebuildGroup(GroupDefinition definition, List<ContentHash> blockIds) {
    Plan plan = plans.getPlan(definition.flow());
    List<Node.Aggregate> aggregates =
        definition.aggregateIndexes().stream().map(plan.getAggregates()::get).toList();
    var group = new BarBlockGroup(aggregates, plan.getSchedule(), definition.extent());
    if (!listBlockIds(group).equals(blockIds)) {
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
}
