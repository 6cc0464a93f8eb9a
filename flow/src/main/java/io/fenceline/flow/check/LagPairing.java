package io.fenceline.flow.check;

import io.fenceline.flow.RestatedLags;
import io.fenceline.flow.RestatedLags.Call;
import io.fenceline.flow.check.LagDependence.Form;
import io.fenceline.flow.check.LagDependence.Lag;
import io.fenceline.flow.check.LagDependence.Series;
import io.fenceline.flow.check.LagDependence.Use;
import io.fenceline.flow.plan.ColumnNames;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The rules by which a restated lag meets a value of a later bar, its <em>outcome</em>. For the lag
 * of a cross-section, that is a finding. For any other it is a {@link Use}, which becomes a finding
 * once it is reduced or accumulated. journal/look-ahead-check.md has the reason for each exemption.
 */
final class LagPairing {
  private LagPairing() {}

  /** Merges the operands of a product, a correlation, a regression or any unlisted operator. */
  static LagDependence pairOperands(List<LagDependence> operands) {
    return operands.stream().reduce(LagPairing::pairValues).orElse(LagDependence.NONE);
  }

  private static LagDependence pairValues(LagDependence left, LagDependence right) {
    return applyWeight(left, right, Use.PROFIT).merge(applyWeight(right, left, Use.PROFIT));
  }

  /** Merges a condition or a group with the values that it selects. */
  static LagDependence pairSelection(LagDependence selector, LagDependence values) {
    // A universe may select a lagged signal, but selecting it by a return evaluates it.
    LagDependence evaluated = values.removeLags(lag -> !canEvaluate(selector.series(), lag));
    return applyWeight(selector, values, Use.PROFIT)
        .merge(values.addUses(addUses(evaluated, selector, Use.WEIGHT)));
  }

  /**
   * Any unlisted column can contain the return that follows a signal's revision. Nothing follows
   * the correction of a price, so only an evident return evaluates its lag. A string is more often
   * a group than a signal, so a flag may select its lag.
   */
  private static boolean canEvaluate(Series selector, Lag lag) {
    return selector.form().hasChange()
        || (lag.reads().hasOnlyMarketData() ? selector.listedKind() : selector.kind())
            .canSelectByReturn()
        || (lag.reads().hasSignals() && selector.reads().hasSignals());
  }

  /** Merges {@code value} with an operand that decides whether the result has it. */
  static LagDependence applyMask(LagDependence value, LagDependence mask) {
    return mask.series().kind() == ValueKind.RETURN_MASK
        ? addUses(value.removeLags(lag -> !isMaskedByReturn(lag, mask)), mask, Use.WEIGHT)
            .withLags(value.lags())
        : value;
  }

  private static boolean isMaskedByReturn(Lag lag, LagDependence mask) {
    return !lag.reads().hasOnlyMarketData() || mask.series().listedKind() == ValueKind.RETURN_MASK;
  }

  /** The sign of a ratio is that of the product, which is no change. */
  static LagDependence applySign(LagDependence value) {
    return findUse(value, Use.OWN_RATIO)
        .map(call -> value.addUse(Use.OWN_PRODUCT, call))
        .orElse(value);
  }

  /** Merges the operands of {@code if}. */
  static LagDependence pairBranches(
      LagDependence condition, LagDependence first, LagDependence second) {
    LagDependence branches = first.merge(second);
    boolean isMask = first.series().minAge() == null || second.series().minAge() == null;
    LagDependence merged =
        pairSelection(condition, isMask ? branches : addUses(branches, condition, Use.WEIGHT));
    return branches.series().minAge() == null
        ? merged
        : merged.withSeries(merged.series().withForm(branches.series().form()));
  }

  static LagDependence pairTerms(LagDependence left, LagDependence right) {
    return markChange(
        addTerm(left, right).merge(addTerm(right, left)), left.series(), right.series());
  }

