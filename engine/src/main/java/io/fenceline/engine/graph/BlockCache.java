package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.series.Lookback;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The cached states of a reduction's blocks. A block of level k holds the 2^k bars from a multiple
 * of 2^k. A revision makes only its slot of the blocks around it stale. Not thread-safe.
 */
final class BlockCache {
  /** The cached components of one block's state. */
  static final class Block {
    final double[][] rows;
    final SlotSet staleSlots;
    private long start = Long.MIN_VALUE;

    /** The last step in which a revision changed many of its slots, as a count of steps. */
    private long denseStepIndex = Long.MIN_VALUE;

    private Block(int rowCount, Selection selection) {
      rows = new double[rowCount][];
      Arrays.setAll(rows, _ -> selection.acquireRow());
      staleSlots = new SlotSet(selection);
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

  /** Returns the block from {@code start}. All its slots are stale if it was not cached. */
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
      block.staleSlots.addAllSlots();
    }
    return block;
  }

  void startStep() {
    stepIndex++;
  }

  /** Tells whether the next step will probably make most of a stale block stale again. */
  boolean isVolatile(Block block) {
    return block.staleSlots.isFull() && block.denseStepIndex >= stepIndex - 1;
  }

  void markStale(SlotSet slots, long bar) {

    for (int level = minLevel; level < blocksByLevel.length; level++) {
      Block block = blocksByLevel[level][getBlockIndex(level, bar)];
      if (block != null && block.start >> level == bar >> level) {
        block.staleSlots.addSlots(slots);
        block.denseStepIndex = slots.isFull() ? stepIndex : block.denseStepIndex;
      }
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
          if (!block.staleSlots.isEmpty()) {
            // The spare slot, which the new ones copy, may be among them.
            block.staleSlots.addAllSlots();
          }
        }
      }
    }
  }
}
