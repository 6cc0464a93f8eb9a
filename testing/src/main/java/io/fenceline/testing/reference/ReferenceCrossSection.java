package io.fenceline.testing.reference;

import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Node;
import java.util.Arrays;
import java.util.List;

/** The cross-sectional operators, evaluated separately for each key. */
final class ReferenceCrossSection {
  private ReferenceCrossSection() {}

  /** {@code arguments} holds each key's arguments in key order, with the group last. */
  static double evaluateCall(Node.CrossSection call, List<double[]> arguments, int keyIndex) {
    double[] own = arguments.get(keyIndex);
    List<double[]> members = listMembers(call, arguments, own);
    if (members.isEmpty()) {
      return Double.NaN;
    }
    Options options = call.options();
    double[] x = ReferenceStatistics.getColumn(members, 0);
    String name = call.operator().getName().replaceFirst("^cs_", "");
    return switch (name) {
      case "demean" -> own[0] - ReferenceStatistics.computeMean(x);
      case "zscore" ->
          (own[0] - ReferenceStatistics.computeMean(x))
              / ReferenceStatistics.reduceValues("std", x);
      case "rank" -> ReferenceStatistics.computeRank(x, own[0]);
      case "top" -> {
        long greaterCount = Arrays.stream(x).filter(value -> value > own[0]).count();
        long earlierTieCount =
            listMembers(call, arguments.subList(0, keyIndex), own).stream()
                .filter(row -> row[0] == own[0])
                .count();
        double isTop = greaterCount + earlierTieCount < options.getInt("n") ? 1 : 0;
        yield Double.isNaN(own[0]) ? Double.NaN : isTop;
      }
      case "residual" -> own[0] - ReferenceRegression.fitRows(members, options).predictValue(own);
      case "slope" -> ReferenceRegression.fitRows(members, options).getSlope(options.getInt("i"));
      default -> ReferenceStatistics.reduceRows(name, members, options);
    };
  }

  /** Lists the complete rows in the group of {@code own}, without their group values. */
  private static List<double[]> listMembers(
      Node.CrossSection call, List<double[]> arguments, double[] own) {
    int valueCount = call.values().size();
    return arguments.stream()
        .filter(ReferenceElementwise::isComplete)
        .filter(row -> call.by().isEmpty() || row[valueCount] == own[valueCount])
        .map(row -> Arrays.copyOf(row, valueCount))
        .toList();
  }
}