  private static LagDependence addTerm(LagDependence value, LagDependence term) {
    return addUses(applyMask(omitChanges(value, term), term), term, Use.SUM);
  }

  static LagDependence pairCompared(LagDependence left, LagDependence right) {
    return markChange(
        applyWeight(omitChanges(left, right), right, Use.WEIGHT)
            .merge(applyWeight(omitChanges(right, left), left, Use.WEIGHT)),
        left.series(),
        right.series());
  }

  /**
   * A quotient is a product with a reciprocal. A later volatility or quantity only scales a lag.
   * {@code isRange} tells whether the divisor is a range of prices, which has no sign.
   */
  static LagDependence pairQuotient(
      LagDependence dividend, LagDependence divisor, boolean isRange) {
    LagDependence scaled = dividend;
    boolean isSameSeries = dividend.series().isSameSeries(divisor.series());
    boolean isUnsigned =
        divisor.series().reads().hasOnlyMarketData()
            && (isRange || !divisor.series().listedKind().canSelectByReturn());
    if (isSameSeries && isUnsigned) {
      scaled = omitChanges(dividend, divisor);
    } else if (isSameSeries) {
      Use use = isEvidentReturn(divisor.series()) ? Use.OWN_PRODUCT : Use.OWN_RATIO;
      scaled =
          omitChanges(dividend, divisor)
              .addUses(addUses(dividend, divisor, use))
              .addUses(addUses(divisor, dividend, use));
    } else if (divisor.series().canMeasureProfit()) {
      LagDependence weight =
          dividend.removeLags(lag ->
              (lag.form() == Form.LEVEL && isChange(lag, dividend, divisor))
                  || (lag.reads().hasOnlyMarketData() && isQuantity(divisor.series())));
      scaled = dividend.merge(applyWeight(weight, divisor, Use.WEIGHT));
    }
    return markChange(
        scaled.merge(applyWeight(omitChanges(divisor, dividend), dividend, Use.WEIGHT)),
        dividend.series(),
        divisor.series());
  }

  static boolean isEvidentReturn(Series series) {
    return series.listedKind() == ValueKind.RETURN
        && (series.form() == Form.CHANGE
            || series.reads().columns().stream()
                .anyMatch(column -> ColumnNames.isReturn(column.name())));
  }

  private static boolean isQuantity(Series series) {
    return series.listedKind() == ValueKind.NEUTRAL
        && series.form() != Form.CHANGE
        && !series.reads().hasSignals();
  }

  /** Applies a statistic over keys. */
  static LagDependence reduceKeys(LagDependence value) {
    return refuseUses(value, Use.PROFIT, Use.WEIGHT, Use.OWN_PRODUCT);
  }

  /** Applies a rolling statistic or a state. One against a series' own lag is safe. */
  static LagDependence accumulateBars(LagDependence value) {
    return refuseUses(value, Use.PROFIT, Use.WEIGHT).removeUses(Use.OWN_PRODUCT);
  }

  /** A nonlinear function of a sum, such as a squared error, has the product of its terms. */
  static LagDependence applyNonlinear(LagDependence value) {
    return findUse(value, Use.SUM)
        .map(call -> value.addUse(Use.WEIGHT, call).addUse(Use.POSSIBLE_PROFIT, call))
        .orElse(value);
  }

  /** Returns the findings of an output, which its readers can reduce or accumulate. */
  static RestatedLags publishValue(LagDependence value) {
    RestatedLags findings = refuseUses(value, Use.PROFIT).findings();
    return findUse(value, Use.WEIGHT, Use.OWN_PRODUCT)
        .map(call -> findings.merge(RestatedLags.ofNotedLag(call)))
        .orElse(findings);
  }

  private static LagDependence refuseUses(LagDependence value, Use... uses) {
    return findUse(value, uses)
        .map(call -> value.addFindings(RestatedLags.ofBacktestLag(call)))
        .orElse(value);
  }

