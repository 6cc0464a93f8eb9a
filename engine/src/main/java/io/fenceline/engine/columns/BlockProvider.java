package io.fenceline.engine.columns;

import io.fenceline.engine.bars.block.BarBlock;
import io.fenceline.engine.bars.block.BarBlockGroup;
import io.fenceline.engine.bars.block.BlockBarSource;
import io.fenceline.flow.fragment.Column;
import java.util.List;
import java.util.function.Supplier;

/** Where a {@link FragmentLoader} gets its blocks. */
public interface BlockProvider {
  /**
   * Returns the blocks of a prefix of {@code groups}: at least those that start by {@code
   * lastRequiredBar}.
   */
  List<List<BarBlock>> loadBarBlocks(List<BarBlockGroup> groups, long lastRequiredBar);

  /** Starts to get a block, and returns what waits for it. */
  Supplier<BarBlock> requestColumnBlock(
      Column column, ColumnRange range, FragmentLoader.Bounds bounds);

  /** Computes {@code range} as one or more consecutive blocks, without caching them. */
  List<BarBlock> computeColumnBlocks(Column column, ColumnRange range, BlockBarSource source);
}
