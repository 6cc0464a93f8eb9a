package io.fenceline.core.segment;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Estimates a number of distinct keys from their least hashes. It is exact up to 128 keys, and has
 * a standard error of 9% beyond. The catalog stores it, so the hash must not change.
 *
 * @param hashes the least distinct 31-bit hashes, ascending
 */
public record KeySketch(List<Integer> hashes) {

  private static final int SIZE = 128;

  public static KeySketch of(String[] keys) {
    int[] hashes = new int[keys.length];
    Arrays.setAll(
        hashes, index -> HashCommon.murmurHash3(keys[index].hashCode() ^ 0x9e3779b9) >>> 1);
    return selectLeast(hashes);
  }

  public KeySketch merge(KeySketch other) {
    return selectLeast(
        Stream.concat(hashes.stream(), other.hashes.stream())
            .mapToInt(Integer::intValue)
            .toArray());
  }

  public int estimateCount() {
    return hashes.size() < SIZE ? hashes.size() : (int) ((SIZE - 1) * 0x1p31 / hashes.getLast());
  }

  private static KeySketch selectLeast(int[] hashes) {
    var least = new IntAVLTreeSet();
    for (int hash : hashes) {
      if ((least.size() < SIZE || hash < least.lastInt())
          && least.add(hash)
          && least.size() > SIZE) {
        least.remove(least.lastInt());
      }
    }
    return new KeySketch(List.copyOf(least));
  }
}
