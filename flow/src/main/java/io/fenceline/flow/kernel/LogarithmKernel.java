package io.fenceline.flow.kernel;

/**
 * The natural logarithm, within 2 ulp. It uses only IEEE arithmetic, so every JVM and processor
 * computes the same bits, and the JIT vectorizes all but the first loop. Not thread-safe.
 */
public final class LogarithmKernel implements ElementwiseKernel {
  /** The high 32 bits of log(2), whose product with an exponent is exact. */
  static final double LOG_2_HIGH = 0x1.62e42feep-1;

  static final double LOG_2_LOW = 0x1.a39ef35793c76p-33;
  static final int FRACTION_BIT_COUNT = 52;

  private static final long SQRT_HALF_BITS = Double.doubleToRawLongBits(Math.sqrt(0.5));

  private double[] exponents = {};
  private double[] fractions = {};
  private double[] ratios = {};

  @Override
  public void apply(double[][] arguments, double[] result, int count) {
    if (exponents.length < count) {
      exponents = new double[result.length];
      fractions = new double[result.length];
      ratios = new double[result.length];
    }
    splitValues(arguments[0], exponents, fractions, count);
    computeRatios(fractions, ratios, count);
    computeSeries(ratios, result, count);
    combineTerms(exponents, fractions, ratios, result, count);
  }

  /** Writes x as 2^exponent * (1 + fraction), with 1 + fraction in [sqrt(1/2), sqrt(2)). */
  private static void splitValues(double[] x, double[] exponents, double[] fractions, int count) {
    for (int index = 0; index < count; index++) {
      double value = x[index];
      double exponentOffset = value * 0.0;
      if (value < Double.MIN_NORMAL) {
        exponentOffset = value > 0 ? -64 : Double.NaN;
        value *= 0x1p64;
      }
      long bits = Double.doubleToRawLongBits(value);
      long exponent = (bits - SQRT_HALF_BITS) >> FRACTION_BIT_COUNT;
      exponents[index] = (int) exponent + exponentOffset;
      fractions[index] = Double.longBitsToDouble(bits - (exponent << FRACTION_BIT_COUNT)) - 1;
    }
  }

  /** log(1 + fraction) is 2 * atanh(ratio). */
  private static void computeRatios(double[] fractions, double[] ratios, int count) {
    for (int index = 0; index < count; index++) {
      ratios[index] = fractions[index] / (fractions[index] + 2);
    }
  }

  /** Computes the Taylor series of 2 * atanh(ratio) / ratio - 2. */
  private static void computeSeries(double[] ratios, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      double s = ratios[index] * ratios[index];
      double high = 2.0 / 13 + s * (2.0 / 15 + s * (2.0 / 17 + s * (2.0 / 19)));
      result[index] =
          s * (2.0 / 3 + s * (2.0 / 5 + s * (2.0 / 7 + s * (2.0 / 9 + s * (2.0 / 11 + s * high)))));
    }
  }

  /** Uses 2 * ratio = fraction - ratio * fraction, whose first and largest term is exact. */
  private static void combineTerms(
      double[] exponents, double[] fractions, double[] ratios, double[] series, int count) {
    for (int index = 0; index < count; index++) {
      double exponent = exponents[index];
      double fraction = fractions[index];
      double correction = exponent * LOG_2_LOW - ratios[index] * (fraction - series[index]);
      series[index] = exponent * LOG_2_HIGH + (fraction + correction);
    }
  }
}
