package io.fenceline.flow.kernel;

/**
 * The element-wise kernels of arithmetic. Each has its own loop, because the JIT does not vectorize
 * a loop that calls a function argument.
 */
public final class ArithmeticKernels {
  private ArithmeticKernels() {}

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
    Rows.divideRows(arguments[0], arguments[1], result, count);
  }

  public static void copyValues(double[][] arguments, double[] result, int count) {
    System.arraycopy(arguments[0], 0, result, 0, count);
  }

  public static void negate(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = 0.0 - x[index];
    }
  }

  public static void computeAbsoluteValue(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = Math.abs(x[index]);
    }
  }

  public static void computeSign(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = Math.signum(x[index]);
    }
  }

  public static void computeFloor(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = Math.floor(x[index]);
    }
  }

  public static void roundValues(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = Math.rint(x[index]) + 0.0;
    }
  }

  public static void computeSquareRoot(double[][] arguments, double[] result, int count) {
    Rows.computeSquareRoots(arguments[0], result, count);
  }

  public static void selectLeast(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = Math.min(x[index], y[index]);
    }
  }

  public static void selectGreatest(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = Math.max(x[index], y[index]);
    }
  }

  public static void clip(double[][] arguments, double[] result, int count) {
    selectGreatest(arguments, result, count);
    selectLeast(new double[][] {result, arguments[2]}, result, count);
  }
}
