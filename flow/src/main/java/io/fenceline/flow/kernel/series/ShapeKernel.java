package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.Workspace;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The sample skewness or excess kurtosis, with the corrections for bias.
 *
 * <p>A state is the count, a pivot, and the sums of the first four powers of x - pivot. The pivot
 * is the first observation, so a constant sample gives exact zeros.
 */
public record ShapeKernel(boolean isKurtosis) implements ReductionKernel {
  /** Below this sum of squares, the fourth powers lose precision to underflow. */
  private static final double MIN_SQUARE_SUM = 1e-140;

  @Override
  public int getComponentCount(int argumentCount) {
    return 6;
  }

  @Override
  public void mergeParts(Parts parts, boolean skipsNulls, double[][] state, int start, int end) {
    VectorMask<Double> skipped = SPECIES.maskAll(skipsNulls);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    for (int index = start; index < end; index += SPECIES.length()) {
      DoubleVector counts = zero;
      DoubleVector pivots = zero;
      DoubleVector sums = zero;
      DoubleVector squares = zero;
      DoubleVector cubes = zero;
      DoubleVector fourths = zero;
      for (int part = 0; part < parts.getPartCount(); part++) {
        DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getRow(part, 0), index);
        if (parts.isBar(part)) {
          VectorMask<Double> isNull = x.compare(VectorOperators.NE, x).and(skipped);
          DoubleVector weight = one.blend(zero, isNull);
          x = x.blend(zero, isNull);
          pivots = pivots.blend(x, counts.eq(zero));
          DoubleVector deviation = x.sub(pivots).mul(weight);
          DoubleVector square = deviation.mul(deviation);
          counts = counts.add(weight);
          sums = sums.add(deviation);
          squares = squares.add(square);
          cubes = cubes.add(square.mul(deviation));
          fourths = fourths.add(square.mul(square));
        } else {
          DoubleVector newerPivots = DoubleVector.fromArray(SPECIES, parts.getRow(part, 1), index);
          DoubleVector s1 = DoubleVector.fromArray(SPECIES, parts.getRow(part, 2), index);
          DoubleVector s2 = DoubleVector.fromArray(SPECIES, parts.getRow(part, 3), index);
          DoubleVector s3 = DoubleVector.fromArray(SPECIES, parts.getRow(part, 4), index);
          DoubleVector s4 = DoubleVector.fromArray(SPECIES, parts.getRow(part, 5), index);
          pivots = pivots.blend(newerPivots, counts.eq(zero));
          DoubleVector shift = newerPivots.sub(pivots);
          // Four rounds of s[k] += shift * s[k - 1] expand the binomials.
          s4 = s4.add(shift.mul(s3));
          s3 = s3.add(shift.mul(s2));
          s2 = s2.add(shift.mul(s1));
          s1 = s1.add(shift.mul(x));
          s4 = s4.add(shift.mul(s3));
          s3 = s3.add(shift.mul(s2));
          s2 = s2.add(shift.mul(s1));
          s4 = s4.add(shift.mul(s3));
          s3 = s3.add(shift.mul(s2));
          counts = counts.add(x);
          sums = sums.add(s1);
          squares = squares.add(s2);
          cubes = cubes.add(s3);
          fourths = fourths.add(s4.add(shift.mul(s3)));
        }
      }
      counts.intoArray(state[0], index);
      pivots.intoArray(state[1], index);
      sums.intoArray(state[2], index);
      squares.intoArray(state[3], index);
      cubes.intoArray(state[4], index);
      fourths.intoArray(state[5], index);
    }
  }

  @Override
  public double[] computeValues(double[][] state, History history, Workspace workspace) {
    double[] values = workspace.allocateRow();
    int count = workspace.getCount();
    for (int index = 0; index < count; index++) {
      double n = state[0][index];
      double mean = state[2][index] / n;
      double squares = state[3][index] - mean * state[2][index];
      double cubes = state[4][index] - mean * (3 * squares + mean * state[2][index]);
      double fourths =
          state[5][index] - mean * (4 * cubes + mean * (6 * squares + mean * state[2][index]));
      boolean isDefined =
          n >= (isKurtosis ? 4 : 3)
              && squares >= MIN_SQUARE_SUM
              && fourths < Double.POSITIVE_INFINITY
              && squares * squares < Double.POSITIVE_INFINITY;
      values[index] =
          isDefined
              ? computeStatistic(isKurtosis, n, squares, isKurtosis ? fourths : cubes)
              : Double.NaN;
    }
    return values;
  }

  /** The sums are those of the centered values' squares, and of their cubes or fourth powers. */
  static double computeStatistic(boolean isKurtosis, double n, double squareSum, double powerSum) {
    double variance = squareSum / (n - 1);
    return isKurtosis
        ? (n * (n + 1) / (n - 1) * powerSum / (variance * variance) - 3 * (n - 1) * (n - 1))
            / ((n - 2) * (n - 3))
        : n / ((n - 1) * (n - 2)) * powerSum / (variance * Math.sqrt(variance));
  }
}
