package io.fenceline.reference;

import io.fenceline.flow.kernel.FailureKernels;
import java.util.Arrays;

/** The element-wise operators on single values. */
final class ReferenceElementwise {
  private ReferenceElementwise() {}

  static boolean isTrue(double condition) {
    return !Double.isNaN(condition) && condition != 0;
  }

  static double toFiniteOrNull(double value) {
    return Double.isFinite(value) ? value : Double.NaN;
  }

  static boolean isComplete(double[] values) {
    for (double value : values) {
      if (Double.isNaN(value)) {
        return false;
      }
    }
    return true;
  }

  static double evaluateCall(String name, double[] arguments) {
    return switch (name) {
      case "is_null" -> Double.isNaN(arguments[0]) ? 1 : 0;
      case "coalesce" ->
          Arrays.stream(arguments).filter(Double::isFinite).findFirst().orElse(Double.NaN);
      case "and" ->
          arguments[0] == 0 || arguments[1] == 0 ? 0 : isComplete(arguments) ? 1 : Double.NaN;
      case "or" ->
          isTrue(arguments[0]) || isTrue(arguments[1]) ? 1 : isComplete(arguments) ? 0 : Double.NaN;
      case "if" ->
          Double.isNaN(arguments[0]) ? Double.NaN : arguments[isTrue(arguments[0]) ? 1 : 2];
      default ->
          isComplete(arguments) ? toFiniteOrNull(evaluateComplete(name, arguments)) : Double.NaN;
    };
  }

  private static double evaluateComplete(String name, double[] arguments) {
    double x = arguments[0];
    double y = arguments[arguments.length - 1];
    return switch (name) {
      case "+" -> x + y;
      case "-" -> x - y;
      case "*" -> x * y;
      case "/" -> x / y;
      case "negate" -> -x;
      case "float64" -> x;
      case "#rounded" -> Math.abs(x) >= 0x1p53 ? 1 : Double.NaN;
      case "abs" -> Math.abs(x);
      case "sign" -> Math.signum(x);
      case "floor" -> Math.floor(x);
      case "round" -> Math.rint(x) + 0.0;
      case "normal_cdf" ->
          x < 0 ? computeNormalTail(Math.min(-x, 40)) : 1 - computeNormalTail(Math.min(x, 40));
      case "normal_pdf" -> StrictMath.exp(-x * x / 2) / Math.sqrt(2 * Math.PI);
      case "#if_present" -> x;
      case "#result" -> FailureKernels.isFailure(x) ? Double.NaN : x;
      case "#dropped_position" ->
          x != 0 ? FailureKernels.encodeFailure("cs_optimize has no weight for a key") : Double.NaN;
      case "#failure" -> FailureKernels.isFailure(x) ? FailureKernels.toFlag(x) : Double.NaN;
      case "sqrt" -> Math.sqrt(x);
      case "log" -> StrictMath.log(x);
      case "exp" -> StrictMath.exp(x);
      case "tanh" -> StrictMath.tanh(x);
      case "inverse_normal" -> x > 0 && x < 1 ? findNormalQuantile(x) : Double.NaN;
      case "pow" -> StrictMath.pow(x, y);
      case "least" -> Math.min(x, y);
      case "greatest" -> Math.max(x, y);
      case "clip" -> Math.min(Math.max(x, arguments[1]), y);
      default -> evaluateCondition(name, x, y) ? 1 : 0;
    };
  }

  private static double findNormalQuantile(double p) {
    double low = 0;
    double high = 40;
    for (int step = 0; step < 60; step++) {
      double middle = (low + high) / 2;
      if (computeNormalTail(middle) > Math.min(p, 1 - p)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return p < 0.5 ? -low : low;
  }

  /** Returns P(Z > z) for z >= 0, by a power series near 0 and a continued fraction beyond. */
  private static double computeNormalTail(double z) {
    double density = StrictMath.exp(-z * z / 2) / Math.sqrt(2 * Math.PI);
    double sum = z;
    for (int degree = 100; degree > 0; degree--) {
      sum = z < 2 ? z + sum * z * z / (2 * degree + 1) : z + degree / sum;
    }
    return z < 2 ? 0.5 - density * sum : density / sum;
  }

  private static boolean evaluateCondition(String name, double x, double y) {
    return switch (name) {
      case "<" -> x < y;
      case "<=" -> x <= y;
      case ">" -> x > y;
      case ">=" -> x >= y;
      case "==" -> x == y;
      case "!=" -> x != y;

      case "not" -> x == 0;
      default -> throw new UnsupportedOperationException(name + " has no reference");
    };
  }
}
