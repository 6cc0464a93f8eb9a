package io.fenceline.worker.bars;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.trace.PluginWaits;
import io.fenceline.core.trace.Trace;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BarBlockPlanner;
import io.fenceline.engine.columns.StagedFragments;
import io.fenceline.flow.fragment.Column;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.worker.WorkerProtocol.DropBarCache;
import io.fenceline.transport.Ack;
import io.fenceline.worker.WorkerOptions;
import io.fenceline.worker.bars.BlockMemory.Entry;
import io.fenceline.worker.bars.BlockMemory.Pins;
import io.fenceline.worker.bars.GetBlocks.Reply;
import io.fenceline.worker.input.InputServices;
import io.fenceline.worker.input.PlanCache;
import io.fenceline.worker.input.SegmentCache;
import io.fenceline.worker.memory.HostCache;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.memory.WorkerMemory;
import io.fenceline.worker.task.CoreJobs;
import io.fenceline.worker.task.CorePool;
import io.fenceline.worker.task.HostCores;
import io.fenceline.worker.task.PollScheduler;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Bar blocks and columns as a cache that is distributed over the workers.
 *
 * <p>Rendezvous hashing gives each block an owner, which computes it for everyone. Ownership is
 * only a preference: if the owners fail, the requester computes the block itself. Thread-safe.
 */
public final class BlockService implements AutoCloseable {
  /** A scan holds its blocks twice while it builds them. */
  private static final long BYTES_PER_SCAN_THREAD = 67 << 20;

  /** The blocks of this many runs without buckets fit a host's memory. */
  private static final int UNSPLIT_RUN_COUNT = 3;

  // Bars above this size are copied to at most this many hosts.
  private static final long MAX_COPIED_BYTE_COUNT = 64 << 20;
  private static final int MAX_COPY_COUNT = 2;

  private final PlanCache plans;
  private final HostCache hostCache;
  private final FragmentCache fragments;
  private final SegmentCache segments;
  private final MemoryPool memoryPool;
  private final long blockByteLimit;
  private final PollScheduler corePolls = new PollScheduler();
  private final CorePool cores;
  private final BlockCache cache;
  private final BlockOwners owners;
  private final BlockLocator locator;
  private final Map<BlockPriority, ScanPool> scanPools = new EnumMap<>(BlockPriority.class);
  private final ColumnPool columns;
  private final LongAdder fetchedBlockCount;
  private final LongAdder sliceCount;
  private final LongAdder splitCount;

  public BlockService(
      NodeContext context,
      PlanCache plans,
      InputServices inputs,
      WorkerMemory memory,
      WorkerOptions options) {
    int slotCount = options.slotCount();
    this.plans = plans;
    hostCache = memory.getHostCache();
    segments = inputs.segments();
    fragments = new FragmentCache(plans);
    memoryPool = memory.getPool();
    cores =
        new CorePool(
            slotCount,
            HostCores.open(options.host().coreCount(), slotCount),
            System::nanoTime,
            Trace::readTimes,
            corePolls,
            () -> memory.getPool().getByteCount(MemoryPool.Use.LIVE) > 0);

    blockByteLimit = memory.getBlockByteLimit();
    cache = new BlockCache(memory.getHostCache(), options.hostWorkerCount(), blockByteLimit);
    owners =
        new BlockOwners(
            context.getNodeInfo(),
            context.getTransport(),
            () -> context.getNodeDirectory().getNodes(NodeRole.WORKER),
            worker -> memory.getHostCache().isSharedWith(worker.incarnation()));
    Runtime runtime = Runtime.getRuntime();
    int threadCount =
        Math.clamp(
            MemoryUse.COMPUTATIONS.getLimit() / BYTES_PER_SCAN_THREAD,
            1,
            runtime.availableProcessors());
    LongAdder computedBlockCount = context.getMetrics().getCounter("computed_bar_block_count");
    for (BlockPriority priority : EnumSet.complementOf(EnumSet.of(BlockPriority.LOCAL))) {
      scanPools.put(
          priority,
          new ScanPool(
              segments,
              memoryPool,
              priority.selectMemoryUse(MemoryPool.Use.SCAN),
              () -> cores.openPermit(priority::getCoreUse, Futures::await),
              priority == BlockPriority.BATCH
                  ? threadCount
                  : Math.min(threadCount, Math.max(slotCount, Math.ceilDiv(threadCount, 2))),
              priority.createThreadFactory("scan"),
              computedBlockCount,
              priority.getHistogram(context.getMetrics(), "bar")));
    }
    fetchedBlockCount = context.getMetrics().getCounter("fetched_bar_block_count");
    sliceCount = context.getMetrics().getCounter("evaluated_slice_count");
    splitCount = context.getMetrics().getCounter("split_slice_count");
    locator = new BlockLocator(cache, owners, fetchedBlockCount);
    columns = new ColumnPool(this, inputs.manifests(), slotCount, context.getMetrics());
    context.getMetrics().registerGauge("bar_cache_bytes", cache.getMemory()::getPrivateByteCount);
    context.getMetrics().registerGauge("pinned_block_bytes", cache.getMemory()::getPinnedByteCount);
    context.getRouter().register(GetBlocks.class, this::serveBlocks);
    context.getRouter().register(DropBarCache.class, _ -> dropCache());
  }

  /**
   * Returns a future for each of the group's blocks, whose aggregates {@code flow} has. Never
   * blocks. {@code readsWholeBlocks} is what {@link #canReadWholeBlocks} returned.
   */
  List<CompletableFuture<Entry>> getBarBlocks(
      FlowDescriptor flow,
      BarBlockGroup group,
      boolean readsWholeBlocks,
      BlockPriority priority,
      Pins pins) {
    var job = new BarJob(flow, group, scanPools);
    return readsWholeBlocks
        ? locator.getBucketBlocks(job, priority, pins)
        : locator.getBlocks(job, priority, pins);
  }

