package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The natural logarithm, within 2 ulp. It uses only IEEE arithmetic, so every JVM and processor
 * computes the same bits. Not thread-safe.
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
  private static final double SUBNORMAL_SCALE = 0x1p64;

  private final double[] tail = new double[Lanes.MAX_COUNT];

  @Override
  public void apply(double[][] arguments, double[] result, int count) {
    int end = SPECIES.loopBound(count);
    computeLogarithms(arguments[0], result, end);
    if (end < count) {
      System.arraycopy(arguments[0], end, tail, 0, count - end);
      computeLogarithms(tail, tail, SPECIES.length());
      System.arraycopy(tail, 0, result, end, count - end);
    }
  }

  private static void computeLogarithms(double[] values, double[] result, int count) {
    for (int index = 0; index < count; index += SPECIES.length()) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, values, index);
      // x is 2^exponent * (1 + fraction), with 1 + fraction in [sqrt(1/2), sqrt(2)).
      VectorMask<Double> isSubnormal = x.lt(Double.MIN_NORMAL);
      LongVector bits = x.blend(x.mul(SUBNORMAL_SCALE), isSubnormal).reinterpretAsLongs();
      LongVector shift =
          bits.sub(SQRT_HALF_BITS).lanewise(VectorOperators.ASHR, FRACTION_BIT_COUNT);
      DoubleVector fraction =
          bits.sub(shift.lanewise(VectorOperators.LSHL, FRACTION_BIT_COUNT))
              .reinterpretAsDoubles()
              .sub(1.0);
      DoubleVector exponent =
          shift
              .add(INTEGER_BASE_BITS)
              .reinterpretAsDoubles()
              .sub(
                  DoubleVector.broadcast(SPECIES, INTEGER_BASE)
                      .blend(INTEGER_BASE + SUBNORMAL_SHIFT, isSubnormal));
      // log(1 + fraction) is 2 * atanh(ratio). The series is that of 2 * atanh(ratio) / ratio - 2.
      DoubleVector ratio = fraction.div(fraction.add(2.0));
      DoubleVector s = ratio.mul(ratio);
      DoubleVector series = s.mul(2.0 / 19).add(2.0 / 17).mul(s).add(2.0 / 15).mul(s).add(2.0 / 13);
      series = series.mul(s).add(2.0 / 11).mul(s).add(2.0 / 9).mul(s).add(2.0 / 7);
      series = series.mul(s).add(2.0 / 5).mul(s).add(2.0 / 3).mul(s);
      // 2 * ratio is fraction - ratio * fraction, whose first and largest term is exact.
      DoubleVector correction = exponent.mul(LOG_2_LOW).sub(ratio.mul(fraction.sub(series)));
      DoubleVector logarithm =
          exponent.mul(LOG_2_HIGH).add(fraction.add(correction)).add(x.mul(0.0));
      logarithm.blend(Double.NaN, x.compare(VectorOperators.LE, 0.0)).intoArray(result, index);
    }
  }
}
