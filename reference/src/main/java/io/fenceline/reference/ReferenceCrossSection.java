package io.fenceline.reference;

import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Node;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The cross-sectional operators. */
final class ReferenceCrossSection {
  private ReferenceCrossSection() {}

  /** {@code arguments} holds each key's arguments in key order, with the group last. */
  static double[] evaluateCall(Node.CrossSection call, List<double[]> arguments) {
    int valueCount = call.values().size();
    Map<Double, List<Integer>> groups =
        IntStream.range(0, arguments.size())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    key -> call.by().isEmpty() ? 0.0 : arguments.get(key)[valueCount] + 0.0));
    double[] result = new double[arguments.size()];
    groups.forEach((group, keys) -> {
      List<double[]> rows =
          keys.stream().map(key -> Arrays.copyOf(arguments.get(key), valueCount)).toList();
      List<double[]> members = rows.stream().filter(ReferenceElementwise::isComplete).toList();
      ToDoubleFunction<double[]> valueOfRow =
          group.isNaN() || members.isEmpty() ? _ -> Double.NaN : evaluateGroup(call, members);
      for (int index = 0; index < keys.size(); index++) {
        result[keys.get(index)] = valueOfRow.applyAsDouble(rows.get(index));
      }
    });
    return result;
  }

  private static ToDoubleFunction<double[]> evaluateGroup(
      Node.CrossSection call, List<double[]> members) {
    Options options = call.options();
    double[] x = ReferenceStatistics.getColumn(members, 0);
    double mean = ReferenceStatistics.computeMean(x);
    double deviation =
        ReferenceStatistics.isNoise(x, options)
            ? Double.NaN
            : ReferenceStatistics.reduceValues("std", x);
    String name = call.operator().getName().replaceFirst("^cs_", "");
    return switch (name) {
      case "optimize" ->
          ReferencePortfolio.optimizeRows(
              members, options, !call.operator().getCanonicalName().endsWith("@5"));
      case "demean" -> row -> row[0] - mean;
      case "zscore" -> row -> (row[0] - mean) / deviation;
      case "rank" -> {
        // Sorted values only make the counting loop predictable, and so faster.
        double[] sorted = Arrays.stream(x).sorted().toArray();
        yield row -> ReferenceStatistics.computeRank(sorted, row[0]);
      }
      case "top" -> {
        // The sort is stable, so ties stay in key order. Rows are compared by identity.
        List<double[]> top =
            members.stream()
                .sorted(Comparator.comparingDouble(row -> 0.0 - row[0]))
                .limit(options.getInt("n"))
                .toList();
        yield row -> Double.isNaN(row[0]) ? Double.NaN : Collections.frequency(top, row);
      }
      case "residual" -> {
        ReferenceRegression fit = ReferenceRegression.fitRows(members, options);
        yield row ->
            ReferenceElementwise.isComplete(row) ? row[0] - fit.predictValue(row) : Double.NaN;
      }
      default -> {
        double value =
            name.equals("slope")
                ? ReferenceRegression.fitRows(members, options).getSlope(options.getInt("i"))
                : ReferenceStatistics.reduceRows(name, members, options);
        yield _ -> value;
      }
    };
  }
}
