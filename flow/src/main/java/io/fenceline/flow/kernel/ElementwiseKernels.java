package io.fenceline.flow.kernel;

import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** The element-wise kernels. Arithmetic has its own loops, which the JIT vectorizes. */
public final class ElementwiseKernels {
  /** A condition on two numbers. */
  public interface Comparison {
    boolean test(double x, double y);
  }

  private ElementwiseKernels() {}

  public static void add(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = Nulls.toFiniteOrNull(x[index] + y[index]);
    }
  }

  public static void subtract(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = Nulls.toFiniteOrNull(x[index] - y[index]);
    }
  }

  public static void multiply(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = Nulls.toFiniteOrNull(x[index] * y[index]);
    }
  }

  public static void divide(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = Nulls.toFiniteOrNull(x[index] / y[index]);
    }
  }

  public static void clip(double[][] arguments, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      result[index] =
          Math.min(Math.max(arguments[0][index], arguments[1][index]), arguments[2][index]);
    }
  }

  public static void selectBranch(double[][] arguments, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      double condition = arguments[0][index];
      result[index] =
          Nulls.replaceIfNull(condition, arguments[condition != 0 ? 1 : 2][index], Double.NaN);
    }
  }

  public static void coalesce(double[][] arguments, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      double value = Double.NaN;
      for (double[] argument : arguments) {
        value = Nulls.replaceIfNull(value, value, argument[index]);
      }
      result[index] = value;
    }
  }

  public static void testNull(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = 1 - Nulls.countValue(x[index]);
    }
  }

  /** Creates a kernel that is null if its argument is. */
  public static ElementwiseKernel fromUnary(DoubleUnaryOperator function) {
    return (arguments, result, count) -> {
      double[] x = arguments[0];
      for (int index = 0; index < count; index++) {
        result[index] =
            Double.isNaN(x[index])
                ? Double.NaN
                : Nulls.toFiniteOrNull(function.applyAsDouble(x[index]));
      }
    };
  }

  /** Creates a kernel that is null if either argument is. */
  public static ElementwiseKernel fromBinary(DoubleBinaryOperator function) {
    return (arguments, result, count) -> {
      for (int index = 0; index < count; index++) {
        double x = arguments[0][index];
        double y = arguments[1][index];
        result[index] =
            Double.isNaN(x) || Double.isNaN(y)
                ? Double.NaN
                : Nulls.toFiniteOrNull(function.applyAsDouble(x, y));
      }
    };
  }

  public static ElementwiseKernel fromComparison(Comparison comparison) {
    return fromBinary((x, y) -> comparison.test(x, y) ? 1 : 0);
  }
}
