package io.fenceline.flow.kernel;

/**
 * The quantile function of the standard normal distribution, by the rational approximations of
 * Wichura (Applied Statistics 37, 1988). Libraries use {@code Math.log}, whose bits can differ
 * between machines.
 */
public final class InverseNormalKernel implements ElementwiseKernel {
  // Coefficients ascend by degree.
  private static final double[] CENTRAL_NUMERATOR = {
    3.3871328727963665,
    133.14166789178438,
    1971.5909503065513,
    13731.69376550946,
    45921.95393154987,
    67265.7709270087,
    33430.57558358813,
    2509.0809287301227
  };
  private static final double[] CENTRAL_DENOMINATOR = {
    1.0,
    42.31333070160091,
    687.1870074920579,
    5394.196021424751,
    21213.794301586597,
    39307.89580009271,
    28729.085735721943,
    5226.495278852854
  };
  private static final double[] TAIL_NUMERATOR = {
    1.4234371107496835,
    4.630337846156546,
    5.769497221460691,
    3.6478483247632045,
    1.2704582524523684,
    0.2417807251774506,
    0.022723844989269184,
    0.0007745450142783414
  };
  private static final double[] TAIL_DENOMINATOR = {
    1.0,
    2.053191626637759,
    1.6763848301838038,
    0.6897673349851,
    0.14810397642748008,
    0.015198666563616457,
    0.0005475938084995345,
    1.0507500716444169e-09
  };
  private static final double[] FAR_TAIL_NUMERATOR = {
    6.657904643501103,
    5.463784911164114,
    1.7848265399172913,
    0.29656057182850487,
    0.026532189526576124,
    0.0012426609473880784,
    2.7115555687434876e-05,
    2.0103343992922881e-07
  };
  private static final double[] FAR_TAIL_DENOMINATOR = {
    1.0,
    0.599832206555888,
    0.1369298809227358,
    0.014875361290850615,
    0.0007868691311456133,
    1.8463183175100548e-05,
    1.421511758316446e-07,
    2.0442631033899397e-15
  };

  @Override
  public void apply(double[][] arguments, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      double p = arguments[0][index];
      result[index] = p > 0 && p < 1 ? computeQuantile(p) : Double.NaN;
    }
  }

  private static double computeQuantile(double p) {
    double offset = p - 0.5;
    if (Math.abs(offset) <= 0.425) {
      return offset
          * evaluateRatio(CENTRAL_NUMERATOR, CENTRAL_DENOMINATOR, 0.180625 - offset * offset);
    }
    double root = Math.sqrt(-StrictMath.log(Math.min(p, 1 - p)));
    return Math.copySign(
        root <= 5
            ? evaluateRatio(TAIL_NUMERATOR, TAIL_DENOMINATOR, root - 1.6)
            : evaluateRatio(FAR_TAIL_NUMERATOR, FAR_TAIL_DENOMINATOR, root - 5),
        offset);
  }

  private static double evaluateRatio(double[] numerator, double[] denominator, double x) {
    double dividend = 0;
    double divisor = 0;
    for (int degree = numerator.length - 1; degree >= 0; degree--) {
      dividend = dividend * x + numerator[degree];
      divisor = divisor * x + denominator[degree];
    }
    return dividend / divisor;
  }
}
