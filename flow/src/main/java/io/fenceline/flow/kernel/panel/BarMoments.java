package io.fenceline.flow.kernel.panel;

import static io.fenceline.flow.kernel.panel.BarSummarizer.SCALED_BIT_COUNT;
import static io.fenceline.flow.kernel.panel.BarSummarizer.SCALED_ONE;

import io.fenceline.flow.kernel.Moments;
import java.util.Arrays;
import java.util.function.IntBinaryOperator;

/**
 * The {@link Moments} of one bar's members, which a revision updates in constant time.
 *
 * <p>The pivots are the first member's values. Each product of deviations is rounded to 2^-50 of
 * the product of the powers of 2 that bound the two variables' deviations in this bar, and the
 * resulting integers are summed exactly. So the moments depend only on the members, and a member's
 * products can be subtracted again. Not thread-safe.
 */
public final class BarMoments {
  private static final int NO_SLOT = -1;
  private static final int LOW_BIT_COUNT = 32;
  private static final long LOW_MASK = (1L << LOW_BIT_COUNT) - 1;

  /** The least exponent whose scale is finite. */
  private static final int MIN_EXPONENT = Double.MIN_EXPONENT + SCALED_BIT_COUNT;

  private final double[] pivots;
  private final double[] scales;
  private final int[] exponents;

  /** For each argument, the number of members whose deviation needs its exponent. */
  private final int[] largeCounts;

  /**
   * For the lower triangle of the products, row by row, the sums of their high and of their low
   * bits.
   */
  private final long[] totals;

  private int pivotSlot = NO_SLOT;

  public BarMoments(int argumentCount) {
    pivots = new double[argumentCount];
    scales = new double[argumentCount];
    exponents = new int[argumentCount];
    largeCounts = new int[argumentCount];
    totals = new long[(argumentCount + 1) * (argumentCount + 2)];
  }

  /** Sums all members of the padded {@code rows}. */
  public void summarizeRows(double[][] rows, int[] sortedSlots, BarSummarizer summarizer) {
    Arrays.fill(totals, 0);
    Arrays.fill(largeCounts, 0);
    Arrays.fill(exponents, MIN_EXPONENT);
    findPivots(rows, sortedSlots);
    if (pivotSlot == NO_SLOT) {
      return;
    }
    findScales(rows, summarizer);
    for (int start = 0; start < rows[0].length; start += BarSummarizer.TILE_LENGTH) {
      summarizer.selectTile(rows, start);
      for (int argument = 0; argument < rows.length; argument++) {
        largeCounts[argument] +=
            summarizer.loadDeviations(
                1 + argument, rows[argument], pivots[argument], scales[argument]);
      }
      for (int first = 0, product = 0; first <= rows.length; first++) {
        for (int second = 0; second <= first; second++) {
          addToTotal(product++, summarizer.sumProducts(first, second));
        }
      }
    }
  }

  private void findPivots(double[][] rows, int[] sortedSlots) {
    for (int slot : sortedSlots) {
      for (int argument = 0; argument < rows.length; argument++) {
        pivots[argument] = rows[argument][slot];
      }
      if (isMember(pivots)) {
        pivotSlot = slot;
        return;
      }
    }
    pivotSlot = NO_SLOT;
    Arrays.fill(pivots, 0);
  }

  private void findScales(double[][] rows, BarSummarizer summarizer) {
    for (int start = 0; start < rows[0].length; start += BarSummarizer.TILE_LENGTH) {
      summarizer.selectTile(rows, start);
      for (int argument = 0; argument < rows.length; argument++) {
        double max = summarizer.findMaxDeviation(rows[argument], pivots[argument]);
        exponents[argument] = Math.max(exponents[argument], Math.getExponent(max) + 1);
      }
    }
    Arrays.setAll(scales, argument -> Math.scalb(1.0, SCALED_BIT_COUNT - exponents[argument]));
  }

  private static boolean isMember(double[] values) {
    for (double value : values) {
      if (Double.isNaN(value)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Replaces the arguments' values in {@code slot}. Returns false if that can change a pivot or a
   * scale. The sums are then undefined until {@link #summarizeRows}.
   *
   * @param keyOrder compares two slots by their keys
   */
  public boolean reviseSlot(
      int slot, double[] oldValues, double[] values, IntBinaryOperator keyOrder) {
    boolean wasMember = isMember(oldValues);
    boolean isMember = isMember(values);
    if ((!wasMember && !isMember) || Arrays.equals(oldValues, values)) {
      return true;
    }
    return pivotSlot != NO_SLOT
        && keyOrder.applyAsInt(slot, pivotSlot) > 0
        && (!isMember || addMember(values, 1))
        && (!wasMember || addMember(oldValues, -1));
  }

  /** {@code sign} is -1 to remove the member. Returns false if a scale no longer fits. */
  private boolean addMember(double[] values, int sign) {
    addToTotal(0, sign * BarSummarizer.roundProduct(SCALED_ONE, SCALED_ONE));
    for (int first = 0, product = 1; first < values.length; first++) {
      double x = scaleDeviation(values, first);
      largeCounts[first] += Math.abs(x) >= SCALED_ONE / 2 ? sign : 0;
      if (!(Math.abs(x) < SCALED_ONE)
          || (largeCounts[first] == 0 && exponents[first] > MIN_EXPONENT)) {
        return false;
      }
      addToTotal(product++, sign * BarSummarizer.roundProduct(x, SCALED_ONE));
      for (int second = 0; second <= first; second++) {
        addToTotal(product++, sign * BarSummarizer.roundProduct(x, scaleDeviation(values, second)));
      }
    }
    return true;
  }

  private double scaleDeviation(double[] values, int argument) {
    return (values[argument] - pivots[argument]) * scales[argument];
  }

  private void addToTotal(int product, long addend) {
    long low = totals[2 * product + 1] + (addend & LOW_MASK);
    totals[2 * product] += (addend >> LOW_BIT_COUNT) + (low >> LOW_BIT_COUNT);
    totals[2 * product + 1] = low & LOW_MASK;
  }

  /** Writes the components of the sample. */
  public void copyComponents(double[] components) {
    var moments = new Moments(pivots.length);
    int product = 0;
    components[0] = convertTotal(product++, 0);
    for (int first = 0; first < pivots.length; first++) {
      // A deviation that overflows has the exponent of infinity.
      boolean isFinite = exponents[first] <= Double.MAX_EXPONENT + 1;
      double sum = convertTotal(product++, exponents[first]);
      components[Moments.getPivotIndex(first)] = pivots[first];
      components[moments.getSumIndex(first)] = isFinite ? sum : Double.NaN;
      for (int second = 0; second <= first; second++) {
        components[moments.getProductIndex(first, second)] =
            convertTotal(product++, exponents[first] + exponents[second]);
      }
    }
  }

  /** Both parts are exact as doubles, so their sum is the total, rounded once. */
  private double convertTotal(int product, int exponent) {
    double total = totals[2 * product] * (LOW_MASK + 1.0) + totals[2 * product + 1];
    return Math.scalb(total, exponent - 2 * SCALED_BIT_COUNT);
  }
}
