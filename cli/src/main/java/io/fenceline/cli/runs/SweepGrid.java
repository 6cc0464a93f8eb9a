package io.fenceline.cli.runs;

import io.fenceline.client.runs.RunApi;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Parses the values of {@code --sweep}. */
final class SweepGrid {
  private SweepGrid() {}

  /** Parses comma-separated numbers and inclusive ranges {@code FIRST:LAST[:STEP]}. */
  static List<Double> parseValues(String name, String text) {
    var values = new ArrayList<Double>();
    for (String item : text.split(",", -1)) {
      List<BigDecimal> bounds = parseNumbers(name, item);
      BigDecimal last = bounds.get(Math.min(1, bounds.size() - 1));
      BigDecimal step = bounds.size() > 2 ? bounds.get(2) : BigDecimal.ONE;
      if (step.signum() <= 0 || last.compareTo(bounds.getFirst()) < 0) {
        throw createError(name, item, "a range must ascend by a positive step");
      }
      for (BigDecimal value = bounds.getFirst();
          value.compareTo(last) <= 0;
          value = value.add(step)) {
        if (values.size() == RunApi.MAX_SWEEP_RUN_COUNT) {
          throw createError(
              name, text, "the limit is %d values".formatted(RunApi.MAX_SWEEP_RUN_COUNT));
        }
        values.add(value.doubleValue());
      }
    }
    return values;
  }

  private static List<BigDecimal> parseNumbers(String name, String item) {
    try {
      return Arrays.stream(item.split(":", 3))
          .map(number -> BigDecimal.valueOf(Double.parseDouble(number)))
          .toList();
    } catch (NumberFormatException e) {
      throw createError(name, item, "expected a number or FIRST:LAST[:STEP]");
    }
  }

  private static FencelineException createError(String name, String text, String reason) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT, "Invalid --sweep %s=%s: %s".formatted(name, text, reason));
  }
}
