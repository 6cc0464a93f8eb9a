package io.fenceline.engine.bars.block;

import java.util.List;

/**
 * The blocks that an evaluation of a plan reads.
 *
 * @param groups a prefix of the result of {@link BarBlockPlanner#planGroups}
 * @param barBlocks for each group, the blocks of its aggregates
 * @param columnBlocks for each of {@link Plan#listColumnIds}, and for each of its buckets,
 *     consecutive blocks
 */
public record FragmentBlocks(
    List<BarBlockGroup> groups,
    List<List<BarBlock>> barBlocks,
    List<List<List<BarBlock>>> columnBlocks) {}
