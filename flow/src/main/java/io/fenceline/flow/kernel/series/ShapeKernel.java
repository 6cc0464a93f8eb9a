package io.fenceline.flow.kernel.series;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import io.fenceline.flow.kernel.NoiseFloor;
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
public final class ShapeKernel implements ReductionKernel {
  /** Below this sum of squares, the fourth powers lose precision to underflow. */
  private static final double MIN_SQUARE_SUM = 1e-140;

  private final boolean isKurtosis;
  private final boolean hasNoiseFloor;

  public ShapeKernel(boolean isKurtosis, boolean hasNoiseFloor) {
    this.hasNoiseFloor = hasNoiseFloor;
    this.isKurtosis = isKurtosis;
  }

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
      int lane = parts.getLane(index);
      int endPart = parts.getEndPart(index);
      for (int part = parts.getFirstPart(index); part < endPart; part++) {
        int source = parts.getOffset(part) + lane;
        if (parts.isBar(part)) {
          DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getBarRow(part, 0), source);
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
          DoubleVector x = DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 0), source);
          DoubleVector newerPivots =
              DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 1), source);
          DoubleVector s1 = DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 2), source);
          DoubleVector s2 = DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 3), source);
          DoubleVector s3 = DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 4), source);
          DoubleVector s4 = DoubleVector.fromArray(SPECIES, parts.getBlockRow(part, 5), source);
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
      int target = parts.getTarget(index);
      counts.intoArray(state[0], target);
      pivots.intoArray(state[1], target);
      sums.intoArray(state[2], target);
      squares.intoArray(state[3], target);
      cubes.intoArray(state[4], target);
      fourths.intoArray(state[5], target);
    }
  }

  @Override
  public PartMerger createTileMerger() {
    return TileMergers.createCopy(ShapeKernel.class, isKurtosis, hasNoiseFloor);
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
              && !(hasNoiseFloor && NoiseFloor.isNoise(squares / n, state[1][index]))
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
