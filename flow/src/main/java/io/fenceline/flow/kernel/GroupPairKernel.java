package io.fenceline.flow.kernel;

import java.util.HashMap;
import java.util.Map;

/**
 * Gives each distinct pair of values a code. Like the code of a string, it has equality but no
 * order, and is valid only in one evaluator. Not thread-safe.
 */
public final class GroupPairKernel implements ElementwiseKernel {
  private record Pair(double first, double second) {}

  private final Map<Pair, Integer> codes = new HashMap<>();

  @Override
  public void apply(double[][] arguments, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      double first = arguments[0][index] + 0.0;
      double second = arguments[1][index] + 0.0;
      result[index] =
          Double.isNaN(first) || Double.isNaN(second)
              ? Double.NaN
              : codes.computeIfAbsent(new Pair(first, second), _ -> codes.size());
    }
  }
}