  /**
   * Tells whether the buckets of {@code groups} should be read from blocks of all keys, which flows
   * with any buckets then share. Those must stay cached until the last bucket has been read.
   */
  boolean canReadWholeBlocks(List<BarBlockGroup> groups) {
    return !groups.isEmpty()
        && groups.getFirst().extent().bucket().count() > 1
        && groups.stream().anyMatch(BarBlockGroup::hasPartitions)
        && groups.stream().mapToLong(BarBlockPlanner::estimateWholeByteCount).sum()
            < blockByteLimit * owners.countWorkers() / 2;
  }

  CompletableFuture<Entry> getColumnBlock(
      Column column, BlockRecipe.ColumnBlock recipe, BlockPriority priority, Pins pins) {
    return locator.getBlocks(new ColumnJob(column, recipe, columns), priority, pins).getFirst();
  }

  Pins openPins() {
    return cache.getMemory().openPins();
  }

  /** Opens jobs whose helper threads have the thread priority of {@code priority}. */
  CoreJobs openJobs(CoreJobs.Owner owner, BlockPriority priority, int threadCount) {
    return new CoreJobs(cores, owner, columns.getThreads(priority), threadCount);
  }

  void countSlices(int count) {
    sliceCount.add(count);
  }

  void countSplit() {
    splitCount.increment();
  }

  MemoryPool getMemoryPool() {
    return memoryPool;
  }

  Fragment getFragment(FragmentCache.Key key) {
    return fragments.getFragments(key).root();
  }

  /**
   * Returns the fragment without buckets, if a prefix of its bars fits this host. With many hosts,
   * each would have to fetch all those bars, whereas a bucket's owner needs only its partition.
   */
  Optional<Fragment> findUnsplitFragment(FragmentCache.Key key, long windowCount) {
    long byteLimit = Math.max(blockByteLimit, hostCache.getLimit()) / UNSPLIT_RUN_COUNT;
    return fragments
        .getFragments(key)
        .unsplitRoot()
        .filter(fragment -> {
          long prefixCount =
              Math.min(windowCount, StagedFragments.countMinPrefixWindows(fragment.plan()));
          return StagedFragments.estimateBarBytes(fragment, prefixCount) <= byteLimit
              && (StagedFragments.estimateBarBytes(fragment, windowCount) <= MAX_COPIED_BYTE_COUNT
                  || owners.countHosts() <= MAX_COPY_COUNT);
        });
  }

  /**
   * Returns a count that grows while this worker, or an owner that it waits for, computes any
   * block.
   */
  public long getProgressCount() {
    return getScanProgressCount()
        + memoryPool.getWaitMillis()
        + PluginWaits.getTotalNanos() / Times.MILLISECOND
        + columns.getProgressCount()
        + fetchedBlockCount.sum()
        + owners.getProgressCount();
  }

  @Override
  public void close() {
    scanPools.values().forEach(ScanPool::close);
    columns.close();
    corePolls.close();
  }

  private long getScanProgressCount() {
    return scanPools.values().stream().mapToLong(ScanPool::getCpuMillis).sum()
        + segments.getDownloadCount()
        + cores.getGrantCount();
  }

  private Reply serveBlocks(GetBlocks request) {
    GetBlocks.Definition definition = request.definition();
    try (Pins pins = openPins()) {
      List<Entry> entries = cache.findBlocks(request.blockIds(), pins);
      entries = entries.isEmpty() ? pollLocalBlocks(request, pins) : entries;
      if (!entries.isEmpty()
          && request.sharesCache()
          && entries.stream().allMatch(BlockMemory.SharedEntry.class::isInstance)) {
        return Reply.SHARED;
      }
      if (!entries.isEmpty() || definition == null) {
        Reply reply = BlockReplies.createReply(entries, request.bucket(), cache.getMemory());
        pins.verifyBlocks();
        return reply;
      }
    }
    return new Reply(
        List.of(),
        definition.recipe() instanceof BlockRecipe.Bars
            ? getScanProgressCount()
            : getProgressCount());
  }

  /** Returns no blocks if they are not ready in time. Their computation continues. */
  private List<Entry> pollLocalBlocks(GetBlocks request, Pins pins) {
    GetBlocks.Definition definition = request.definition();
    if (definition == null) {
      return List.of();
    }
    BlockJob job =
        rebuildJob(definition.recipe())
            .filter(rebuilt -> rebuilt.listBlockIds().equals(request.blockIds()))
            .orElseThrow(() ->
                new FencelineException(
                    ErrorCode.UNSUPPORTED_FORMAT, "This release defines other ids for the blocks"));
    List<CompletableFuture<Entry>> blocks =
        locator.getLocalBlocks(job, definition.priority(), pins);
    return Futures.await(
        CompletableFuture.allOf(blocks.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> blocks.stream().map(CompletableFuture::resultNow).toList())
            .completeOnTimeout(List.of(), GetBlocks.POLL_WAIT.toMillis(), TimeUnit.MILLISECONDS));
  }

  private Optional<BlockJob> rebuildJob(BlockRecipe recipe) {
    return switch (recipe) {
      case BlockRecipe.Bars bars ->
          Optional.of(
              new BarJob(
                  bars.flow(), BarJob.rebuildGroup(bars, plans.getPlan(bars.flow())), scanPools));
      case BlockRecipe.ColumnBlock block ->
          Optional.ofNullable(fragments.getFragments(block.key()).columns().get(block.columnId()))
              .map(column -> new ColumnJob(column, block, columns));
    };
  }

  private Ack dropCache() {
    cache.clear();
    return Ack.INSTANCE;
  }
}
