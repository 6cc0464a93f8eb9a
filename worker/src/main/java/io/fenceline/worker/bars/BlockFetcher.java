package io.fenceline.worker.bars;

import io.fenceline.core.Times;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.columns.BlockProvider;
import io.fenceline.engine.columns.ColumnComputer;
import io.fenceline.engine.columns.ColumnRange;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.engine.staged.RevisionLimitException;
import io.fenceline.flow.fragment.Column;
import io.fenceline.worker.bars.BlockMemory.Entry;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.task.CoreJobs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Gets the blocks of one evaluation from the service, in bounded memory and time. They are valid
 * until it is closed. Confined to one thread.
 */
final class BlockFetcher implements BlockProvider, AutoCloseable {
  /** Bounds how long one task can keep others waiting for the scan threads. */
  private static final int MAX_PENDING_GROUP_COUNT = 32;

  /** The size of a bar of 8,192 keys, which is assumed until a block has arrived. */
  private static final long ASSUMED_BAR_BYTE_COUNT = 64 << 10;

  /** When scans are slow, a task commits a prefix well before its recovery deadline. */
  private static final long MAX_LOAD_NANOS = 5 * Times.SECOND;

  /** After this time, a task that loses no state evaluates a prefix while later blocks arrive. */
  private static final long MAX_OVERLAPPED_LOAD_NANOS = 300 * Times.MILLISECOND;

  private final BlockService service;
  private final FragmentCache.Key key;
  private final BlockPriority priority;
  private final MemoryPool.Use batchUse;
  private final long maxByteCount;
  private final Consumer<CompletableFuture<?>> waiter;
  private final LongConsumer progressReporter;
  private final BlockMemory.Pins pins;
  private Runnable waitListener = () -> {};
  private int maxThreadCount = 1;
  private long maxLoadNanos = MAX_LOAD_NANOS;
  private BooleanSupplier isRevoked = () -> false;

  /** The blocks of a group, and the bytes of read-ahead that they are expected to take. */
  private record PendingGroup(List<CompletableFuture<Entry>> entries, long assumedByteCount) {
    boolean isDone() {
      return entries.stream().allMatch(CompletableFuture::isDone);
    }
  }

  /**
   * {@code batchUse} is what its own computations reserve for. {@code maxByteCount} limits the bar
   * blocks that are neither required nor already in memory. {@code waiter} returns once a future
   * has succeeded, and throws if it fails.
   */
  BlockFetcher(
      BlockService service,
      FragmentCache.Key key,
      BlockPriority priority,
      MemoryPool.Use batchUse,
      long maxByteCount,
      Consumer<CompletableFuture<?>> waiter,
      LongConsumer progressReporter) {
    this.service = service;
    this.key = key;
    this.priority = priority;
    this.batchUse = batchUse;
    this.maxByteCount = maxByteCount;
    this.waiter = waiter;
    this.progressReporter = progressReporter;
    pins = service.openPins();
  }

  /** Calls {@code listener} before it waits for a block, until it scans a bucket's own bars. */
  void setWaitListener(Runnable listener) {
    waitListener = listener;
  }

  @Override
  public List<List<BarBlock>> loadBarBlocks(List<BarBlockGroup> groups, long lastRequiredBar) {
    List<List<BarBlock>> blocks = new ArrayList<>();
    Queue<PendingGroup> pendingGroups = new ArrayDeque<>();
    long byteCount = 0;
    long startNanos = System.nanoTime();
    boolean readsWholeBlocks =
        priority != BlockPriority.LOCAL && service.canReadWholeBlocks(groups);
    if (!readsWholeBlocks
        && groups.stream().anyMatch(group -> group.extent().bucket().count() > 1)) {
      waitListener = () -> {};
    }
    while (true) {
      int nextIndex = blocks.size() + pendingGroups.size();
      if (nextIndex < groups.size()
          && pendingGroups.size() < MAX_PENDING_GROUP_COUNT
          && (groups.get(nextIndex).extent().firstBar() <= lastRequiredBar
              || (byteCount < maxByteCount && pins.allowsReadAhead(priority)))) {
        PendingGroup pending =
            requestGroup(groups.get(nextIndex), lastRequiredBar, readsWholeBlocks);
        pendingGroups.add(pending);
        byteCount += pending.assumedByteCount;
      } else if (pendingGroups.isEmpty()
          || (System.nanoTime() - startNanos > maxLoadNanos
              && groups.get(blocks.size()).extent().firstBar() > lastRequiredBar
              && !pendingGroups.element().isDone())) {
        return blocks;
      } else {
        PendingGroup pending = pendingGroups.remove();
        blocks.add(pending.entries.stream().map(this::awaitBlock).toList());
        if (pending.assumedByteCount > 0) {
          byteCount += blocks.getLast().stream().mapToLong(BarBlock::getByteCount).sum();
          byteCount -= pending.assumedByteCount;
        }
      }
    }
  }

