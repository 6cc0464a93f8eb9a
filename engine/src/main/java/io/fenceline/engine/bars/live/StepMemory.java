package io.fenceline.engine.bars.live;

import io.fenceline.core.memory.MemoryUse;
import java.util.function.LongConsumer;

/**
 * Bounds the heap of the steps that a {@link PrivateAggregator} holds for its evaluator.
 *
 * @param maxByteCount above this it holds only revisions, and folds bars again when they are read
 * @param reserver receives the size by which the steps exceed twice that, and may throw
 */
public record StepMemory(long maxByteCount, LongConsumer reserver) {
  /** A cell and its slot in lists that grow. */
  private static final int FOLDED_CELL_BYTE_COUNT = 16;

  public static StepMemory createDefault(LongConsumer reserver) {
    return new StepMemory(MemoryUse.REPLAY_STEPS.getLimit(), reserver);
  }

  /** Returns how many cells of each of {@code seriesCount} series are folded at once. */
  long getMaxRangeCellCount(int seriesCount) {
    return 2 * (maxByteCount / FOLDED_CELL_BYTE_COUNT) / Math.max(1, seriesCount);
  }
}
