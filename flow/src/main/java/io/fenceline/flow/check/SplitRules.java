package io.fenceline.flow.check;

import static io.fenceline.flow.check.SplitBasis.UNKNOWN_AGE;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.check.SplitBasis.Kind;
import io.fenceline.flow.operator.Family;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.syntax.CompileException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Derives the {@link SplitBasis} of a call's result, and refuses a call that cannot be proved to
 * combine values in the same shares.
 *
 * <p>The one assumption is that a factor which is applied to a recorded value of its own bar and
 * key adjusts that value. {@link ColumnUnits} checks that those assumptions agree.
 */
final class SplitRules {
  static final String INVARIANT_REMEDY =
      "Wrap a value that no split changes, such as an exchange rate, in split_invariant(...).";
  private static final String ADJUST_REMEDY =
      "Declare each price or quantity, as in 'adjust price [p.close] by s.ratio', or adjust it in its own bar: ffill(last(p.close) / adjustment_factor(s.ratio), 5). "
          + INVARIANT_REMEDY;
  private static final Set<String> ARITHMETIC_OPERATORS = Set.of("*", "/", "+", "-");

  private final BoundCall call;
  private final Schedule schedule;
  private final String name;

  private SplitRules(BoundCall call, Schedule schedule) {
    this.call = call;
    this.schedule = schedule;
    name = SplitDegrees.getBuiltInName(call);
  }

  /** {@code call} is not one of {@code adjustment_factor}. */
  static SplitBasis checkCall(BoundCall call, Schedule schedule) {
    return new SplitRules(call, schedule).deriveBasis();
  }

  /** Returns the basis of a state whose expression is {@code value}. */
  static SplitBasis checkState(String stateName, Argument value) {
    SplitBasis basis = getBasis(value).toFirstRelease();
    if (basis.kind() == Kind.UNADJUSTED || basis.kind() == Kind.FACTOR) {
      throw value
          .position()
          .createError(
              "State '%s' keeps an adjusted price or quantity, or a value in which the adjustment_factor is not proved to cancel. It cannot be compared with a later bar's after a split"
                  .formatted(stateName),
              "Keep returns instead, as in coalesce(prior(growth), 1) * close / lag(close, 1). "
                  + INVARIANT_REMEDY);
    }
    return basis;
  }

  /** Lists the names of the {@code outputs} that each window has in its own shares. */
  static List<String> listSplitDependent(Map<String, Argument> outputs) {
    return outputs.entrySet().stream()
        .filter(output -> getBasis(output.getValue()).toFirstRelease().kind() == Kind.UNADJUSTED)
        .map(Map.Entry::getKey)
        .toList();
  }

  private SplitBasis deriveBasis() {
    List<SplitBasis> operands = call.getOperands().stream().map(SplitRules::getBasis).toList();
    return switch (name) {
      case "split_invariant" -> SplitBasis.UNITLESS;
      case "first_release" -> operands.getFirst().toFirstRelease();
      default -> {
        boolean isMixed =
            Stream.concat(operands.stream(), streamGroups()).anyMatch(SplitBasis::isMixed);
        List<SplitBasis> inputs = new ArrayList<>();
        for (SplitBasis operand : operands) {
          inputs.add(isUnitIgnored(inputs.size()) ? removeUnit(operand) : operand);
        }
        inputs.replaceAll(this::readOperand);
        SplitBasis result = applyFactor(inputs).orElseGet(() -> combineOperands(inputs));
        yield (SplitDegrees.isUnitless(call) ? SplitBasis.UNITLESS : result)
            .withMixed(isMixed || result.isMixed());
      }
    };
  }

  private Stream<SplitBasis> streamGroups() {
    return call.streamGroups().map(SplitRules::getBasis);
  }

  private static SplitBasis getBasis(Argument argument) {
    return argument.requireOperand().basis();
  }

  /** Tells whether the operator only tests the operand for null or 0, or never selects it. */
  private boolean isUnitIgnored(int operandIndex) {
    return switch (name) {
      case "and", "or", "count", "latest_age", "ts_count" -> true;
      case "if" -> operandIndex == 0;
      case "at_key" -> operandIndex == 1;
      default -> false;
    };
  }

  private static SplitBasis removeUnit(SplitBasis basis) {
    return SplitBasis.UNITLESS.withMixed(basis.isMixed());
  }

  /** Returns the basis of {@code operand} at the bars and keys at which the operator reads it. */
  private SplitBasis readOperand(SplitBasis operand) {
    if (!readsEarlierBars()) {
      boolean readsOtherKeys =
          call.getOperator().getFamily() == Family.CROSS_SECTION || name.equals("at_key");
      return readsOtherKeys ? operand.withAge(UNKNOWN_AGE) : operand;
    }
    if (operand.isMixed()) {
      throw createError(
          "reads earlier bars of a value that combines an adjusted value or an adjustment_factor with an unadjusted one, so it can show a split as a price move",
          ADJUST_REMEDY);
    }
    if (operand.kind() == Kind.UNADJUSTED) {
      throw call.getOperands().getFirst().value() instanceof Value.Records
          ? createError(
              "can read a record from before a split, which changes this column",
              "Adjust it in its own bar, and then carry it forward: ffill(last(p.close), 5). split_invariant(p.close) is the column as it was recorded.")
          : createError(
              "reads earlier bars of a value that is in the shares of its own bar, such as the first release of an adjusted price or one that an input flow published, so it can show a split as a price move",
              "Release a return instead, declare the input flow's column with 'adjust', or adjust the release: lag(first_release(close) / adjustment_factor(s.ratio), 1). "
                  + INVARIANT_REMEDY);
    }
    boolean hasExactAge =
        name.equals("lag")
            && call.getOptions().getScope() != Scope.TIME_OF_DAY
            && operand.age() != UNKNOWN_AGE;
    return operand.withAge(
        hasExactAge ? operand.age() + call.getOptions().getInt("n") : UNKNOWN_AGE);
  }

