package io.fenceline.engine.staged;

import java.util.Arrays;

/** Ascending bars or steps, which a series or a clock knows by their indexes. Immutable. */
final class BarAxis {
  static final int NO_INDEX = -1;

  /** A sparser axis is searched instead. */
  private static final int MAX_TABLE_LENGTH_PER_BAR = 16;

  final long[] bars;

  /** By the distance from the first bar, {@link #findCeiling}. It can be empty. */
  private final int[] ceilings;

  BarAxis(long[] bars) {
    this.bars = bars;
    long span = bars.length == 0 ? 0 : bars[bars.length - 1] - bars[0] + 1;
    ceilings = new int[span <= (long) MAX_TABLE_LENGTH_PER_BAR * bars.length ? (int) span : 0];
    for (int distance = 0, index = 0; distance < ceilings.length; distance++) {
      index += bars[index] - bars[0] < distance ? 1 : 0;
      ceilings[distance] = index;
    }
  }

  int getCount() {
    return bars.length;
  }

  /** Returns the first index whose bar is at least {@code bar}, or else the count. */
  int findCeiling(long bar) {
    if (bars.length == 0 || bar <= bars[0]) {
      return 0;
    }
    if (bar - bars[0] < ceilings.length) {
      return ceilings[(int) (bar - bars[0])];
    }
    int index = Arrays.binarySearch(bars, bar);
    return index < 0 ? ~index : index;
  }

  /** Returns the index of {@code bar}, or {@link #NO_INDEX}. */
  int findIndex(long bar) {
    int index = findCeiling(bar);
    return index < bars.length && bars[index] == bar ? index : NO_INDEX;
  }

  /** Returns {@link #findCeiling} of each bar of {@code other} plus {@code shift}. */
  int[] findCeilings(BarAxis other, long shift) {
    int[] indexes = new int[other.bars.length];
    Arrays.setAll(indexes, index -> findCeiling(other.bars[index] + shift));
    return indexes;
  }
}
