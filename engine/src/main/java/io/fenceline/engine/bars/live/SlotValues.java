package io.fenceline.engine.bars.live;

/**
 * The values of some slots, in the order of the slots, and a bitmap of those slots. A reader of a
 * few slots then touches only their values. Immutable.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record SlotValues(long[] words, double[] values) {
  /** Sorts the first {@code count} values by their distinct {@code slots}. */
  static SlotValues of(int[] slots, double[] values, int count) {
    int maxSlot = -1;
    for (int index = 0; index < count; index++) {
      maxSlot = Math.max(maxSlot, slots[index]);
    }
    long[] words = new long[Math.ceilDiv(maxSlot + 1, Long.SIZE)];
    for (int index = 0; index < count; index++) {
      words[slots[index] / Long.SIZE] |= 1L << slots[index];
    }
    int[] ranks = new int[words.length];
    for (int word = 1; word < words.length; word++) {
      ranks[word] = ranks[word - 1] + Long.bitCount(words[word - 1]);
    }
    double[] sorted = new double[count];
    for (int index = 0; index < count; index++) {
      int word = slots[index] / Long.SIZE;
      sorted[ranks[word] + Long.bitCount(words[word] & ((1L << slots[index]) - 1))] = values[index];
    }
    return new SlotValues(words, sorted);
  }

  /** Returns the same values, with each slot {@code s} replaced by {@code slotMap[s]}. */
  SlotValues mapSlots(int[] slotMap) {
    int[] slots = new int[values.length];
    int index = 0;
    for (int word = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        slots[index++] = slotMap[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
      }
    }
    return of(slots, values, values.length);
  }

  /** Writes the value of each slot {@code s} in {@code maskWords} to {@code row[slotMap[s]]}. */
  void scatterValues(long[] maskWords, int[] slotMap, double[] row) {
    int rank = 0;
    for (int word = 0; word < Math.min(words.length, maskWords.length); word++) {
      long present = words[word];
      for (long bits = present & maskWords[word]; bits != 0; bits &= bits - 1) {
        row[slotMap[word * Long.SIZE + Long.numberOfTrailingZeros(bits)]] =
            values[rank + Long.bitCount(present & (Long.lowestOneBit(bits) - 1))];
      }
      rank += Long.bitCount(present);
    }
  }
}
