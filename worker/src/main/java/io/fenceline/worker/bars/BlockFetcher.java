package io.fenceline.worker.bars;

import io.fenceline.core.Times;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.columns.BlockProvider;
import io.fenceline.engine.columns.ColumnRange;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.flow.fragment.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Gets the blocks of one evaluation from the service, in bounded memory and time.
 *
 * @param maxByteCount limits the bar blocks beyond those that are required
 * @param waiter returns a block once it has arrived
 */
record BlockFetcher(
    BlockService service,
    FragmentCache.Key key,
    BlockService.Priority priority,
    long maxByteCount,
    Function<CompletableFuture<BarBlock>, BarBlock> waiter,
    Runnable progressReporter)
    implements BlockProvider {
  /** Bounds how long one task can keep others waiting for the scan threads. */
  private static final int MAX_PENDING_GROUP_COUNT = 32;

  /** The size of a bar of 8,192 keys, which is assumed until a block has arrived. */
  private static final long ASSUMED_BAR_BYTE_COUNT = 64 << 10;

  /** When scans are slow, a task commits a prefix well before its recovery deadline. */
  private static final long MAX_LOAD_NANOS = 5 * Times.SECOND;

  @Override
  public List<List<BarBlock>> loadBarBlocks(List<BarBlockGroup> groups, long lastRequiredBar) {
    List<List<BarBlock>> blocks = new ArrayList<>();
    Queue<List<CompletableFuture<BarBlock>>> pendingGroups = new ArrayDeque<>();
    long byteCount = 0;
    long startNanos = System.nanoTime();
    while (true) {
      int nextIndex = blocks.size() + pendingGroups.size();
      if (nextIndex < groups.size()
          && pendingGroups.size() < MAX_PENDING_GROUP_COUNT
          && byteCount < maxByteCount) {
        BarBlockGroup group = groups.get(nextIndex);
        boolean isRequired = group.extent().firstBar() <= lastRequiredBar;
        pendingGroups.add(
            service.getBarBlocks(
                key.flow(),
                group,
                isRequired || priority == BlockService.Priority.LOCAL
                    ? priority
                    : BlockService.Priority.BATCH));
        byteCount += isRequired ? 0 : estimateByteCount(group);
      } else if (pendingGroups.isEmpty()
          || (System.nanoTime() - startNanos > MAX_LOAD_NANOS
              && groups.get(blocks.size()).extent().firstBar() > lastRequiredBar
              && !pendingGroups.element().stream().allMatch(CompletableFuture::isDone))) {
        return blocks;
      } else {
        BarBlockGroup group = groups.get(blocks.size());
        blocks.add(pendingGroups.remove().stream().map(waiter).toList());
        if (group.extent().firstBar() > lastRequiredBar) {
          byteCount += blocks.getLast().stream().mapToLong(BarBlock::getByteCount).sum();
          byteCount -= estimateByteCount(group);
        }
      }
    }
  }

  @Override
  public Supplier<BarBlock> requestColumnBlock(
      Column column, ColumnRange range, FragmentLoader.Bounds bounds) {
    CompletableFuture<BarBlock> block =
        service.getColumnBlock(
            column, new BlockRecipe.ColumnBlock(key, column.id(), range, bounds), priority);
    return () -> waiter.apply(block);
  }

  @Override
  public void reportProgress() {
    progressReporter.run();
  }

  private static long estimateByteCount(BarBlockGroup group) {
    return ASSUMED_BAR_BYTE_COUNT * group.extent().barCount() * group.aggregates().size();
  }
}
