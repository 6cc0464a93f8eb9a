package io.fenceline.reference;

import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** The time-series operators. A history maps an age to one key's arguments at that age. */
final class ReferenceTimeSeries {
  private ReferenceTimeSeries() {}

  static double evaluateCall(Node.TimeSeries call, IntFunction<double[]> history) {
    int n = call.options().getInt("n");
    IntToDoubleFunction x = age -> history.apply(age)[0];
    return switch (call.operator().getName()) {
      case "lag" -> x.applyAsDouble(n);
      case "diff" -> x.applyAsDouble(0) - x.applyAsDouble(n);
      case "ffill" ->
          IntStream.rangeClosed(0, n)
              .mapToDouble(x)
              .filter(Double::isFinite)
              .findFirst()
              .orElse(Double.NaN);

      default ->
          evaluateRolling(
              call.operator().getName().replaceFirst("^ts_", ""),
              IntStream.range(0, n).mapToObj(history).toList(),
              call.options());
    };
  }

  private static double evaluateRolling(String name, List<double[]> rowsByAge, Options options) {
    int n = rowsByAge.size();
    int[] ages =
        IntStream.range(0, n)
            .filter(age -> ReferenceElementwise.isComplete(rowsByAge.get(age)))
            .toArray();
    if (ages.length < options.getInt("min_count")) {
      return Double.NaN;
    }
    List<double[]> rows = Arrays.stream(ages).mapToObj(rowsByAge::get).toList();
    double[] x = ReferenceStatistics.getColumn(rows, 0);
    return switch (name) {
      case "rank" -> ReferenceStatistics.computeRank(x, rowsByAge.getFirst()[0]);
      case "argmin", "argmax" -> {
        double extreme = ReferenceStatistics.reduceValues(name.substring("arg".length()), x);
        yield Arrays.stream(ages)
            .filter(age -> rowsByAge.get(age)[0] == extreme)
            .min()
            .orElseThrow();
      }
      case "ewma" ->
          computeWeightedMean(
              x,
              ages,
              age -> StrictMath.pow(0.5, (age - ages[0]) / options.getDouble("half_life")));
      case "decay_linear" -> computeWeightedMean(x, ages, age -> n - age);
      default -> ReferenceStatistics.reduceRows(name, rows, options);
    };
  }

  private static double computeWeightedMean(
      double[] x, int[] ages, IntToDoubleFunction weightOfAge) {
    double[] weights = Arrays.stream(ages).mapToDouble(weightOfAge).toArray();
    return ReferenceStatistics.computeDotProduct(x, weights) / Arrays.stream(weights).sum();
  }

  /** Fits y on the x that is {@code horizon} bars older, over the rows of all histories. */
  static ReferenceRegression fitForecast(List<IntFunction<double[]>> histories, Options options) {
    List<double[]> rows = new ArrayList<>();
    for (IntFunction<double[]> history : histories) {
      for (int age = 0; age < options.getInt("n"); age++) {
        double[] row = history.apply(age + options.getInt("horizon"));
        row[0] = history.apply(age)[0];
        if (ReferenceElementwise.isComplete(row)
            && (!options.contains("weight") || row[row.length - 1] > 0)) {
          rows.add(row);
        }
      }
    }
    return rows.size() < options.getInt("min_count")
        ? ReferenceRegression.UNDEFINED
        : ReferenceRegression.fitRows(rows, options);
  }
}
