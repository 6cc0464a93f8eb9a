package io.fenceline.engine.bars.block;

import java.util.List;

/**
 * The blocks that an evaluation of a plan reads.
 *
 * @param groups a prefix of the result of {@link BarBlockPlanner#planGroups}
 * @param barBlocks for each group, the blocks of its aggregates
 * @param columns one for each of {@link Plan#listColumnIds}
 */
public record FragmentBlocks(
    List<BarBlockGroup> groups, List<List<BarBlock>> barBlocks, List<ColumnBlocks> columns) {
  /** The consecutive blocks of each bucket, of which the rows [firstRow, lastRow] are read. */
  public record ColumnBlocks(List<List<BarBlock>> buckets, long firstRow, long lastRow) {}
}
