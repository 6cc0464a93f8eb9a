package io.fenceline.flow.kernel;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The exponential function, the hyperbolic tangent and powers. Like {@link LogarithmKernel}, they
 * give the same bits everywhere. Not thread-safe.
 */
public final class ExponentialKernels {
  /** Beyond this magnitude of x, exp(x) is 0 or infinite. */
  private static final double EXP_LIMIT = 800;

  /** Beyond this magnitude of x, tanh(x) rounds to -1 or 1. */
  private static final double TANH_LIMIT = 20;

  private static final double INVERSE_LOG_2 = 1 / StrictMath.log(2);
  private static final double MAX_POWER_ERROR = 1e-12;
  private static final int MAX_MULTIPLIED_EXPONENT = 8;

  private final LogarithmKernel logarithm = new LogarithmKernel();
  private double[] exponents = {};

  public void computeExp(double[][] arguments, double[] result, int count) {
    computeParts(arguments[0], EXP_LIMIT, 1, result, count);
    for (int index = 0; index < count; index++) {
      // Each half of the exponent is in the range of normal numbers.
      int exponent = (int) exponents[index];
      int half = exponent >> 1;
      result[index] =
          Nulls.toFiniteOrNull(
              (1 + result[index]) * getPowerOfTwo(half) * getPowerOfTwo(exponent - half));
    }
  }

  public void computeTanh(double[][] arguments, double[] result, int count) {
    computeParts(arguments[0], TANH_LIMIT, 2, result, count);
    int vectorCount = Lanes.IS_WIDE ? Lanes.SPECIES.loopBound(count) : 0;
    for (int index = 0; index < vectorCount; index += Lanes.SPECIES.length()) {
      // The sum's low bits are the biased exponent. A null has a null series, whatever its scale.
      DoubleVector scale =
          DoubleVector.fromArray(Lanes.SPECIES, exponents, index)
              .add(0x1p52 + Double.MAX_EXPONENT)
              .reinterpretAsLongs()
              .lanewise(VectorOperators.LSHL, LogarithmKernel.FRACTION_BIT_COUNT)
              .reinterpretAsDoubles();
      DoubleVector expMinusOne =
          scale.mul(DoubleVector.fromArray(Lanes.SPECIES, result, index)).add(scale.sub(1));
      expMinusOne.div(expMinusOne.add(2)).intoArray(result, index);
    }
    for (int index = vectorCount; index < count; index++) {
      double scale = getPowerOfTwo((int) exponents[index]);
      double expMinusOne = scale * result[index] + (scale - 1);
      result[index] = expMinusOne / (expMinusOne + 2);
    }
  }

  /** Computes exp(y * log(x)), unless y is an integer or the exact power may be representable. */
  public void computePower(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    if (count > 0 && isSmallInteger(y[0]) && Arrays.equals(y, 0, count - 1, y, 1, count)) {
      multiplyRepeatedly(x, (int) y[0], result, count);
      return;
    }
    logarithm.apply(arguments, result, count);
    ArithmeticKernels.multiply(new double[][] {result, y}, result, count);
    computeExp(new double[][] {result}, result, count);
    for (int index = 0; index < count; index++) {
      double power = result[index];
      boolean isInexact = Math.abs(power - (float) power) > MAX_POWER_ERROR * power;
      if (!isInexact || y[index] == Math.rint(y[index])) {
        result[index] = Nulls.toFiniteOrNull(raiseToPower(x[index], y[index]));
      }
    }
  }

  private static boolean isSmallInteger(double y) {
    return y == (int) y && y >= 1 && y <= MAX_MULTIPLIED_EXPONENT;
  }

  /** Equals {@link #raiseToPower} for one exponent, as in {@code pow(x, 2)}. */
  private static void multiplyRepeatedly(double[] x, int exponent, double[] result, int count) {
    Arrays.fill(result, 0, count, 1);
    for (int factorCount = 0; factorCount < exponent; factorCount++) {
      ArithmeticKernels.multiply(new double[][] {result, x}, result, count);
    }
  }

  private static double raiseToPower(double x, double y) {
    if (!isSmallInteger(y)) {
      return Double.isNaN(x) ? x : StrictMath.pow(x, y);
    }
    double power = x;
    for (int factorCount = 1; factorCount < y; factorCount++) {
      power *= x;
    }
    return power;
  }

  /** Writes exp(factor * x) as 2^exponent * (1 + result), with x clipped to [-limit, limit]. */
  private void computeParts(double[] x, double limit, double factor, double[] result, int count) {
    if (exponents.length < count) {
      exponents = new double[result.length];
    }
    for (int index = 0; index < count; index++) {
      result[index] = factor * Math.max(-limit, Math.min(x[index], limit));
    }
    reduceArguments(result, exponents, count);
    computeSeries(result, count);
  }

  private static void reduceArguments(double[] values, double[] exponents, int count) {
    for (int index = 0; index < count; index++) {
      double value = values[index];
      double exponent = Math.rint(value * INVERSE_LOG_2);
      exponents[index] = exponent;
      values[index] =
          value - exponent * LogarithmKernel.LOG_2_HIGH - exponent * LogarithmKernel.LOG_2_LOW;
    }
  }

  /** Computes the Taylor series of exp(r) - 1, for a magnitude of r of at most log(2) / 2. */
  private static void computeSeries(double[] values, int count) {
    for (int index = 0; index < count; index++) {
      double r = values[index];
      double sum = 1.0 / 39_916_800 + r * (1.0 / 479_001_600 + r * (1.0 / 6_227_020_800L));
      sum =
          1.0 / 5_040 + r * (1.0 / 40_320 + r * (1.0 / 362_880 + r * (1.0 / 3_628_800 + r * sum)));
      sum = 1.0 / 2 + r * (1.0 / 6 + r * (1.0 / 24 + r * (1.0 / 120 + r * (1.0 / 720 + r * sum))));
      values[index] = r + r * r * sum;
    }
  }

  private static double getPowerOfTwo(int exponent) {
    return Double.longBitsToDouble(
        (long) (exponent + Double.MAX_EXPONENT) << LogarithmKernel.FRACTION_BIT_COUNT);
  }
}
