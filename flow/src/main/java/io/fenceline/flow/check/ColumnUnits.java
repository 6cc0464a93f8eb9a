package io.fenceline.flow.check;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.check.SplitBasis.Kind;
import io.fenceline.flow.check.SplitDegree.Factor;
import io.fenceline.flow.operator.Family;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.RecordExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a flow whose explicit adjustments contradict each other. Not thread-safe.
 *
 * <p>A recorded value has a {@link SplitBasis#unit}, which is a product of powers of its columns.
 * Applying a factor to it states a linear equation for the split exponents of those columns.
 */
final class ColumnUnits {
  /** A column can hold several kinds of values, which different conditions select. */
  private record Variable(Input input, String column, @Nullable RecordExpression condition) {}

  private final Map<Variable, Factor> idsByVariable = new HashMap<>();
  private final Map<Factor, Variable> variablesById = new HashMap<>();

  /**
   * For each factor, products of columns and of that factor that no split changes, in echelon form:
   * none has the first column of an earlier one.
   */
  private final Map<Factor, List<SplitDegree>> equationsByFactor = new HashMap<>();

  SplitDegree createUnit(Input input, String column) {
    return SplitDegree.ofFactor(getId(new Variable(input, column, null)).hash(), 1);
  }

  private Factor getId(Variable variable) {
    Factor id =
        idsByVariable.computeIfAbsent(
            variable, _ -> new Factor(ContentHash.of("column " + variablesById.size()), null));
    variablesById.put(id, variable);
    return id;
  }

  /** Returns the unit of the recorded result of {@code call}. */
  SplitDegree deriveUnit(BoundCall call) {
    String name = SplitDegrees.getBuiltInName(call);
    if (name.equals("if") || name.equals("at_key")) {
      return SplitDegree.UNKNOWN;
    }
    SplitDegree unit = SplitDegrees.deriveDegree(call, listUnits(call));
    RecordExpression condition =
        call.findArgument("where").map(Argument::value).orElse(null)
                instanceof Value.Records records
            ? records.expression()
            : null;
    if (condition == null || condition instanceof RecordExpression.InSession) {
      return unit;
    }
    Map<Factor, Double> exponents = new LinkedHashMap<>();
    unit.exponents()
        .forEach((id, exponent) -> {
          Variable variable = requireNonNull(variablesById.get(id));
          exponents.put(getId(new Variable(variable.input, variable.column, condition)), exponent);
        });
    return new SplitDegree(unit.form(), exponents);
  }

  private static List<SplitDegree> listUnits(BoundCall call) {
    return call.getOperands().stream()
        .map(operand -> operand.requireOperand().basis())
        .map(basis -> basis.hasShares() ? basis.unit() : SplitDegree.ZERO)
        .toList();
  }

  /** Checks a call whose result has the adjusted {@code degree}, if it applies a factor. */
  void checkAdjustment(BoundCall call, SplitDegree degree) {
    List<SplitBasis> operands =
        call.getOperands().stream().map(operand -> operand.requireOperand().basis()).toList();
    if (call.getOperator().getFamily() != Family.ELEMENTWISE
        || operands.stream().noneMatch(operand -> operand.kind() == Kind.FACTOR)) {
      return;
    }
    SplitDegree unit =
        SplitDegrees.deriveDegree(
            call,
            operands.stream()
                .map(operand -> operand.kind() == Kind.FACTOR ? SplitDegree.ZERO : operand.unit())
                .toList());
    if (unit.exponents().isEmpty() || unit.form() != degree.form()) {
      return;
    }
    var columns = new SplitDegree(SplitDegree.Form.POWER, unit.exponents());
    degree
        .exponents()
        .forEach((factor, exponent) -> {
          var inverse = new SplitDegree(SplitDegree.Form.POWER, Map.of(factor, -exponent));
          if (!addEquation(factor, columns.multiplyBy(inverse))) {
            throw call.getPosition()
                .createError(
                    "This adjustment for splits contradicts the flow's earlier adjustments of %s"
                        .formatted(describeColumns(columns)),
                    "Divide a price by the factor, multiply a quantity by it, and leave their product as it is. If a column holds both, select each with 'where'.");
          }
        });
  }

  /** Returns false if the earlier equations of {@code factor} give the columns another exponent. */
  private boolean addEquation(Factor factor, SplitDegree equation) {
    List<SplitDegree> equations = equationsByFactor.computeIfAbsent(factor, _ -> new ArrayList<>());
    SplitDegree remainder = equation;
    for (SplitDegree earlier : equations) {
      Map.Entry<Factor, Double> pivot = findPivot(earlier).orElseThrow();
      double exponent = remainder.exponents().getOrDefault(pivot.getKey(), 0.0);
      remainder = remainder.multiplyBy(earlier.raiseToPower(-exponent / pivot.getValue()));
    }
    if (findPivot(remainder).isEmpty()) {
      return remainder.exponents().isEmpty();
    }
    equations.add(remainder);
    return true;
  }

  private Optional<Map.Entry<Factor, Double>> findPivot(SplitDegree equation) {
    return equation.exponents().entrySet().stream()
        .filter(entry -> variablesById.containsKey(entry.getKey()))
        .findFirst();
  }

  private String describeColumns(SplitDegree unit) {
    return unit.exponents().keySet().stream()
        .map(id -> "'%s'".formatted(requireNonNull(variablesById.get(id)).column))
        .distinct()
        .collect(Collectors.joining(" and "));
  }
}
