package io.fenceline.flow.kernel.panel;

import io.fenceline.flow.kernel.Moments;
import java.util.BitSet;
import java.util.function.IntBinaryOperator;

/**
 * The {@link Moments} of one bar's members, which a revision updates in constant time.
 *
 * <p>The pivots are the first member's values. Each product of deviations is rounded to 2^-50 of
 * the product of the powers of 2 that bound the two variables' deviations in this bar, and the
 * resulting integers are summed exactly. So the moments depend only on the members, and not on the
 * slots that divide them into buckets. Not thread-safe.
 */
public final class BarMoments {
  private static final int NO_SLOT = -1;
  private static final int LOW_BIT_COUNT = 32;
  private static final long LOW_MASK = (1L << LOW_BIT_COUNT) - 1;

  private final Moments moments;
  private final int argumentCount;
  private final int productCount;
  private final int bucketCount;
  private final double[] pivots;
  private final double[] scales;
  private final short[] exponents;
  private final short[] exponentsByBucket;
  private final long[] sumsByBucket;

  // The totals of the high and of the low bits of the buckets' sums.
  private final long[] highTotals;
  private final long[] lowTotals;

  private final BitSet staleBuckets = new BitSet();
  private final double[] components;
  private boolean areAllStale = true;

  /** The first member, unless a revision may have replaced it. */
  private int pivotSlot = NO_SLOT;

  public BarMoments(int argumentCount, int width) {
    this.argumentCount = argumentCount;
    moments = new Moments(argumentCount);
    productCount = BucketSummarizer.countProducts(argumentCount);
    bucketCount = Math.ceilDiv(width, BucketSummarizer.SLOT_COUNT);
    pivots = new double[argumentCount];
    scales = new double[argumentCount];
    exponents = new short[argumentCount];
    exponentsByBucket = new short[bucketCount * argumentCount];
    sumsByBucket = new long[bucketCount * productCount];
    highTotals = new long[productCount];
    lowTotals = new long[productCount];
    components = new double[moments.getComponentCount()];
  }

  /** {@code keyOrder} compares two slots by their keys. */
  public void markStale(int slot, IntBinaryOperator keyOrder) {
    staleBuckets.set(slot / BucketSummarizer.SLOT_COUNT);
    if (pivotSlot != NO_SLOT && keyOrder.applyAsInt(slot, pivotSlot) <= 0) {
      pivotSlot = NO_SLOT;
    }
  }

  public void markAllStale() {
    areAllStale = true;
    pivotSlot = NO_SLOT;
  }

  /** Returns the components of the sample as of the last refresh. */
  public double[] getComponents() {
    return components;
  }

  /** Reads the stale buckets of the padded {@code rows}, or all if the pivots or scales change. */
  public void refreshSums(double[][] rows, int[] sortedSlots, BucketSummarizer summarizer) {
    if (areAllStale) {
      updatePivots(rows, sortedSlots);
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        loadBucket(rows, bucket, summarizer);
      }
      updateScales();
      staleBuckets.set(0, bucketCount);
    }
    do {
      for (int bucket = staleBuckets.nextSetBit(0);
          bucket >= 0;
          bucket = staleBuckets.nextSetBit(bucket + 1)) {
        loadBucket(rows, bucket, summarizer);
        addToTotals(bucket, -1);
        summarizer.sumProducts(sumsByBucket, bucket * productCount);
        addToTotals(bucket, 1);
      }
      staleBuckets.set(0, bucketCount);
    } while ((pivotSlot == NO_SLOT && hasMembers() && updatePivots(rows, sortedSlots))
        || updateScales());
    staleBuckets.clear();
    areAllStale = false;
    convertTotals();
  }

  private boolean hasMembers() {
    return highTotals[0] > 0;
  }

  private void loadBucket(double[][] rows, int bucket, BucketSummarizer summarizer) {
    summarizer.loadBucket(rows, bucket, pivots, scales, exponentsByBucket, bucket * argumentCount);
  }

  /** Returns whether a pivot has changed. Without members, the pivots have no effect. */
  private boolean updatePivots(double[][] rows, int[] sortedSlots) {
    for (int slot : sortedSlots) {
      if (isMember(rows, slot)) {
        pivotSlot = slot;
        boolean isChanged = false;
        for (int argument = 0; argument < argumentCount; argument++) {
          isChanged |= pivots[argument] != rows[argument][slot];
          pivots[argument] = rows[argument][slot];
        }
        return isChanged;
      }
    }
    return false;
  }

  private static boolean isMember(double[][] rows, int slot) {
    for (double[] row : rows) {
      if (Double.isNaN(row[slot])) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether a scale has changed. */
  private boolean updateScales() {
    boolean isChanged = false;
    for (int argument = 0; argument < argumentCount; argument++) {
      int max = BucketSummarizer.MIN_EXPONENT;
      for (int index = argument; index < exponentsByBucket.length; index += argumentCount) {
        max = Math.max(max, exponentsByBucket[index]);
      }
      isChanged |= exponents[argument] != max;
      exponents[argument] = (short) max;
      scales[argument] = Math.scalb(1.0, BucketSummarizer.SCALED_BIT_COUNT - max);
    }
    return isChanged;
  }

  private void addToTotals(int bucket, long sign) {
    for (int product = 0; product < productCount; product++) {
      long sum = sumsByBucket[bucket * productCount + product];
      highTotals[product] += sign * (sum >> LOW_BIT_COUNT);
      lowTotals[product] += sign * (sum & LOW_MASK);
    }
  }

  private void convertTotals() {
    int product = 0;
    components[0] = convertTotal(product++, 0);
    for (int first = 0; first < argumentCount; first++) {
      // A deviation that overflows has the exponent of infinity.
      boolean isFinite = exponents[first] <= Double.MAX_EXPONENT + 1;
      double sum = convertTotal(product++, exponents[first]);
      components[Moments.getPivotIndex(first)] = hasMembers() ? pivots[first] : 0;
      components[moments.getSumIndex(first)] = isFinite ? sum : Double.NaN;
      for (int second = 0; second <= first; second++) {
        components[moments.getProductIndex(first, second)] =
            convertTotal(product++, exponents[first] + exponents[second]);
      }
    }
  }

  /** Both parts are exact as doubles, so their sum is the total, rounded once. */
  private double convertTotal(int product, int exponent) {
    double total = highTotals[product] * (LOW_MASK + 1.0) + lowTotals[product];
    return Math.scalb(total, exponent - 2 * BucketSummarizer.SCALED_BIT_COUNT);
  }
}
