package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.StringTable;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;

/** One of {@code count} disjoint sets of keys. The count is a power of two. */
public record KeyBucket(int index, int count) {
  public static final KeyBucket ALL = new KeyBucket(0, 1);

  /** Tells whether a key can be in both buckets. */
  public boolean overlaps(KeyBucket other) {
    return ((index ^ other.index) & (Math.min(count, other.count) - 1)) == 0;
  }

  /** Clears the indexes of {@code keys} that belong to other buckets. */
  void retainKeys(StringTable keys, BitSet indexes) {
    for (int key = indexes.nextSetBit(0);
        key >= 0 && count > 1;
        key = indexes.nextSetBit(key + 1)) {
      indexes.set(key, containsHash(keys.hashString(key)));
    }
  }

  /** Tells whether it holds the keys with a {@link StringTable#hashString} of {@code hash}. */
  boolean containsHash(int hash) {
    return findIndex(hash, count) == index;
  }

  /** Returns the one of {@code count} buckets that holds the keys with {@code hash}. */
  static int findIndex(int hash, int count) {
    return HashCommon.murmurHash3(hash) & (count - 1);
  }
}
