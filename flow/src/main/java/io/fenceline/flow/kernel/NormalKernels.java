package io.fenceline.flow.kernel;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;

/**
 * The standard normal distribution. Its tail is a Taylor series around the nearest point of a
 * table, which keeps the relative error below 1e-12 until the tail underflows.
 */
public final class NormalKernels {
  private static final int POINTS_PER_UNIT = 64;
  private static final int MAX_MAGNITUDE = 39;
  private static final int TAYLOR_TERM_COUNT = 12;
  private static final int TABLE_TERM_COUNT = 200;
  private static final double DENSITY_AT_ZERO = 1 / Math.sqrt(2 * Math.PI);

  private static final double[] DENSITIES = tabulateFunction(NormalKernels::computeDensity);
  private static final double[] TAILS = tabulateFunction(NormalKernels::computeTablePoint);

  private NormalKernels() {}

  public static void computeDensity(double[][] arguments, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] = computeDensity(arguments[0][index]);
    }
  }

  private static double computeDensity(double x) {
    return DENSITY_AT_ZERO * StrictMath.exp(-0.5 * x * x);
  }

  public static void computeProbability(double[][] arguments, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      double x = arguments[0][index];
      double tail = computeTail(Math.min(Math.abs(x), MAX_MAGNITUDE));
      result[index] = x < 0 ? tail : 1 - tail;
    }
  }

  /** The density's derivatives are Hermite polynomials times the density. */
  private static double computeTail(double z) {
    int point = (int) (z * POINTS_PER_UNIT + 0.5);
    double center = (double) point / POINTS_PER_UNIT;
    double offset = z - center;
    double previousPolynomial = 0;
    double polynomial = 1;
    double power = offset;
    double integral = 0;
    for (int degree = 0; degree < TAYLOR_TERM_COUNT; degree++) {
      integral += polynomial * power;
      double nextPolynomial = center * polynomial - degree * previousPolynomial;
      previousPolynomial = polynomial;
      polynomial = nextPolynomial;
      power *= -offset / (degree + 2);
    }
    return Math.max(0, TAILS[point] - DENSITIES[point] * integral);
  }

  /** Sums a power series near 0, and evaluates Laplace's continued fraction beyond. */
  private static double computeTablePoint(double z) {
    double value = z;
    if (z < 1.5) {
      for (int term = TABLE_TERM_COUNT; term > 0; term--) {
        value = z + value * z * z / (2 * term + 1);
      }
      return 0.5 - computeDensity(z) * value;
    }
    for (int term = TABLE_TERM_COUNT; term > 0; term--) {
      value = z + term / value;
    }
    return computeDensity(z) / value;
  }

  private static double[] tabulateFunction(DoubleUnaryOperator function) {
    double[] values = new double[MAX_MAGNITUDE * POINTS_PER_UNIT + 1];
    Arrays.setAll(values, point -> function.applyAsDouble((double) point / POINTS_PER_UNIT));
    return values;
  }
}