  @Override
  public Supplier<BarBlock> requestColumnBlock(
      Column column, ColumnRange range, FragmentLoader.Bounds bounds) {
    CompletableFuture<Entry> entry =
        service.getColumnBlock(
            column, new BlockRecipe.ColumnBlock(key, column.id(), range, bounds), priority, pins);
    return () -> awaitBlock(entry);
  }

  /** Lets it compute a task's masks on up to {@code threadCount} threads, until that is revoked. */
  void setTask(int threadCount, BooleanSupplier isTaskRevoked) {
    isRevoked = isTaskRevoked;
    maxThreadCount = threadCount;
  }

  /** Makes it return a prefix early. The requests for the following blocks stay in progress. */
  void overlapLoads() {
    maxLoadNanos = MAX_OVERLAPPED_LOAD_NANOS;
  }

  /** With one thread, it returns one block. */
  @Override
  public List<BarBlock> computeColumnBlocks(
      Column column, ColumnRange range, BlockBarSource source) {
    try {
      return computeWithMemory(column, range, source);
    } catch (RevisionLimitException _) {
      Column byRows =
          column.withLayout(
              column.fragment().withoutStages(), column.blockWindowCount(), column.bucketCount());
      return computeWithMemory(byRows, range, source);
    }
  }

  private List<BarBlock> computeWithMemory(
      Column column, ColumnRange range, BlockBarSource source) {
    long byteCount =
        ColumnComputer.estimateMemoryBytes(column, range, source.getKeyCount())
            + source.estimateStringBytes();
    MemoryPool pool = service.getMemoryPool();
    MemoryPool.Use use = priority.selectMemoryUse(batchUse);
    int threadCount =
        Math.clamp(pool.getAffordableByteCount(use) / Math.max(1, byteCount), 1, maxThreadCount);
    var owner =
        new CoreJobs.Owner(
            priority::getCoreUse, waiter, () -> progressReporter.accept(1), isRevoked);
    try (MemoryPool.Reservation reservation =
            pool.openReservation(
                use, "A part of the flow with %d keys".formatted(source.getKeyCount()));
        CoreJobs jobs = service.openJobs(owner, priority, threadCount)) {
      try (var _ = Trace.enterPhase(Phase.MEMORY)) {
        waiter.accept(reservation.requestGrowth(threadCount * byteCount));
      }
      List<BarBlock> blocks = ColumnComputer.computeSlices(column, range, source, jobs);
      verifyBlocks();
      return blocks;
    }
  }

  /** Throws if a block that it has returned has changed since. */
  void verifyBlocks() {
    pins.verifyBlocks();
  }

  /** Releases the blocks after a failure, which a changed block explains better if there is one. */
  void closeAfterFailure() {
    try (pins) {
      verifyBlocks();
    }
  }

  @Override
  public void close() {
    pins.close();
  }

  private PendingGroup requestGroup(
      BarBlockGroup group, long lastRequiredBar, boolean readsWholeBlocks) {
    boolean isRequired = group.extent().firstBar() <= lastRequiredBar;
    BlockPriority groupPriority =
        isRequired || priority != BlockPriority.URGENT ? priority : BlockPriority.BATCH;
    var pending =
        new PendingGroup(
            service.getBarBlocks(key.flow(), group, readsWholeBlocks, groupPriority, pins), 0);
    return isRequired || pending.isDone()
        ? pending
        : new PendingGroup(pending.entries, estimateByteCount(group));
  }

  private BarBlock awaitBlock(CompletableFuture<Entry> entry) {
    if (!entry.isDone()) {
      waitListener.run();
    }
    // A task can read thousands of cached blocks, which need no span.
    try (var _ = entry.isDone() ? null : Trace.enterPhase(Phase.INPUTS)) {
      waiter.accept(entry);
    }
    BarBlock block = entry.resultNow().block();
    progressReporter.accept(block.getByteCount());
    return block;
  }

  private static long estimateByteCount(BarBlockGroup group) {
    return ASSUMED_BAR_BYTE_COUNT * group.extent().barCount() * group.aggregates().size();
  }
}
