package io.fenceline.flow.check;

import io.fenceline.flow.operator.OperatorCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Expands the operators whose value is a list into a call for each element. */
final class ListCalls {
  private ListCalls() {}

  /** Returns nothing if the value of {@code call} is not a list. */
  static Optional<List<BoundCall>> expandCall(BoundCall call, CallLowering lowering) {
    return switch (SplitDegrees.getBuiltInName(call)) {
      case "cs_slopes" -> Optional.of(expandSlopes(call, lowering));
      case "ts_cov_matrix" -> Optional.of(expandCovariances(call));
      default -> Optional.empty();
    };
  }

  private static List<BoundCall> expandSlopes(BoundCall call, CallLowering lowering) {
    return IntStream.rangeClosed(1, call.listElements("x").size())
        .mapToObj(position ->
            call.bindTo(
                OperatorCatalog.getDefinition("cs_slope"),
                Map.of("i", new Argument(lowering.lowerNumber(position), call.getPosition(), ""))))
        .toList();
  }

  private static List<BoundCall> expandCovariances(BoundCall call) {
    List<Argument> series = call.listElements("x");
    List<BoundCall> calls = new ArrayList<>();
    for (int row = 0; row < series.size(); row++) {
      for (Argument column : series.subList(0, row + 1)) {
        calls.add(
            call.bindTo(
                OperatorCatalog.getDefinition("ts_cov"),
                Map.of("x", series.get(row), "y", column)));
      }
    }
    return calls;
  }
}
