package io.fenceline.worker.warmup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.engine.JobRunner;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockComputer;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.engine.bars.block.SegmentSource;
import io.fenceline.engine.columns.BlockProvider;
import io.fenceline.engine.columns.ColumnComputer;
import io.fenceline.engine.columns.ColumnRange;
import io.fenceline.engine.columns.FragmentLoader;
import io.fenceline.flow.fragment.Column;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Computes the blocks of a sample flow. They are in native memory, as cached ones are. */
final class SampleBlocks implements BlockProvider {
  private final SampleTicks ticks;
  private final Arena arena;
  private final boolean isPartitioned;
  private final Map<ContentHash, BarBlock> columnBlocks = new HashMap<>();

  /** The sample has too few keys for partitions, which real intraday blocks have. */
  SampleBlocks(SampleTicks ticks, Arena arena, boolean isPartitioned) {
    this.isPartitioned = isPartitioned;
    this.ticks = ticks;
    this.arena = arena;
  }

  FragmentLoader createLoader() {
    return new FragmentLoader(
        this,
        SegmentSource.of(Map.of("ticks", ticks.listSegments())),
        SampleTicks.START_TIME + SampleTicks.DURATION);
  }

  @Override
  public List<List<BarBlock>> loadBarBlocks(List<BarBlockGroup> groups, long lastRequiredBar) {
    return groups.stream()
        .map(group -> ticks.readVerified(loader -> computeBlocks(group, loader)))
        .map(blocks -> blocks.stream().map(this::copyBlock).toList())
        .toList();
  }

  @Override
  public Supplier<BarBlock> requestColumnBlock(
      Column column, ColumnRange range, FragmentLoader.Bounds bounds) {
    ContentHash blockId = range.getBlockId(column);
    if (!columnBlocks.containsKey(blockId)) {
      BarSource source = createLoader().loadColumnSource(column, range, bounds);
      columnBlocks.put(
          blockId, copyBlock(ColumnComputer.computeBlock(column, range, source, () -> {})));
    }
    return () -> requireNonNull(columnBlocks.get(blockId));
  }

  @Override
  public List<BarBlock> computeColumnBlocks(
      Column column, ColumnRange range, BlockBarSource source) {
    return ColumnComputer.computeSlices(column, range, source, JobRunner.SERIAL);
  }

  private List<BarBlock> computeBlocks(BarBlockGroup group, SegmentLoader loader) {
    return isPartitioned
        ? BarBlockComputer.computePartitionedBlocks(group, loader)
        : BarBlockComputer.computeBlocks(group, loader);
  }

  private BarBlock copyBlock(BarBlock block) {
    MemorySegment content = block.getMemory();
    return BarBlock.fromMemory(
        arena.allocateFrom(JAVA_BYTE, content, JAVA_BYTE, 0, content.byteSize()));
  }
}