  private static Optional<Call> findUse(LagDependence value, Use... uses) {
    return Stream.of(uses).filter(value.uses()::containsKey).findFirst().map(value.uses()::get);
  }

  /**
   * Returns {@code signal} after it has weighted {@code outcome}. {@code changeUse} applies if that
   * is the change of another series.
   */
  private static LagDependence applyWeight(
      LagDependence signal, LagDependence outcome, Use changeUse) {
    Series later = outcome.series();
    LagDependence result = isHeldPosition(signal, later) ? signal.removeUses(Use.values()) : signal;
    for (Lag lag : signal.lags()) {
      if (!lag.canPrecede(outcome)) {
        continue;
      }
      if (lag.reads().hasCrossSections()) {
        result = result.addFindings(RestatedLags.ofBacktestLag(lag.call()));
      } else if (signal.series().isSameSeries(later)) {
        result = result.addUse(Use.OWN_PRODUCT, lag.call()).removeLags(lag::equals);
      } else {
        boolean isOtherChange =
            later.form() == Form.CHANGE && !later.comparedIndexes().testBit(lag.seriesIndex());
        result = result.addUse(isOtherChange ? changeUse : Use.WEIGHT, lag.call());
      }
      if (hasReturn(later) || (changeUse == Use.PROFIT && later.kind().canBeReturn())) {
        result = result.addUse(Use.POSSIBLE_PROFIT, lag.call());
      }
    }
    return result;
  }

  private static boolean hasReturn(Series series) {
    return series.form().hasChange() && series.canMeasureProfit();
  }

  /**
   * A release that was fixed before the return {@code outcome} is a position, unless it can be a
   * profit itself. A price or an unlisted column may only convert the release, so it ends no use.
   */
  private static boolean isHeldPosition(LagDependence signal, Series outcome) {
    BarAge age = signal.series().minAge();
    BarAge outcomeAge = outcome.minAge();
    return signal.lags().isEmpty()
        && !signal.unmarked().hasSeries()
        && !signal.uses().containsKey(Use.POSSIBLE_PROFIT)
        && (outcome.form() == Form.CHANGE || outcome.kind().compareTo(ValueKind.RETURN) >= 0)
        && age != null
        && outcomeAge != null
        && age.canExceed(outcomeAge);
  }

  private static LagDependence addUses(LagDependence signal, LagDependence outcome, Use use) {
    return signal.lags().stream()
        .filter(lag -> lag.canPrecede(outcome))
        .findFirst()
        .map(lag ->
            use == Use.WEIGHT && hasReturn(outcome.series())
                ? signal.addUse(use, lag.call()).addUse(Use.POSSIBLE_PROFIT, lag.call())
                : signal.addUse(use, lag.call()))
        .orElse(signal);
  }

  private static LagDependence omitChanges(LagDependence operand, LagDependence other) {
    return operand.removeLags(lag -> isChange(lag, operand, other));
  }

  /**
   * Tells whether {@code other} reads the series of {@code lag} at a later bar, as in {@code x /
   * lag(x, 1)}. Levels of equal columns count as one series, as in {@code open / lag(close, 1)}.
   */
  private static boolean isChange(Lag lag, LagDependence operand, LagDependence other) {
    SeriesReads laterReads = other.series().reads();
    boolean areLevels =
        operand.series().form() == Form.LEVEL && other.series().form() == Form.LEVEL;
    return lag.canPrecede(other)
        && (areLevels
            ? laterReads.containsColumns(lag.reads())
            : laterReads.containsSeries(lag.reads()));
  }

  private static LagDependence markChange(LagDependence merged, Series left, Series right) {
    boolean isChange =
        left.minAge() != null
            && right.minAge() != null
            && !left.minAge().equals(right.minAge())
            && left.reads().inputs().equals(right.reads().inputs());
    return isChange ? merged.withSeries(merged.series().addChange(left).addChange(right)) : merged;
  }
}
