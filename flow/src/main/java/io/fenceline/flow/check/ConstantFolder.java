package io.fenceline.flow.check;

import io.fenceline.flow.plan.RecordExpression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates an element-wise call whose arguments are all constant. */
final class ConstantFolder {
  private ConstantFolder() {}

  static @Nullable RecordExpression foldCall(BoundCall call) {
    List<RecordExpression> literals =
        call.getOperands().stream().map(Argument::findConstant).toList();
    // Equal strings get equal codes.
    double[] values =
        literals.stream()
            .mapToDouble(literal ->
                literal instanceof RecordExpression.Constant(double number)
                    ? number
                    : literals.indexOf(literal))
            .toArray();
    Double result =
        switch (call.getOperator().getName()) {
          case "+" -> values[0] + values[1];
          case "-" -> values[0] - values[1];
          case "*" -> values[0] * values[1];
          case "/" -> values[0] / values[1];
          case "negate" -> -values[0];
          default -> null;
        };
    return result == null
        ? null
        : new RecordExpression.Constant(Double.isFinite(result) ? result : Double.NaN);
  }
}
