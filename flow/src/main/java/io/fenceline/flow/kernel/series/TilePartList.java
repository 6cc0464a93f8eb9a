package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Lanes;
import java.util.Arrays;

/** The bars and blocks that the merges of {@link TileParts} refer to. Not thread-safe. */
public final class TilePartList {
  static final int LEVEL_BIT_COUNT = 5;

  /** For each part, its offset and then its level. */
  int[] codes = {};

  private int count;

  public int getCount() {
    return count;
  }

  /** Adds a part of 2^level bars, which is the vector {@code vectorIndex} of its rows. */
  public void addPart(int vectorIndex, int level) {
    if (count == codes.length) {
      codes = Arrays.copyOf(codes, 2 * count + 64);
    }
    codes[count++] = Math.multiplyExact(vectorIndex, Lanes.MAX_COUNT << LEVEL_BIT_COUNT) | level;
  }
}
