package io.fenceline.engine.bars.block;

import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.NativeRows;
import io.fenceline.flow.kernel.PresenceBits;

/**
 * Reads some keys of a dense row of numbers. It streams the whole row through vectors, which takes
 * half as long as gathering a quarter of it. The series of a source share one. Not thread-safe.
 */
final class RowCompressor {
  /** A gather of fewer keys skips most of the row's cache lines. */
  private static final int MAX_KEYS_PER_SLOT = 24;

  private final int slotCount;
  private double[] values = {};
  private int[] codes = {};

  RowCompressor(int slotCount) {
    this.slotCount = slotCount;
  }

  static boolean isApplicable(BlockPartition block, SlotMap map) {
    return Lanes.IS_WIDE
        && block.getMemory().isNative()
        && block.getStrings().size() == 0
        && !map.hasLongRuns()
        && map.slots.length > Lanes.MAX_COUNT
        && (long) MAX_KEYS_PER_SLOT * map.slots.length > block.getKeyCount();
  }

  /** Returns a bit for each slot that has a key in {@code map}. */
  long[] computeSlotWords(SlotMap map) {
    long[] words = new long[Math.ceilDiv(slotCount, Long.SIZE)];
    for (int slot : map.slots) {
      words[slot >>> 6] |= 1L << slot;
    }
    return words;
  }

  /** Overwrites the slots of {@code row} with a {@code bar} that is dense in {@code block}. */
  void readBar(BlockPartition block, long bar, SlotMap map, long[] slotWords, double[] row) {
    if (values.length == 0) {
      values = new double[slotCount + NativeRows.SPARE_COUNT];
      codes = new int[values.length];
    }
    block.compressDenseRow(bar, map, codes, values);
    int vectorEnd = slotCount & -Lanes.MAX_COUNT;
    int index = PresenceBits.expandValues(values, slotWords, row, 0, vectorEnd);
    for (int slot = vectorEnd; slot < slotCount; slot++) {
      row[slot] = ((slotWords[slot >>> 6] >>> slot) & 1) == 0 ? Double.NaN : values[index++];
    }
  }
}
