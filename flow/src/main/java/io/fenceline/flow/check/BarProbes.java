package io.fenceline.flow.check;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.check.LagDependence.Series;
import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.plan.Term;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a flow's arithmetic on pseudorandom numbers, so that {@link LagAnalysis} finds what
 * cancels in any spelling. The result of each other operator is a new variable. Not thread-safe.
 */
final class BarProbes {
  /**
   * A value in four scenarios.
   *
   * @param currentChanged differs from {@code base} only in the records of the current bar
   * @param earlierChanged differs from {@code base} only in the restated earlier bars
   * @param flat has constant prices, and so returns of 0
   */
  record Probe(double base, double currentChanged, double earlierChanged, double flat) {
    /** Tells whether the value depends on earlier bars, and not on the current one. */
    boolean isLagged() {
      return Math.abs(currentChanged - base) < TOLERANCE * Math.abs(earlierChanged - base)
          && Math.abs(earlierChanged - base) > TOLERANCE * Math.abs(base);
    }

    /** Tells whether a return is one like {@code 1 + ret}, whose factor keeps its mean. */
    boolean isGrossReturn() {
      return Math.abs(flat) > TOLERANCE;
    }

    private Probe combineWith(Probe other, DoubleBinaryOperator operator) {
      return new Probe(
          operator.applyAsDouble(base, other.base),
          operator.applyAsDouble(currentChanged, other.currentChanged),
          operator.applyAsDouble(earlierChanged, other.earlierChanged),
          operator.applyAsDouble(flat, other.flat));
    }

    private Probe mapValues(DoubleUnaryOperator operator) {
      return combineWith(this, (value, _) -> operator.applyAsDouble(value));
    }

    private Probe withFlat(double newFlat) {
      return new Probe(base, currentChanged, earlierChanged, newFlat);
    }
  }

  private static final double TOLERANCE = 1e-9;
  private static final double FLAT_PRICE = 1.5;

  private final Map<ContentHash, Probe> probesByTerm = new HashMap<>();

  /** {@code term} is the call's result, and {@code series} describes it. */
  Probe deriveFromCall(BoundCall call, Term term, Series series) {
    Probe probe = evaluateCall(call, term);
    if (probe == null) {
      Probe variable = createVariable(term, series);
      OptionalDouble flat = evaluateFlatGuard(call);
      if (flat.isEmpty()) {
        return variable;
      }
      probe = variable.withFlat(flat.getAsDouble());
    }
    probesByTerm.put(term.getHash(), probe);
    return probe;
  }

  Probe getProbe(Argument argument) {
    if (argument.findConstant() instanceof RecordExpression.Constant(double value)) {
      return new Probe(value, value, value, value);
    }
    var bars = (Value.Bars) argument.value();
    Probe probe = probesByTerm.get(bars.term().getHash());
    Series series = bars.lags().series();
    return probe != null ? probe : createVariable(bars.term(), series);
  }

  private @Nullable Probe evaluateCall(BoundCall call, Term term) {
    List<Argument> operands = call.getOperands();
    if (operands.isEmpty()
        || !operands.stream().allMatch(operand -> operand.value() instanceof Value.Bars)) {
      return null;
    }
    Probe first = getProbe(operands.getFirst());
    Probe last = getProbe(operands.getLast());
    Probe earlier = createEarlierBars(term, (Value.Bars) operands.getFirst().value());
    return switch (SplitDegrees.getBuiltInName(call)) {
      case "+" -> first.combineWith(last, Double::sum);
      case "-" -> first.combineWith(last, (left, right) -> left - right);
      case "*" -> first.combineWith(last, (left, right) -> left * right);
      case "/" -> first.combineWith(last, (left, right) -> left / right);
      case "negate" -> first.mapValues(value -> -value);
      case "log" -> first.mapValues(value -> StrictMath.log(Math.abs(value)));
      case "exp" -> first.mapValues(StrictMath::exp);
      case "coalesce", "ffill", "first_release", "restated", "split_invariant", "float64" -> first;
      case "lag" -> call.getOptions().getInt("n") == 0 ? first : earlier.withFlat(first.flat);
      case "diff" -> first.combineWith(earlier, Double::sum).withFlat(0);
      case "ts_sum" -> first.combineWith(earlier, Double::sum);
      case "ts_mean" ->
          first
              .combineWith(earlier, Double::sum)
              .mapValues(value -> value / call.getOptions().getInt("n"))
              .withFlat(first.flat);
      default -> null;
    };
  }

  /** Evaluates a bound or a mask at constant prices, so that a guarded gross return stays one. */
  private OptionalDouble evaluateFlatGuard(BoundCall call) {
    String name = SplitDegrees.getBuiltInName(call);
    if (!List.of("clip", "least", "greatest", "if").contains(name)
        || !call.getOperands().stream()
            .allMatch(operand -> operand.value() instanceof Value.Bars)) {
      return OptionalDouble.empty();
    }
    double[] flats = call.getOperands().stream().mapToDouble(each -> getProbe(each).flat).toArray();
    return switch (name) {
      case "clip" -> OptionalDouble.of(Math.min(Math.max(flats[0], flats[1]), flats[2]));
      case "least" -> Arrays.stream(flats).min();
      case "greatest" -> Arrays.stream(flats).max();
      default ->
          Double.isNaN(flats[1]) || Double.isNaN(flats[2])
              ? Arrays.stream(flats).skip(1).filter(flat -> !Double.isNaN(flat)).findFirst()
              : OptionalDouble.empty();
    };
  }

  /** Returns the part of {@code term} that the earlier bars of {@code operand} contribute. */
  private static Probe createEarlierBars(Term term, Value.Bars operand) {
    double base = drawValue(term);
    return new Probe(base, base, operand.lags().unmarked().hasSeries() ? base * base : base, 0);
  }

  private static Probe createVariable(Term term, Series series) {
    double base = drawValue(term);
    return new Probe(
        base,
        BarAge.ZERO.equals(series.minAge()) ? base * base : base,
        base,
        series.kind().canSelectByReturn() ? 0 : FLAT_PRICE);
  }

  private static double drawValue(Term term) {
    return new SplittableRandom(term.getHash().toLong()).nextDouble(1.25, 2);
  }
}
