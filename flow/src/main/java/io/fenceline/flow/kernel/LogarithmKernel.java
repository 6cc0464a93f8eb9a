package io.fenceline.flow.kernel;

/**
 * The natural logarithm, within 2 ulp. It uses only IEEE arithmetic, so every JVM and processor
 * computes the same bits, and the JIT vectorizes its loops. Not thread-safe.
 */
public final class LogarithmKernel implements ElementwiseKernel {
  /** The high 32 bits of log(2), whose product with an exponent is exact. */
  static final double LOG_2_HIGH = 0x1.62e42feep-1;

  static final double LOG_2_LOW = 0x1.a39ef35793c76p-33;
  static final int FRACTION_BIT_COUNT = 52;

  private static final long SQRT_HALF_BITS = Double.doubleToRawLongBits(Math.sqrt(0.5));

  /** Adding an integer to its bits adds that integer to this number. */
  private static final double INTEGER_BASE = 0x1.8p52;

  private static final long INTEGER_BASE_BITS = Double.doubleToRawLongBits(INTEGER_BASE);
  private static final int SUBNORMAL_SHIFT = 64;

  private final BitChunk significandChunk = new BitChunk();
  private final BitChunk exponentChunk = new BitChunk();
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
    splitValues(arguments[0], count);
    computeRatios(fractions, ratios, count);
    computeSeries(ratios, result, count);
    combineTerms(exponents, fractions, ratios, result, count);
  }

  /** Writes x as 2^exponent * (1 + fraction), with 1 + fraction in [sqrt(1/2), sqrt(2)). */
  private void splitValues(double[] x, int count) {
    for (int start = 0; start < count; start += BitChunk.LENGTH) {
      int length = Math.min(BitChunk.LENGTH, count - start);
      significandChunk.loadValues(x, start, length);
      normalizeSubnormals(significandChunk.bits, length);
      splitBits(significandChunk.bits, exponentChunk.bits, length);
      significandChunk.storeValues(fractions, start, length);
      exponentChunk.storeValues(exponents, start, length);
    }
    finishSplit(x, exponents, fractions, count);
  }

  /** Gives each positive subnormal number a leading 1, and an exponent field of 0 or less. */
  private static void normalizeSubnormals(long[] bits, int count) {
    for (int index = 0; index < count; index++) {
      if ((bits[index] - 1) >>> FRACTION_BIT_COUNT == 0) {
        double scaled = Math.scalb(Double.longBitsToDouble(bits[index]), SUBNORMAL_SHIFT);
        bits[index] =
            Double.doubleToRawLongBits(scaled) - ((long) SUBNORMAL_SHIFT << FRACTION_BIT_COUNT);
      }
    }
  }

  private static void splitBits(long[] bits, long[] exponentBits, int count) {
    for (int index = 0; index < count; index++) {
      long exponent = (bits[index] - SQRT_HALF_BITS) >> FRACTION_BIT_COUNT;
      bits[index] -= exponent << FRACTION_BIT_COUNT;
      exponentBits[index] = INTEGER_BASE_BITS + exponent;
    }
  }

  /** Also makes the exponent null unless x is positive. */
  private static void finishSplit(double[] x, double[] exponents, double[] fractions, int count) {
    for (int index = 0; index < count; index++) {
      double exponent = exponents[index] - INTEGER_BASE + x[index] * 0.0;
      double fraction = fractions[index] - 1;
      exponents[index] = Nulls.keepUnlessNegative(Math.signum(x[index]) - 1, exponent);
      fractions[index] = fraction;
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
