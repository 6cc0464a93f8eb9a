package io.fenceline.flow.kernel;

import java.util.HashMap;
import java.util.Map;

/**
 * Gives each distinct pair of values a code. Like the code of a string, it has equality but no
 * order, and is valid only in one evaluator. A pair that no retained bar has is forgotten. Not
 * thread-safe.
 */
public final class GroupPairKernel implements ElementwiseKernel {
  private record Pair(double first, double second) {}

  private Map<Pair, Long> codes = new HashMap<>();
  private Map<Pair, Long> olderCodes = Map.of();
  private long nextCode;
  private long generationEnd = Long.MIN_VALUE;

  /** Keeps a code for at least {@code barCount} bars after the last step that used it. */
  public void expireCodes(long step, long barCount) {
    if (step > generationEnd) {
      olderCodes = codes;
      codes = new HashMap<>();
      generationEnd = step + barCount;
    }
  }

  int getCodeCount() {
    return codes.size() + olderCodes.size();
  }

  @Override
  public void apply(double[][] arguments, double[] result, int count) {
    for (int index = 0; index < count; index++) {
      double first = arguments[0][index] + 0.0;
      double second = arguments[1][index] + 0.0;
      result[index] =
          Double.isNaN(first) || Double.isNaN(second)
              ? Double.NaN
              : codes.computeIfAbsent(new Pair(first, second), this::findCode);
    }
  }

  private Long findCode(Pair pair) {
    Long code = olderCodes.get(pair);
    return code == null ? nextCode++ : code;
  }
}
