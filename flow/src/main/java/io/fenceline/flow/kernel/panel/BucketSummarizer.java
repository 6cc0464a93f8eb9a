package io.fenceline.flow.kernel.panel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Sums the products of the members' deviations over one bucket of consecutive slots, in fixed
 * point. Variable 0 is the constant 1, so that its products are the count and the plain sums. Not
 * thread-safe.
 */
public final class BucketSummarizer {
  /** A revision reads this many values of each variable, and a bar keeps sums for each bucket. */
  public static final int SLOT_COUNT = 64;

  /** A scaled deviation is below 2 to this power, so a product rounds to an integer of 50 bits. */
  static final int SCALED_BIT_COUNT = 25;

  /** The least exponent whose scale is finite. */
  static final int MIN_EXPONENT = Double.MIN_EXPONENT + SCALED_BIT_COUNT;

  /** Adding it rounds a number to an integer, which is then the difference of the bits. */
  private static final double INTEGER_BASE = 0x1.8p52;

  private final double[][] deviations;
  private int length;

  public BucketSummarizer(int argumentCount) {
    deviations = new double[1 + argumentCount][SLOT_COUNT];
  }

  /** Returns the number of sums of a bucket. */
  public static int countProducts(int argumentCount) {
    return (argumentCount + 1) * (argumentCount + 2) / 2;
  }

  /**
   * Loads the deviations of a bucket of padded rows. From {@code offset} on, {@code exponents}
   * receives for each argument the least power of 2 that exceeds their magnitudes.
   */
  void loadBucket(
      double[][] rows,
      int bucket,
      double[] pivots,
      double[] scales,
      short[] exponents,
      int offset) {
    int start = bucket * SLOT_COUNT;
    length = Math.min(SLOT_COUNT, rows[0].length - start);
    findMembers(rows, start);
    for (int argument = 0; argument < rows.length; argument++) {
      double max =
          loadDeviations(
              rows[argument], start, pivots[argument], scales[argument], deviations[1 + argument]);
      exponents[offset + argument] = (short) Math.max(MIN_EXPONENT, Math.getExponent(max) + 1);
    }
  }

  private void findMembers(double[][] rows, int start) {
    for (int index = 0; index < length; index += SPECIES.length()) {
      DoubleVector constant = DoubleVector.broadcast(SPECIES, (double) (1 << SCALED_BIT_COUNT));
      for (double[] row : rows) {
        DoubleVector x = DoubleVector.fromArray(SPECIES, row, start + index);
        constant = constant.blend(0.0, x.compare(VectorOperators.NE, x));
      }
      constant.intoArray(deviations[0], index);
    }
  }

  /** Returns the greatest magnitude before scaling. */
  private double loadDeviations(
      double[] row, int start, double pivot, double scale, double[] result) {
    LongVector maxBits = DoubleVector.zero(SPECIES).reinterpretAsLongs();
    for (int index = 0; index < length; index += SPECIES.length()) {
      DoubleVector deviation =
          DoubleVector.fromArray(SPECIES, row, start + index)
              .sub(pivot)
              .blend(0.0, DoubleVector.fromArray(SPECIES, deviations[0], index).eq(0.0));
      maxBits = maxBits.max(deviation.abs().reinterpretAsLongs());
      deviation.mul(scale).intoArray(result, index);
    }
    return Double.longBitsToDouble(maxBits.reduceLanes(VectorOperators.MAX));
  }

  /** Writes the sums of the loaded bucket: the lower triangle of the products, row by row. */
  void sumProducts(long[] sums, int offset) {
    for (int first = 0; first < deviations.length; first++) {
      for (int second = 0; second <= first; second++) {
        sums[offset++] = sumProducts(deviations[first], deviations[second]);
      }
    }
  }

  private long sumProducts(double[] x, double[] y) {
    LongVector bits = DoubleVector.zero(SPECIES).reinterpretAsLongs();
    for (int index = 0; index < length; index += SPECIES.length()) {
      DoubleVector product =
          DoubleVector.fromArray(SPECIES, x, index).mul(DoubleVector.fromArray(SPECIES, y, index));
      bits = bits.add(product.add(INTEGER_BASE).reinterpretAsLongs());
    }
    return bits.reduceLanes(VectorOperators.ADD)
        - length * Double.doubleToRawLongBits(INTEGER_BASE);
  }
}
