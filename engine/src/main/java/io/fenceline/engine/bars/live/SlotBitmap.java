package io.fenceline.engine.bars.live;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * A set of slots that numbers them in ascending order. Arrays in that order then need no slots, and
 * a reader of a few slots touches only their elements. Immutable.
 */
final class SlotBitmap {
  @FunctionalInterface
  interface RankConsumer {
    void accept(int slot, int rank);
  }

  final long[] words;

  /** The slots before each word, and then all. */
  private final int[] ranks;

  SlotBitmap(long[] words) {
    this.words = words;
    ranks = new int[words.length + 1];
    for (int word = 0; word < words.length; word++) {
      ranks[word + 1] = ranks[word] + Long.bitCount(words[word]);
    }
  }

  static SlotBitmap of(IntArrayList slots) {
    var bits = new BitSet();
    for (int index = 0; index < slots.size(); index++) {
      bits.set(slots.getInt(index));
    }
    return new SlotBitmap(bits.toLongArray());
  }

  int getCount() {
    return ranks[words.length];
  }

  /** Returns how many slots are less than {@code slot}, which must be in the set. */
  int getRank(int slot) {
    int word = slot / Long.SIZE;
    return ranks[word] + Long.bitCount(words[word] & ((1L << slot) - 1));
  }

  /** Passes on the slots that the bitmap {@code maskWords} has too, in ascending order. */
  void forEachSlot(long[] maskWords, RankConsumer consumer) {
    for (int word = 0; word < Math.min(words.length, maskWords.length); word++) {
      for (long bits = words[word] & maskWords[word]; bits != 0; bits &= bits - 1) {
        int slot = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        consumer.accept(slot, getRank(slot));
      }
    }
  }
}