  private boolean readsEarlierBars() {
    return switch (call.getOperator().getFamily()) {
      case TIME_SERIES ->
          !Set.of("lag", "ffill").contains(name) || call.getOptions().getInt("n") > 0;
      case PANEL, RECORD_JOIN -> true;
      // With a calendar, a session's last bar can be shorter than the bar duration.
      case AGGREGATE ->
          name.equals("latest")
              && (schedule.getCalendar() != null
                  || call.getOptions().getDuration("max_age") > schedule.getBarDuration());
      case ELEMENTWISE, CROSS_SECTION, SPECIAL -> false;
    };
  }

  /** Returns the result if the call adjusts a value by its own factor, or reverses that. */
  private Optional<SplitBasis> applyFactor(List<SplitBasis> operands) {
    if (!ARITHMETIC_OPERATORS.contains(name)) {
      return Optional.empty();
    }
    int factorIndex = operands.getLast().kind() == Kind.FACTOR ? 1 : 0;
    SplitBasis factor = operands.get(factorIndex);
    SplitBasis value = operands.get(1 - factorIndex);
    SplitDegree factorDegree = deriveContribution(factor, factorIndex);
    if (factor.kind() != Kind.FACTOR || !factorDegree.isKnown()) {
      return Optional.empty();
    }
    SplitDegree valueDegree = deriveContribution(value, 1 - factorIndex);
    SplitDegree totalDegree = deriveDegree(operands);
    if (value.kind() == Kind.ADJUSTED && factor.age() == 0 && totalDegree.isZero()) {
      return Optional.of(SplitBasis.of(Kind.UNADJUSTED, valueDegree, 0));
    }
    SplitDegree adjustedDegree =
        switch (value.kind()) {
          case RECORDED, UNADJUSTED ->
              value.degree().isKnown() ? valueDegree.mergeBranches(factorDegree) : factorDegree;
          // A second factor, such as that of dividends.
          case ADJUSTED ->
              valueDegree.sharesFactorWith(factorDegree) ? SplitDegree.UNKNOWN : totalDegree;
          case UNITLESS, INVARIANT, FACTOR -> SplitDegree.UNKNOWN;
        };
    return adjustedDegree.isKnown() && value.age() == factor.age()
        ? Optional.of(SplitBasis.of(Kind.ADJUSTED, adjustedDegree, value.age()))
        : Optional.empty();
  }

  /**
   * Returns the degree that a binary operator's result would have if its other operand had none.
   */
  private SplitDegree deriveContribution(SplitBasis operand, int operandIndex) {
    return deriveDegree(
        operandIndex == 0
            ? List.of(operand, SplitBasis.UNITLESS)
            : List.of(SplitBasis.UNITLESS, operand));
  }

  private SplitDegree deriveDegree(List<SplitBasis> operands) {
    return SplitDegrees.deriveDegree(call, operands.stream().map(SplitBasis::degree).toList());
  }

  private SplitBasis combineOperands(List<SplitBasis> operands) {
    Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    operands.forEach(operand -> kinds.add(operand.kind()));
    kinds.remove(Kind.UNITLESS);
    // A factor has nothing to adjust in a return, so their combination is mixed.
    if (kinds.size() > 1 && !kinds.contains(Kind.FACTOR)) {
      kinds.remove(Kind.INVARIANT);
    }
    // The operands of a statistic or model are separate series, each in its own unit.
    boolean isElementwise = call.getOperator().getFamily() == Family.ELEMENTWISE;
    if (kinds.size() > 1 && !kinds.contains(Kind.FACTOR) && !isElementwise) {
      kinds.remove(Kind.RECORDED);
    }
    if (kinds.size() <= 1) {
      List<Integer> ages =
          operands.stream().filter(SplitBasis::hasShares).map(SplitBasis::age).distinct().toList();
      return SplitBasis.of(
          kinds.stream().findFirst().orElse(Kind.UNITLESS),
          deriveDegree(operands),
          ages.size() == 1 ? ages.getFirst() : UNKNOWN_AGE);
    }
    if (operands.stream()
        .anyMatch(operand -> operand.kind() != Kind.ADJUSTED && operand.age() != 0)) {
      throw createError(
          "combines values that can be in the shares of different bars or keys, so it can show a split as a price move",
          ADJUST_REMEDY);
    }
    return SplitBasis.of(Kind.UNADJUSTED, SplitDegree.UNKNOWN, 0)
        .withMixed(kinds.contains(Kind.ADJUSTED) || kinds.contains(Kind.FACTOR));
  }

  private CompileException createError(String problem, String remedy) {
    return call.getPosition().createError("'%s' %s".formatted(call.getOperator(), problem), remedy);
  }
}
