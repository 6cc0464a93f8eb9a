package io.fenceline.flow.check;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.check.SplitBasis.Kind;
import io.fenceline.flow.check.SplitDegree.Factor;
import io.fenceline.flow.operator.Family;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.RecordExpression;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a flow whose explicit adjustments contradict each other. Not thread-safe.
 *
 * <p>A recorded value has a {@link SplitBasis#unit}, which is a product of powers of its columns.
 * Applying a factor to it states a linear equation for the split exponents of those columns. A sum
 * of different units is a variable too, and adjusting it states that its terms have one exponent.
 */
final class ColumnUnits {
  private sealed interface Variable {}

  /** A column can hold several kinds of values, which different conditions select. */
  private record Column(Input input, String name, @Nullable RecordExpression condition)
      implements Variable {}

  /** A sum, difference or selection of values with the units {@code terms}. */
  private record Sum(Set<SplitDegree> terms) implements Variable {}

  private static final Set<String> SUM_OPERATORS =
      Set.of("+", "-", "coalesce", "least", "greatest", "clip");

  private final Map<Variable, Factor> idsByVariable = new HashMap<>();
  private final Map<Factor, Variable> variablesById = new HashMap<>();

  /**
   * For each factor, products of columns and of that factor that no split changes, in echelon form:
   * none has the first column of an earlier one.
   */
  private final Map<Factor, List<SplitDegree>> equationsByFactor = new HashMap<>();

  SplitDegree createUnit(Input input, String column) {
    return toUnit(getId(new Column(input, column, null)));
  }

  private static SplitDegree toUnit(Factor id) {
    return SplitDegree.ofFactor(id.hash(), 1);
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
    List<SplitDegree> operands = listUnits(call);
    SplitDegree unit = SplitDegrees.deriveDegree(call, operands);
    if (!unit.isKnown() && SUM_OPERATORS.contains(name)) {
      return createSumUnit(operands);
    }
    RecordExpression condition =
        call.findArgument("where").map(Argument::value).orElse(null)
                instanceof Value.Records records
            ? records.expression()
            : null;
    if (condition == null || condition instanceof RecordExpression.InSession) {
      return unit;
    }
    return applyCondition(unit, condition);
  }

  private SplitDegree createSumUnit(List<SplitDegree> operands) {
    Set<SplitDegree> terms = new LinkedHashSet<>();
    for (SplitDegree operand : operands) {
      if (operand.form() != SplitDegree.Form.POWER || operand.isZero()) {
        return SplitDegree.UNKNOWN;
      }
      // Flattening keeps a long chain of additions to one variable.
      Factor id = operand.exponents().keySet().iterator().next();
      if (variablesById.get(id) instanceof Sum sum && operand.equals(toUnit(id))) {
        terms.addAll(sum.terms);
      } else {
        terms.add(operand);
      }
    }
    return toUnit(getId(new Sum(terms)));
  }

  private SplitDegree applyCondition(SplitDegree unit, RecordExpression condition) {
    Map<Factor, Double> exponents = new LinkedHashMap<>();
    unit.exponents()
        .forEach((id, exponent) -> {
          Variable variable =
              switch (requireNonNull(variablesById.get(id))) {
                case Column column -> new Column(column.input, column.name, condition);
                case Sum sum -> {
                  Set<SplitDegree> terms = new LinkedHashSet<>();
                  sum.terms.forEach(term -> terms.add(applyCondition(term, condition)));
                  yield new Sum(terms);
                }
              };
          exponents.put(getId(variable), exponent);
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
          if (!addEquation(factor, columns.multiplyBy(inverse))
              || !addSumEquations(factor, columns)) {
            throw call.getPosition()
                .createError(
                    "This adjustment for splits contradicts the flow's earlier adjustments of %s"
                        .formatted(describeColumns(columns)),
                    "Divide a price by the factor, multiply a quantity by it, and leave their product as it is. If a column holds both, select each with 'where'.");
          }
        });
  }

  /** States that each sum in {@code unit} has the exponent of its terms. */
  private boolean addSumEquations(Factor factor, SplitDegree unit) {
    for (Factor id : listVariableIds(unit)) {
      if (variablesById.get(id) instanceof Sum sum) {
        SplitDegree inverse = toUnit(id).raiseToPower(-1);
        for (SplitDegree term : sum.terms) {
          if (!addEquation(factor, inverse.multiplyBy(term))) {
            return false;
          }
        }
      }
    }
    return true;
  }

  /** Lists the variables of {@code unit}, and transitively those of its sums. */
  private Set<Factor> listVariableIds(SplitDegree unit) {
    Set<Factor> ids = new LinkedHashSet<>();
    Deque<Factor> pendingIds = new ArrayDeque<>(unit.exponents().keySet());
    while (!pendingIds.isEmpty()) {
      Factor id = pendingIds.remove();
      if (ids.add(id) && variablesById.get(id) instanceof Sum sum) {
        sum.terms.forEach(term -> pendingIds.addAll(term.exponents().keySet()));
      }
    }
    return ids;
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
    return listVariableIds(unit).stream()
        .map(variablesById::get)
        .filter(Column.class::isInstance)
        .map(column -> "'%s'".formatted(((Column) column).name))
        .distinct()
        .collect(Collectors.joining(" and "));
  }
}
