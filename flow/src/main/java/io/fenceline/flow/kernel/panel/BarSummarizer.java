package io.fenceline.flow.kernel.panel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Sums the products of the members' deviations over one tile of consecutive slots, in fixed point.
 * Variable 0 is the constant 1, so that its products are the count and the plain sums. Not
 * thread-safe.
 */
public final class BarSummarizer {
  /**
   * The deviations of a tile stay in the first-level cache, and a sum of its products fits a long.
   */
  static final int TILE_LENGTH = 256;

  /** A scaled deviation is below 2 to this power, so a product rounds to an integer of 50 bits. */
  static final int SCALED_BIT_COUNT = 25;

  /** The scaled value of the constant. */
  static final double SCALED_ONE = 1 << SCALED_BIT_COUNT;

  /** Adding it rounds a number to an integer, which is then the difference of the bits. */
  private static final double INTEGER_BASE = 0x1.8p52;

  private static final long INTEGER_BASE_BITS = Double.doubleToRawLongBits(INTEGER_BASE);

  private final double[][] deviations;
  private int start;
  private int length;

  public BarSummarizer(int argumentCount) {
    deviations = new double[1 + argumentCount][TILE_LENGTH];
  }

  /** Returns the product of two scaled deviations as {@link #sumProducts} counts it. */
  static long roundProduct(double x, double y) {
    return Double.doubleToRawLongBits(x * y + INTEGER_BASE) - INTEGER_BASE_BITS;
  }

  /** Finds the members of the padded {@code rows} in the tile from {@code firstSlot} on. */
  void selectTile(double[][] rows, int firstSlot) {
    start = firstSlot;
    length = Math.min(TILE_LENGTH, rows[0].length - start);
    for (int index = 0; index < length; index += SPECIES.length()) {
      DoubleVector constant = DoubleVector.broadcast(SPECIES, SCALED_ONE);
      for (double[] row : rows) {
        DoubleVector x = DoubleVector.fromArray(SPECIES, row, start + index);
        constant = constant.blend(0.0, x.compare(VectorOperators.NE, x));
      }
      constant.intoArray(deviations[0], index);
    }
  }

  /** Returns the greatest distance of a member from {@code pivot}. */
  double findMaxDeviation(double[] row, double pivot) {
    LongVector maxBits = DoubleVector.zero(SPECIES).reinterpretAsLongs();
    for (int index = 0; index < length; index += SPECIES.length()) {
      DoubleVector deviation =
          DoubleVector.fromArray(SPECIES, row, start + index)
              .sub(pivot)
              .blend(0.0, DoubleVector.fromArray(SPECIES, deviations[0], index).eq(0.0));
      maxBits = maxBits.max(deviation.abs().reinterpretAsLongs());
    }
    return Double.longBitsToDouble(maxBits.reduceLanes(VectorOperators.MAX));
  }

  /**
   * Scales the deviations of {@code variable}, and returns how many are at least half of their
   * bound.
   */
  int loadDeviations(int variable, double[] row, double pivot, double scale) {
    double[] result = deviations[variable];
    int largeCount = 0;
    for (int index = 0; index < length; index += SPECIES.length()) {
      DoubleVector scaled =
          DoubleVector.fromArray(SPECIES, row, start + index)
              .sub(pivot)
              .blend(0.0, DoubleVector.fromArray(SPECIES, deviations[0], index).eq(0.0))
              .mul(scale);
      largeCount += scaled.abs().compare(VectorOperators.GE, SCALED_ONE / 2).trueCount();
      scaled.intoArray(result, index);
    }
    return largeCount;
  }

  /** Returns the sum of the rounded products of two loaded variables. */
  long sumProducts(int first, int second) {
    double[] x = deviations[first];
    double[] y = deviations[second];
    LongVector bits = DoubleVector.zero(SPECIES).reinterpretAsLongs();
    for (int index = 0; index < length; index += SPECIES.length()) {
      DoubleVector product =
          DoubleVector.fromArray(SPECIES, x, index).mul(DoubleVector.fromArray(SPECIES, y, index));
      bits = bits.add(product.add(INTEGER_BASE).reinterpretAsLongs());
    }
    return bits.reduceLanes(VectorOperators.ADD) - length * INTEGER_BASE_BITS;
  }
}
