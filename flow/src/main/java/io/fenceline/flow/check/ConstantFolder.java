package io.fenceline.flow.check;

import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.RecordExpression;
import java.util.List;

/** Evaluates an element-wise call whose arguments are all constant. */
final class ConstantFolder {
  private ConstantFolder() {}

  static RecordExpression foldCall(BoundCall call) {
    List<RecordExpression> literals =
        call.getOperands().stream().map(Argument::findConstant).toList();
    // Equal strings get equal codes.
    double[][] arguments =
        literals.stream()
            .map(literal ->
                new double[] {
                  literal instanceof RecordExpression.Constant(double number)
                      ? number
                      : literals.indexOf(literal)
                })
            .toArray(double[][]::new);
    double[] result = new double[1];
    call.getOperator()
        .createKernel(Options.NONE, ElementwiseKernel.class)
        .apply(arguments, result, 1);
    return new RecordExpression.Constant(result[0]);
  }
}
