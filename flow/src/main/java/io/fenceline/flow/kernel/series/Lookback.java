package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Scope;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The bars that a time-series operator covers.
 *
 * @param barCount their number, including the current one
 * @param minCount the number of observations below which the value is null
 * @param horizon an observation pairs the first argument with the others of this many bars before
 */
public record Lookback(int barCount, int minCount, int horizon, Scope scope) {
  /** An operator without {@code min_count} covers the ages 0 to n. */
  public static Lookback of(Options options) {
    int n = options.getInt("n");
    int horizon = options.contains("horizon") ? options.getInt("horizon") : 0;
    return options.contains("min_count")
        ? new Lookback(n, options.getInt("min_count"), horizon, options.getScope())
        : new Lookback(n + 1, 1, horizon, options.getScope());
  }

  /** Returns false if one null observation makes the value null. */
  public boolean skipsNulls() {
    return minCount < barCount;
  }

  /**
   * Returns the binary logarithm of the bar count of a reduction's smallest cached blocks. Larger
   * ones halve the memory, and leave more single bars, whose nulls must be replaced at each merge.
   */
  public int getMinBlockLevel() {
    return skipsNulls() && barCount <= 64 ? 2 : 3;
  }

  /**
   * Returns the level of the largest aligned block from {@code bar} that ends before {@code end},
   * or 0 for a single bar. This decides the order of a reduction's merges.
   */
  public int findLevel(long bar, long end, int maxLevel) {
    int level = Math.min(maxLevel, Long.numberOfTrailingZeros(bar | Long.highestOneBit(end - bar)));
    return level < getMinBlockLevel() ? 0 : level;
  }

  /** Copies {@code values}, with null for those that are infinite or have too few observations. */
  public void applyMinCount(double[] values, double[] counts, double[] result, int count) {
    double least = minCount;
    int index = 0;
    for (; index < SPECIES.loopBound(count); index += SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, values, index);
      VectorMask<Double> isKept =
          x.abs()
              .lt(Double.POSITIVE_INFINITY)
              .and(
                  DoubleVector.fromArray(SPECIES, counts, index)
                      .compare(VectorOperators.GE, least));
      DoubleVector.broadcast(SPECIES, Double.NaN)
          .blend(x.add(0.0), isKept)
          .intoArray(result, index);
    }
    for (; index < count; index++) {
      result[index] = Nulls.keepUnlessNegative(counts[index] - least, values[index]);
    }
  }

  /** Returns the least level whose blocks are longer than the lookback. */
  public int getBlockLevelCount() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(barCount);
  }

  /** Returns the number of blocks of 2^level bars that a reduction caches. */
  public int getCachedBlockCount(int level, int retention) {
    boolean isCached = scope != Scope.TIME_OF_DAY && level >= getMinBlockLevel();
    if (isCached && level == getMinBlockLevel() && omitsInnerBlocks(retention)) {
      return 2;
    }
    return isCached ? ((retention + barCount) >> level) : 0;
  }

  /**
   * Returns true if the smallest blocks are cached only at the two ends of the lookback, and not as
   * parts of larger ones. That halves the memory. The first block then has an odd number, and the
   * last an even one.
   */
  public boolean omitsInnerBlocks(int retention) {
    return retention == 0 && barCount >= 8 << getMinBlockLevel();
  }
}
