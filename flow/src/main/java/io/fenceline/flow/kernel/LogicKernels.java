package io.fenceline.flow.kernel;

import static io.fenceline.flow.kernel.Lanes.SPECIES;

import jdk.incubator.vector.DoubleVector;

/**
 * The element-wise kernels of comparisons and conditions. They compare by {@link Math#signum},
 * which propagates null and which the JIT vectorizes.
 */
public final class LogicKernels {
  private LogicKernels() {}

  public static void testLess(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = Math.max(Math.signum(y[index] - x[index]), 0);
    }
  }

  public static void testGreater(double[][] arguments, double[] result, int count) {
    testLess(new double[][] {arguments[1], arguments[0]}, result, count);
  }

  public static void testUnequal(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = Math.abs(Math.signum(x[index] - y[index]));
    }
  }

  /** SQL's {@code and}: 0 if either argument is 0, even if the other is null. */
  public static void testBoth(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      double trueCount = countIfTrue(x[index]) * countIfTrue(y[index]);
      result[index] = trueCount / (trueCount + countIfFalse(x[index]) + countIfFalse(y[index]));
    }
  }

  /** SQL's {@code or}: 1 if either argument is non-zero, even if the other is null. */
  public static void testEither(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      double trueCount = countIfTrue(x[index]) + countIfTrue(y[index]);
      result[index] = trueCount / (trueCount + countIfFalse(x[index]) * countIfFalse(y[index]));
    }
  }

  private static double countIfTrue(double value) {
    return (int) Math.signum(Math.abs(value));
  }

  private static double countIfFalse(double value) {
    return (int) (1 - Math.signum(Math.abs(value)));
  }

  public static void testBothOrNull(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = Math.signum(Math.min(Math.abs(x[index]), Math.abs(y[index])));
    }
  }

  public static void testEitherOrNull(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    double[] y = arguments[1];
    for (int index = 0; index < count; index++) {
      result[index] = Math.signum(Math.abs(x[index]) + Math.abs(y[index]));
    }
  }

  public static void testZero(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = 1 - Math.signum(Math.abs(x[index]));
    }
  }

  public static void testNull(double[][] arguments, double[] result, int count) {
    double[] x = arguments[0];
    for (int index = 0; index < count; index++) {
      result[index] = 1 - Nulls.countValue(x[index]);
    }
  }

  /** Returns the kernel that is 1 where {@code condition} is 0, and 0 where it is 1. */
  public static ElementwiseKernel negateCondition(ElementwiseKernel condition) {
    return (arguments, result, count) -> {
      condition.apply(arguments, result, count);
      testZero(new double[][] {result}, result, count);
    };
  }

  public static void selectBranch(double[][] arguments, double[] result, int count) {
    double[] conditions = arguments[0];
    double[] a = arguments[1];
    double[] b = arguments[2];
    int index = 0;
    for (; index < SPECIES.loopBound(count); index += SPECIES.length()) {
      DoubleVector condition = DoubleVector.fromArray(SPECIES, conditions, index);
      DoubleVector.fromArray(SPECIES, a, index)
          .blend(DoubleVector.fromArray(SPECIES, b, index), condition.eq(0.0))
          .add(condition.mul(0.0))
          .intoArray(result, index);
    }
    for (; index < count; index++) {
      result[index] = (conditions[index] == 0 ? b[index] : a[index]) + conditions[index] * 0.0;
    }
  }

  public static void coalesce(double[][] arguments, double[] result, int count) {
    for (int argument = 1; argument < arguments.length; argument++) {
      replaceNulls(argument == 1 ? arguments[0] : result, arguments[argument], result, count);
    }
  }

  private static void replaceNulls(double[] x, double[] replacements, double[] result, int count) {
    int index = 0;
    for (; index < SPECIES.loopBound(count); index += SPECIES.length()) {
      DoubleVector values = DoubleVector.fromArray(SPECIES, x, index);
      DoubleVector.fromArray(SPECIES, replacements, index)
          .blend(values, values.abs().lt(Double.POSITIVE_INFINITY))
          .intoArray(result, index);
    }
    for (; index < count; index++) {
      result[index] = Nulls.replaceIfNull(x[index], replacements[index]);
    }
  }
}
