package io.fenceline.flow.kernel.aggregate;

import io.fenceline.flow.kernel.Lanes;
import java.math.BigDecimal;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/**
 * Computes the exact sum rounded once, or that sum divided by the count.
 *
 * <p>An exact sum has no order, so a revision can subtract the old value and add the new one
 * instead of rescanning the bar. The exact sum is {@code high + low}, give or take {@code
 * errorBound}, which is 0 unless the values span more than about 100 bits. If the bound leaves the
 * rounding in doubt, the bar is summed again in arbitrary precision.
 */
public final class SumFold extends IncrementalFold {
  private static final int STRIP_LENGTH = 256;

  /** A partial state is high, low, errorBound and count. */
  private static final int PARTIAL_WIDTH = 4;

  /** Fewer rows do not repay the fixed cost of {@link PrefixSums}. */
  private static final int MIN_PREFIX_ROW_COUNT = 256;

  private static final int MIN_VECTOR_ROWS_PER_CELL = 4;

  private final boolean isMean;
  private @Nullable PrefixSums scalarSums;
  private @Nullable PrefixSums vectorSums;

  /** A power of two that is expected to exceed every magnitude. It never affects a result. */
  private double limit = 1;

  private double high;
  private double low;
  private double errorBound;
  private int count;

  private SumFold(boolean isMean) {
    this.isMean = isMean;
  }

  public static SumFold createSum() {
    return new SumFold(false);
  }

  public static SumFold createMean() {
    return new SumFold(true);
  }

  @Override
  public double fold(double[] values, int from, int to) {
    sumValues(values, from, to);
    return computeResult(
        isValid() ? high + low : sumInArbitraryPrecision(values, from, to), count, isMean);
  }

  @Override
  public void foldCells(double[] values, VersionedCells cells, double[] results) {
    int rowCount = cells.cellStarts[cells.cellCount] - cells.cellStarts[0];
    if (cells.cellCount <= 1
        || rowCount < MIN_PREFIX_ROW_COUNT
        || !getPrefixSums(rowCount / cells.cellCount).trySumCells(values, cells, isMean, results)) {
      super.foldCells(values, cells, results);
    }
  }

  private PrefixSums getPrefixSums(int rowsPerCell) {
    if (Lanes.IS_WIDE && rowsPerCell >= MIN_VECTOR_ROWS_PER_CELL) {
      vectorSums = vectorSums == null ? new PrefixSums(true) : vectorSums;
      return vectorSums;
    }
    scalarSums = scalarSums == null ? new PrefixSums(false) : scalarSums;
    return scalarSums;
  }

  @Override
  public void replace(double oldValue, double newValue) {
    add(-oldValue, -1);
    add(newValue, 1);
  }

  @Override
  double getResult() {
    return computeResult(high + low, count, isMean);
  }

  @Override
  public int getPartialWidth() {
    return PARTIAL_WIDTH;
  }

  @Override
  public void writePartial(double[] values, int from, int to, double[] partials, int part) {
    sumValues(values, from, to);
    partials[PARTIAL_WIDTH * part] = high;
    partials[PARTIAL_WIDTH * part + 1] = low;
    partials[PARTIAL_WIDTH * part + 2] = errorBound;
    partials[PARTIAL_WIDTH * part + 3] = count;
  }

  @Override
  public OptionalDouble mergePartials(double[] partials, int partCount) {
    sumValues(partials, 0, 0);
    for (int offset = 0; offset < PARTIAL_WIDTH * partCount; offset += PARTIAL_WIDTH) {
      add(partials[offset], (int) partials[offset + 3]);
      add(partials[offset + 1], 0);
      errorBound += partials[offset + 2];
    }
    return isValid() ? OptionalDouble.of(getResult()) : OptionalDouble.empty();
  }

  private void sumValues(double[] values, int from, int to) {
    high = 0;
    low = 0;
    errorBound = 0;
    count = 0;
    if (to - from == 1 && !Double.isNaN(values[from])) {
      count = 1;
      high = values[from];
      return;
    }
    for (int start = from; start < to; start += STRIP_LENGTH) {
      int end = Math.min(to, start + STRIP_LENGTH);
      if (!tryAddStrip(values, start, end)) {
        addStripWithNewLimit(values, start, end);
      }
    }
  }

  /**
   * Adds a strip exactly in two fixed-point accumulators, or changes nothing and returns false if a
   * value reaches {@code limit} or has a bit below 2^-84 of it. The accumulators are doubles whose
   * bias keeps their exponent constant.
   */
  private boolean tryAddStrip(double[] values, int from, int to) {
    double maxMagnitude = limit;
    double coarseBias = maxMagnitude * 0x1.8p10;
    double fineBias = maxMagnitude * 0x1.8p-32;
    double coarse = coarseBias;
    double fine = fineBias;
    int nullCount = 0;
    for (int index = from; index < to; index++) {
      double value = values[index];
      if (Math.abs(value) < maxMagnitude) {
        double newCoarse = coarse + value;
        double remainder = value - (newCoarse - coarse);
        double newFine = fine + remainder;
        if (newFine - fine != remainder) {
          return false;
        }
        coarse = newCoarse;
        fine = newFine;
      } else if (Double.isNaN(value)) {
        nullCount++;
      } else {
        return false;
      }
    }
    if (count == 0) {
      high = coarse - coarseBias;
      low = fine - fineBias;
    } else {
      add(coarse - coarseBias, 0);
      add(fine - fineBias, 0);
    }
    count += to - from - nullCount;
    return true;
  }

  private void addStripWithNewLimit(double[] values, int from, int to) {
    int maxExponent = Double.MIN_EXPONENT;
    for (int index = from; index < to; index++) {
      if (!Double.isNaN(values[index])) {
        maxExponent = Math.max(maxExponent, Math.getExponent(values[index]));
      }
    }
    limit = Math.scalb(1.0, Math.clamp(maxExponent + 4, -900, 900));
    if (!tryAddStrip(values, from, to)) {
      for (int index = from; index < to; index++) {
        add(values[index], 1);
      }
    }
  }

  private void add(double value, int countChange) {
    if (Double.isNaN(value)) {
      return;
    }
    double newHigh = high + value;
    double carry = getRoundingError(high, value, newHigh);
    double newLow = low + carry;
    errorBound += Math.abs(getRoundingError(low, carry, newLow));
    high = newHigh;
    low = newLow;
    count += countChange;
  }

  /** Returns {@code left + right - roundedSum} exactly (Knuth's TwoSum), or NaN on overflow. */
  private static double getRoundingError(double left, double right, double roundedSum) {
    double rightPart = roundedSum - left;
    return (left - (roundedSum - rightPart)) + (right - rightPart);
  }

  /** Tells whether the rounding is certain. */
  @Override
  boolean isValid() {
    return errorBound == 0
        || high + Math.nextDown(low - 2 * errorBound) == high + Math.nextUp(low + 2 * errorBound);
  }

  static double computeResult(double sum, int count, boolean isMean) {
    if (count == 0) {
      return Double.NaN;
    }
    return isMean ? sum / count : sum;
  }

  private static double sumInArbitraryPrecision(double[] values, int from, int to) {
    BigDecimal sum = BigDecimal.ZERO;
    for (int index = from; index < to; index++) {
      if (!Double.isNaN(values[index])) {
        sum = sum.add(new BigDecimal(values[index]));
      }
    }
    return sum.doubleValue();
  }
}
