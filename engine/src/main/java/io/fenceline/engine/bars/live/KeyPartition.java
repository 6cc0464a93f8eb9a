package io.fenceline.engine.bars.live;

import it.unimi.dsi.fastutil.HashCommon;

/** One of {@code count} disjoint sets of keys. */
public record KeyPartition(int index, int count) {
  public static final KeyPartition ALL = new KeyPartition(0, 1);

  boolean contains(String key) {
    return Math.floorMod(HashCommon.murmurHash3(key.hashCode()), count) == index;
  }
}
