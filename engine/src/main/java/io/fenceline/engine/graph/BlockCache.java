package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.series.Lookback;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cached states of a reduction's blocks. A block of level k holds the 2^k bars from a multiple
 * of 2^k. It is current for all slots or for none. Not thread-safe.
 */
final class BlockCache {
  /** The cached components of one block's state. */
  static final class Block {
    final double[][] rows;
    boolean isStale;
    private long start = Long.MIN_VALUE;

    /** The last step in which a revision changed many of its slots, as a count of steps. */
    private long denseStepIndex = Long.MIN_VALUE;

    // The number of its slots that one step has revised, and that step as a count of steps.
    private int revisedCount;
    private long revisedStepIndex;

    private Block(int rowCount, Selection selection) {
      rows = new double[rowCount][];
      Arrays.setAll(rows, _ -> selection.acquireRow());
    }
  }

  private final Selection selection;
  private final int rowCount;
  private final int minLevel;
  private final @Nullable Block[][] blocksByLevel;
  private long stepIndex;

  BlockCache(Lookback lookback, int retention, int rowCount, Selection selection) {
    this.selection = selection;
    this.rowCount = rowCount;
    minLevel = lookback.getMinBlockLevel();
    blocksByLevel = new Block[lookback.getBlockLevelCount()][];
    Arrays.setAll(
        blocksByLevel, level -> new Block[lookback.getCachedBlockCount(level, retention)]);
  }

  /** Returns the block from {@code start}, which is stale if it was not cached. */
  Block getBlock(int level, long start) {
    int blockIndex = getBlockIndex(level, start);
    Block block = blocksByLevel[level][blockIndex];
    if (block == null) {
      block = new Block(rowCount, selection);
      blocksByLevel[level][blockIndex] = block;
    }
    if (block.start != start) {
      block.start = start;
      block.denseStepIndex = Long.MIN_VALUE;
      block.isStale = true;
    }
    return block;
  }

  /** Returns the block that has {@code bar}, if it is cached. */
  @Nullable Block findBlock(int level, long bar) {
    Block block = blocksByLevel[level][getBlockIndex(level, bar)];
    return block != null && block.start >> level == bar >> level ? block : null;
  }

  void startStep() {
    stepIndex++;
  }

  /** Tells whether the next step will probably make a stale block stale again. */
  boolean isVolatile(Block block) {
    return block.denseStepIndex >= stepIndex - 1;
  }

  /** Makes the blocks around {@code bar} stale. */
  void markStale(long bar) {
    markStale(minLevel, bar);
  }

  void markStale(int firstLevel, long bar) {
    for (int level = firstLevel; level < blocksByLevel.length; level++) {
      Block block = findBlock(level, bar);
      if (block != null) {
        block.isStale = true;
        block.denseStepIndex = stepIndex;
      }
    }
  }

  /** Counts a revised slot of {@code block}, and makes it stale once the step has too many. */
  void countRevision(int level, Block block) {
    block.revisedCount = (block.revisedStepIndex == stepIndex ? block.revisedCount : 0) + 1;
    block.revisedStepIndex = stepIndex;
    if (block.revisedCount == selection.getMaxScatteredCount() + 1) {
      markStale(level, block.start);
    }
  }

  private int getBlockIndex(int level, long bar) {
    return Math.floorMod(bar >> level, blocksByLevel[level].length);
  }

  void widenRows() {
    for (var blocks : blocksByLevel) {
      for (Block block : blocks) {
        if (block != null) {
          NodeState.widenRows(block.rows, selection.getWidth());
        }
      }
    }
  }
}
