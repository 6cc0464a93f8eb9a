package io.fenceline.flow.check;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.check.SplitBasis.Kind;
import io.fenceline.flow.operator.Family;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.plan.Term;
import io.fenceline.flow.plan.Upstream;
import io.fenceline.flow.syntax.CompileException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives each value its {@link SplitBasis}, and applies the factors of the {@code adjust} statements
 * to the aggregates and first releases of their columns. Not thread-safe.
 */
final class SplitAdjustments {
  private record Column(@Nullable Input input, RecordExpression expression) {}

  private final CallLowering lowering;
  private final Schedule schedule;
  private final LanguageVersion version;
  private final Map<Column, SplitDegree> columnDegrees = new HashMap<>();
  private final Map<ContentHash, Term> declaredFactors = new HashMap<>();
  private final Set<ContentHash> factorHashes = new HashSet<>();
  private final ColumnUnits units = new ColumnUnits();

  SplitAdjustments(CallLowering lowering, Schedule schedule, LanguageVersion version) {
    this.version = version;
    this.lowering = lowering;
    this.schedule = schedule;
  }

  /** Declares that {@code column} is adjusted by {@code factor} to the power {@code exponent}. */
  void declareColumn(Argument column, Term factor, int exponent) {
    if (!(column.requireNumber().value() instanceof Value.Records records
        && records.expression() instanceof RecordExpression.Column)) {
      throw column
          .position()
          .createError("'adjust' takes columns", "List them as in [p.open, p.close].");
    }
    SplitDegree added = SplitDegree.ofFactor(factor.getHash(), exponent);
    var key = new Column(records.input(), records.expression());
    SplitDegree existing = columnDegrees.getOrDefault(key, SplitDegree.ZERO);
    if (!existing.sharesFactorWith(added)) {
      columnDegrees.put(key, existing.multiplyBy(added));
      declaredFactors.put(factor.getHash(), factor);
    } else if (!existing.exponents().entrySet().containsAll(added.exponents().entrySet())) {
      throw column
          .position()
          .createError(
              "Column '%s' is adjusted both as a price and as a quantity".formatted(column.name()),
              "Remove it from one 'adjust' statement.");
    }
  }

  Value.Records deriveColumn(Value.Records column) {
    SplitDegree degree = columnDegrees.get(new Column(column.input(), column.expression()));
    if (degree != null) {
      return column.withBasis(SplitBasis.of(Kind.UNADJUSTED, degree, 0));
    }
    if (!(column.expression() instanceof RecordExpression.Column(String name, _))) {
      return column;
    }
    Upstream upstream = requireNonNull(column.input()).upstream();
    List<String> dependentNames =
        upstream == null ? null : upstream.getBinding().splitDependentOutputs();
    return column.withBasis(
        dependentNames != null && dependentNames.contains(name)
            ? SplitBasis.of(Kind.UNADJUSTED, SplitDegree.UNKNOWN, 0)
            : SplitBasis.RECORDED.withUnit(units.createUnit(column.input(), name)));
  }

  /** Returns {@code result}, to which {@code call} was lowered, with its basis and adjustment. */
  Value.Operand adjustResult(BoundCall call, Value.Operand result) {
    String name = SplitDegrees.getBuiltInName(call);
    if (name.equals("adjustment_factor")) {
      ContentHash hash = ((Value.Bars) result).term().getHash();
      factorHashes.add(hash);
      return result.withBasis(SplitBasis.of(Kind.FACTOR, SplitDegree.ofFactor(hash, 1), 0));
    }
    // A factor is never null.
    if (name.equals("coalesce")
        && call.getOperands().getFirst().value() instanceof Value.Bars first
        && factorHashes.contains(first.term().getHash())) {
      return result.withBasis(first.basis());
    }
    SplitBasis basis = deriveBasis(() -> SplitRules.checkCall(call, schedule));
    boolean isAggregate = call.getOperator().getFamily() == Family.AGGREGATE;
    if (basis.kind() == Kind.UNADJUSTED && (isAggregate || name.equals("first_release"))) {
      if (hasOnlyDeclaredFactors(basis.degree())) {
        return new Value.Bars(applyFactors(((Value.Bars) result).term(), basis.degree()))
            .withBasis(SplitBasis.of(Kind.ADJUSTED, basis.degree(), 0));
      }
      if (isAggregate
          && hasDeclaredColumns(call.getOperands().getFirst().requireRecords().input())) {
        throw call.getPosition()
            .createError(
                "The adjustment of '%s' cannot be derived from those of its columns"
                    .formatted(call.getOperator()),
                "List each of its prices and quantities in an 'adjust' statement, and apply other arithmetic to the aggregate's result. "
                    + SplitRules.INVARIANT_REMEDY);
      }
    }
    if (basis.kind() == Kind.ADJUSTED && version.isAtLeast(LanguageVersion.V6)) {
      units.checkAdjustment(call, basis.degree());
    }
    return result.withBasis(
        basis.kind() == Kind.RECORDED ? basis.withUnit(units.deriveUnit(call)) : basis);
  }

  /** Returns the basis of a state whose expression is {@code value}. */
  SplitBasis checkState(String stateName, Argument value) {
    return deriveBasis(() -> SplitRules.checkState(stateName, value));
  }

  /**
   * A stored flow of an earlier version is never refused. Its readers still need its outputs'
   * bases, so a value that {@code rule} refuses counts as one that a split changes.
   */
  private SplitBasis deriveBasis(Supplier<SplitBasis> rule) {
    try {
      return rule.get();
    } catch (CompileException e) {
      if (version.isAtLeast(LanguageVersion.V5)) {
        throw e;
      }
      return SplitBasis.of(Kind.UNADJUSTED, SplitDegree.UNKNOWN, 0);
    }
  }

  private boolean hasDeclaredColumns(@Nullable Input input) {
    return columnDegrees.keySet().stream()
        .anyMatch(column -> Objects.equals(column.input(), input));
  }

  private boolean hasOnlyDeclaredFactors(SplitDegree degree) {
    return degree.isKnown()
        && degree.exponents().keySet().stream()
            .allMatch(factor -> factor.key() == null && declaredFactors.containsKey(factor.hash()));
  }

  private Term applyFactors(Term unadjusted, SplitDegree degree) {
    boolean isPower = degree.form() == SplitDegree.Form.POWER;
    Term term = unadjusted;
    for (var entry : degree.exponents().entrySet()) {
      Term factor = requireNonNull(declaredFactors.get(entry.getKey().hash()));
      Term correction = isPower ? factor : lowering.createElementwise("log", factor);
      double magnitude = Math.abs(entry.getValue());
      if (magnitude != 1) {
        correction =
            lowering.createElementwise(
                isPower ? "pow" : "*", correction, lowering.lowerNumber(magnitude).term());
      }
      String operator = entry.getValue() < 0 ? (isPower ? "/" : "-") : (isPower ? "*" : "+");
      term = lowering.createElementwise(operator, term, correction);
    }
    return term;
  }
}
