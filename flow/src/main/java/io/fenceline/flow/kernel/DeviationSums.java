package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/**
 * Sums a variable's deviations from its first value, and their products with those of itself and of
 * two other variables, in one pass and in the order of {@link Rows#computeSum}. Not thread-safe.
 */
final class DeviationSums {
  static final int PLAIN = 0;
  static final int SQUARES = 1;
  static final int FIRST_PRODUCTS = 2;
  static final int SECOND_PRODUCTS = 3;

  private static final int PART_COUNT = 4;

  /** The interleaved parts of each sum, and room for the other lanes of the last vector. */
  private final double[] parts = new double[SECOND_PRODUCTS * PART_COUNT + Lanes.MAX_COUNT];

  /** Takes the first {@code count} elements, at least one, of rows of equal lengths. */
  void computeSums(double[] x, double[] y, double[] z, int count) {
    int end = count & -PART_COUNT;
    int vectorEnd = Lanes.IS_WIDE ? Math.min(end, (x.length - PART_COUNT) & -PART_COUNT) : 0;
    if (vectorEnd > 0) {
      sumVectors(x, y, z, vectorEnd);
    } else {
      Arrays.fill(parts, 0);
    }
    for (int index = Math.max(0, vectorEnd); index < count; index++) {
      int part = index < end ? index % PART_COUNT : 0;
      double deviation = x[index] - x[0];
      parts[PLAIN * PART_COUNT + part] += deviation;
      parts[SQUARES * PART_COUNT + part] += deviation * deviation;
      parts[FIRST_PRODUCTS * PART_COUNT + part] += deviation * (y[index] - y[0]);
      parts[SECOND_PRODUCTS * PART_COUNT + part] += deviation * (z[index] - z[0]);
    }
  }

  /**
   * Uses only the first four lanes. Vectors of a second shape would mix the JIT's type profiles,
   * and make it allocate those of other kernels.
   */
  private void sumVectors(double[] x, double[] y, double[] z, int end) {
    DoubleVector sums = DoubleVector.zero(SPECIES);
    DoubleVector squares = sums;
    DoubleVector yProducts = sums;
    DoubleVector zProducts = sums;
    double xPivot = x[0];
    double yPivot = y[0];
    double zPivot = z[0];
    for (int index = 0; index < end; index += PART_COUNT) {
      DoubleVector deviation = DoubleVector.fromArray(SPECIES, x, index).sub(xPivot);
      sums = sums.add(deviation);
      squares = squares.add(deviation.mul(deviation));
      yProducts =
          yProducts.add(deviation.mul(DoubleVector.fromArray(SPECIES, y, index).sub(yPivot)));
      zProducts =
          zProducts.add(deviation.mul(DoubleVector.fromArray(SPECIES, z, index).sub(zPivot)));
    }
    sums.intoArray(parts, PLAIN * PART_COUNT);
    squares.intoArray(parts, SQUARES * PART_COUNT);
    yProducts.intoArray(parts, FIRST_PRODUCTS * PART_COUNT);
    zProducts.intoArray(parts, SECOND_PRODUCTS * PART_COUNT);
  }

  double getSum(int sum) {
    int start = sum * PART_COUNT;
    return (parts[start] + parts[start + 1]) + (parts[start + 2] + parts[start + 3]);
  }
}
