package io.fenceline.flow.check;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.fenceline.flow.RestatedLags;
import io.fenceline.flow.RestatedLags.Call;
import io.fenceline.flow.check.LagDependence.Form;
import io.fenceline.flow.check.LagDependence.Lag;
import io.fenceline.flow.check.LagDependence.Series;
import io.fenceline.flow.check.LagDependence.Use;
import io.fenceline.flow.operator.Family;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.operator.TypingRule;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.plan.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Derives the {@link LagDependence} of each call, and thereby a flow's {@link RestatedLags}. It
 * lists the safe operators: any other, such as a plug-in's, weights each of its arguments by the
 * others. It follows values and not plan nodes, because {@code restated(x)} has the node of x. Not
 * thread-safe.
 */
final class LagAnalysis {
  /** They keep the terms of a sum apart. {@link LagPairing} judges a factor or a condition. */
  private static final Set<String> LINEAR_OPERATORS =
      Set.of(
          "+",
          "-",
          "*",
          "/",
          "negate",
          "float64",
          "if",
          "coalesce",
          "lag",
          "diff",
          "ffill",
          "ts_sum",
          "ts_mean",
          "ts_ewma",
          "ts_decay_linear",
          "cs_sum",
          "cs_mean",
          "cs_demean",
          "cs_residual",
          "at_key",
          "first_release",
          "restated",
          "split_invariant");

  /** Their results are scores or positions, in which no profit or correlation is left. */
  private static final Set<String> SCORING_OPERATORS =
      Set.of(
          "cs_rank",
          "cs_top",
          "cs_zscore",
          "cs_optimize",
          "predict",
          "ts_forecast",
          "panel_forecast");

  /** Their results are the series of their argument. */
  private static final Set<String> IDENTITY_OPERATORS =
      Set.of("lag", "first_release", "restated", "split_invariant", "float64");

  /** The element-wise operators that turn levels into a level. */
  private static final Set<String> LEVEL_OPERATORS =
      Set.of(
          "+",
          "-",
          "*",
          "/",
          "abs",
          "log",
          "sqrt",
          "round",
          "float64",
          "least",
          "greatest",
          "if",
          "coalesce");

  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=");

  private final long delay;
  private final BarProbes probes = new BarProbes();
  private final Map<Object, Integer> seriesIndexes = new HashMap<>();
  private final Map<Integer, String> operatorNamesByIndex = new HashMap<>();
  private final BitSet rangeIndexes = new BitSet();

  /** {@code delay} is that of the flow. */
  LagAnalysis(long delay) {
    this.delay = delay;
  }

  /** {@code term} is the call's result. */
  LagDependence deriveFromCall(BoundCall call, Term term) {
    String name = SplitDegrees.getBuiltInName(call);
    List<LagDependence> operands =
        call.getOperands().stream()
            .map(LagAnalysis::getDependence)
            .map(each -> takesSign(name, call) ? LagPairing.applySign(each) : each)
            .map(each ->
                each.uses().containsKey(Use.OWN_RATIO) ? each.removeUses(Use.OWN_RATIO) : each)
            .map(each -> LINEAR_OPERATORS.contains(name) ? each : LagPairing.applyNonlinear(each))
            .map(each -> SCORING_OPERATORS.contains(name) ? each.removeUses(Use.values()) : each)
            .toList();
    LagDependence result =
        switch (call.getOperator().getFamily()) {
          case AGGREGATE, RECORD_JOIN -> deriveAggregate(call, term);
          case ELEMENTWISE -> deriveElementwise(name, operands);
          case TIME_SERIES -> deriveTimeSeries(call, operands);
          case PANEL ->
              enterCrossSection(LagPairing.reduceKeys(deriveTimeSeries(call, operands)), term);
          case CROSS_SECTION -> enterCrossSection(deriveCrossSection(call, operands), term);
          case SPECIAL -> deriveSpecial(call, LagDependence.mergeAll(operands), term);
        };
    Series series = result.series();
    result =
        result.withSeries(
            series
                .withIndex(findSeriesIndex(call, result, term))
                .withKinds(
                    deriveKind(call, series, Series::kind),
                    deriveKind(call, series, Series::listedKind)));
    operatorNamesByIndex.putIfAbsent(result.series().index(), name);
    if (isRange(name, operands)) {
      rangeIndexes.set(result.series().index());
    }
    if (isNullForSomeReturns(name, call)) {
      result = result.withSeries(result.series().withKind(ValueKind.RETURN_MASK));
    }
    if (compoundsValue(name, call)) {
      result = result.addUses(LagDependence.mergeAll(operands));
    }
    return probes.deriveFromCall(call, term, result.series()).isLagged()
            && BarAge.ZERO.equals(series.minAge())
        ? deriveImplicitLag(call, result)
        : result;
  }

  /** Recognizes both spellings of a true range. */
  private boolean isRange(String name, List<LagDependence> operands) {
    List<String> names =
        operands.stream()
            .map(each -> operatorNamesByIndex.getOrDefault(each.series().index(), ""))
            .toList();
    return name.equals("-")
        ? names.equals(List.of("greatest", "least"))
        : name.equals("greatest") && names.contains("abs");
  }

  private static boolean takesSign(String name, BoundCall call) {
    return name.equals("sign")
        || (COMPARISONS.contains(name)
            && call.getOperands().stream()
                .anyMatch(each -> new RecordExpression.Constant(0).equals(each.findConstant())));
  }

  /** A net return can be 0 or negative, unlike a gross one. */
  private boolean isNullForSomeReturns(String name, BoundCall call) {
    if (!name.equals("log") && !name.equals("/")) {
      return false;
    }
    Argument operand = call.getOperands().getLast();
    return LagPairing.isEvidentReturn(getDependence(operand).series())
        && !probes.getProbe(operand).isGrossReturn();
  }

  /** A profit stays one if a gross return multiplies or divides it, so that ends no use. */
  private boolean compoundsValue(String name, BoundCall call) {
    List<Argument> operands = call.getOperands();
    return (name.equals("*") || name.equals("/"))
        && (isLaterGrossReturn(operands.getFirst(), operands.getLast())
            || isLaterGrossReturn(operands.getLast(), operands.getFirst()));
  }

  private boolean isLaterGrossReturn(Argument factor, Argument other) {
    BarAge age = getDependence(factor).series().minAge();
    BarAge otherAge = getDependence(other).series().minAge();
    return age != null
        && otherAge != null
        && otherAge.canExceed(age)
        && probes.getProbe(factor).isGrossReturn();
  }

  /** The current bar has cancelled in {@code value}, as in {@code x - diff(x, 1)}. */
  private static LagDependence deriveImplicitLag(BoundCall call, LagDependence value) {
    return addLag(new Call("lag", call.getPosition()), value, new BarAge(0, 1));
  }

  static LagDependence derivePrior() {
    return LagDependence.ofSeries(
        Series.of(new BarAge(0, 1), SeriesReads.NONE).withKind(ValueKind.PRICE));
  }

  /** {@code conditions} has that of {@code while}, if there is one. */
  static LagDependence deriveState(Argument value, Stream<Argument> conditions) {
    return releaseValue(
        LagPairing.accumulateBars(
            LagPairing.pairSelection(mergeArguments(conditions), getDependence(value))));
  }

  /** Returns the findings of an output in the rows that {@code selectors} keep or group. */
  static RestatedLags publishOutput(Argument output, List<Argument> selectors) {
    LagDependence selector = mergeArguments(selectors.stream());
    LagDependence value = getDependence(output);
    return LagPairing.publishValue(
        output.requireTerm().getTyping().global()
            ? value.merge(selector)
            : LagPairing.pairSelection(selector, value));
  }

  private LagDependence deriveAggregate(BoundCall call, Term term) {
    List<Argument> arguments =
        Stream.concat(call.getOperands().stream(), call.findArgument("where").stream()).toList();
    LagDependence records = mergeArguments(arguments.stream());
    SeriesReads reads = records.series().reads().enterAggregate(internSeries(term.getHash()));
    // The windows of an input flow never change, so only a longer delay restates a bar.
    boolean isFinal =
        arguments.stream()
            .flatMap(argument -> streamInputs(argument.value()))
            .allMatch(input ->
                input.upstream() != null && input.upstream().getSchedule().getDelay() <= delay);
    return records
        .withSeries(records.series().withReads(reads))
        .withReads(isFinal ? records.unmarked() : reads, SeriesReads.NONE);
  }

  private LagDependence deriveSpecial(BoundCall call, LagDependence operand, Term term) {
    return switch (call.getOperator().getName()) {
      case "first_release" -> releaseValue(operand);
      case "restated" ->
          operand.withReads(SeriesReads.NONE, operand.unmarked().merge(operand.marked()));
      // Its purpose is to restate earlier prices, and a return needs that.
      case "adjustment_factor" -> LagDependence.NONE;
      case "predict" -> derivePrediction(call, operand, term);
      default -> operand;
    };
  }

  /**
   * A release fixes the value at its own bar, which is too late for a lag inside it. But if the
   * value also reads that bar, its per-key lags are its lookback. A cross-sectional result with a
   * lookback is a position, and so may meet its own lag and its own sum.
   */
  private static LagDependence releaseValue(LagDependence value) {
    Series series = value.series();
    LagDependence released = value.withReads(SeriesReads.NONE, SeriesReads.NONE);
    if (!BarAge.ZERO.equals(series.minAge())) {
      return released;
    }
    List<Lag> lags = value.lags().stream().map(Lag::toLookback).toList();
    boolean isPosition =
        series.reads().hasCrossSections()
            && series.form() != Form.CHANGE
            && lags.stream().anyMatch(Lag::isLookback);
    return released
        .withLags(lags)
        .withSeries(isPosition ? series.withKind(ValueKind.NEUTRAL) : series);
  }

  /** The newest model scores features of earlier bars as it scores the bars under a lag. */
  private LagDependence derivePrediction(BoundCall call, LagDependence features, Term term) {
    LagDependence score = enterCrossSection(features, term);
    SeriesReads reads = features.unmarked().enterModel(internSeries(term.getHash()));
    BarAge age = features.series().minAge();
    List<Lag> lags = new ArrayList<>(features.lags());
    if (age != null && !age.equals(BarAge.ZERO)) {
      lags.addFirst(new Lag(describeCall(call), Series.NO_INDEX, reads, Form.SCORE, age, false));
    }
    return score.withReads(reads, score.marked()).withLags(List.copyOf(lags));
  }

  private LagDependence deriveElementwise(String name, List<LagDependence> operands) {
    LagDependence first = operands.getFirst();
    LagDependence last = operands.getLast();
    LagDependence result =
        switch (name) {
          case "+", "-" -> LagPairing.pairTerms(first, last);
          case "/" -> LagPairing.pairQuotient(first, last, rangeIndexes.get(last.series().index()));
          case "<", "<=", ">", ">=", "==", "!=", "least", "greatest", "clip" ->
              operands.stream().reduce(LagPairing::pairCompared).orElseThrow();
          case "if" -> LagPairing.pairBranches(first, operands.get(1), last);
          case "coalesce" ->
              operands.stream()
                  .reduce((earlier, later) -> earlier.merge(LagPairing.applyMask(later, earlier)))
                  .orElseThrow();
          default -> LagPairing.pairOperands(operands);
        };
    return result.series().form() == Form.LEVEL && !LEVEL_OPERATORS.contains(name)
        ? result.withSeries(result.series().withForm(Form.SCORE))
        : result;
  }

  private static LagDependence deriveTimeSeries(BoundCall call, List<LagDependence> operands) {
    String name = SplitDegrees.getBuiltInName(call);
    LagDependence first = operands.isEmpty() ? LagDependence.NONE : operands.getFirst();
    if (name.equals("ffill")
        || ((name.equals("lag") || name.equals("diff")) && call.getOptions().getInt("n") == 0)) {
      return first;
    }
    if (name.equals("lag")) {
      return deriveLag(call, first);
    }
    if (name.equals("diff")) {
      return readEarlierBar(call, first).withSeries(first.series().addChange(first.series()));
    }
    LagDependence result =
        call.getOperator().getParameters().contains(Parameter.HORIZON)
            ? deriveFit(call, operands)
            : LagPairing.accumulateBars(LagPairing.pairOperands(operands));
    return result.series().form() == Form.CHANGE
        ? result.withSeries(result.series().withForm(Form.STATISTIC_OF_CHANGE))
        : result;
  }

  /**
   * A forecast may learn from restated bars, since it is judged by the bars after it. Its
   * coefficients measure the bars of the fit, so a restated regressor gets a note.
   */
  private static LagDependence deriveFit(BoundCall call, List<LagDependence> operands) {
    List<LagDependence> variables = new ArrayList<>(operands);
    boolean isRestated = false;
    if (call.getOptions().getInt("horizon") > 0) {
      for (int index = 1; index < variables.size(); index++) {
        isRestated |= variables.get(index).unmarked().hasSeries();
        variables.set(index, readEarlierBar(call, variables.get(index)));
      }
    }
    LagDependence fit = LagPairing.pairOperands(variables);
    if (SCORING_OPERATORS.contains(SplitDegrees.getBuiltInName(call))) {
      return fit.removeUses(Use.values());
    }
    return LagPairing.accumulateBars(fit)
        .addFindings(isRestated ? RestatedLags.ofNotedLag(describeCall(call)) : RestatedLags.NONE);
  }

  private static LagDependence deriveLag(BoundCall call, LagDependence operand) {
    int count = call.getOptions().getInt("n");
    LagDependence lagged =
        addLag(
            describeCall(call),
            operand,
            call.getOptions().getScope() == Scope.TIME_OF_DAY
                ? new BarAge(count, 0)
                : new BarAge(0, count));
    return readEarlierBar(call, lagged);
  }

  private static LagDependence addLag(Call call, LagDependence operand, BarAge shift) {
    Series series = operand.series().addAge(shift);
    BarAge age = series.minAge();
    return operand
        .withSeries(series)
        .withLags(
            age != null && operand.unmarked().hasSeries()
                ? List.of(
                    new Lag(call, series.index(), operand.unmarked(), series.form(), age, false))
                : List.of());
  }

  /**
   * A {@code restated} applies to the nearest lag around it. Otherwise that of a year-over-year
   * change would also cover the lag of the position that is built on the change.
   */
  private static LagDependence readEarlierBar(BoundCall call, LagDependence operand) {
    Call lag = describeCall(call);
    Map<String, Call> calls =
        operand.unmarked().inputs().stream().collect(toMap(input -> input, _ -> lag));
    return operand
        .withReads(operand.unmarked().merge(operand.marked()), SeriesReads.NONE)
        .addFindings(new RestatedLags(calls, null, null));
  }

  private static LagDependence deriveCrossSection(BoundCall call, List<LagDependence> operands) {
    String name = SplitDegrees.getBuiltInName(call);
    LagDependence groups = mergeArguments(call.streamGroups());
    LagDependence values = LagPairing.pairOperands(operands);
    if (name.equals("cs_residual")) {
      // Neutralizing a lagged signal weights no later value.
      List<LagDependence> variables = new ArrayList<>(operands);
      variables.set(0, operands.getFirst().removeLags(lag -> !lag.reads().hasCrossSections()));
      values = LagPairing.pairOperands(variables).withLags(values.lags());
    }
    if (SCORING_OPERATORS.contains(name)) {
      return values.merge(groups).removeUses(Use.values());
    }
    return switch (name) {
      case "cs_demean", "cs_residual" -> values.merge(groups);
      default ->
          LagPairing.reduceKeys(
              call.getOperator().getTypingRule() == TypingRule.GLOBAL
                  ? LagPairing.pairSelection(groups, values)
                  : values.merge(groups));
    };
  }

  private LagDependence enterCrossSection(LagDependence operands, Term term) {
    int index = internSeries(term.getHash());
    Series series = operands.series();
    Form form = series.form().hasChange() ? Form.STATISTIC_OF_CHANGE : Form.SCORE;
    return operands
        .withSeries(series.withReads(series.reads().toCrossSection(index)).withForm(form))
        .withReads(
            operands.unmarked().enterCrossSection(index),
            operands.marked().enterCrossSection(index));
  }

  /** {@code merged} has the kind of a special operator's operands. */
  private static ValueKind deriveKind(
      BoundCall call, Series merged, Function<Series, ValueKind> getter) {
    String name =
        ValueKind.getRuleName(
            SplitDegrees.getBuiltInName(call),
            call.getOperands().stream().flatMap(each -> Stream.ofNullable(each.findConstant())));
    Function<Argument, ValueKind> getKind = each -> getter.apply(getDependence(each).series());
    Family family = call.getOperator().getFamily();
    List<ValueKind> kinds = call.getOperands().stream().map(getKind).toList();
    if (family == Family.AGGREGATE) {
      boolean ignoresValues = name.equals("count") || name.equals("latest_age");
      ValueKind kind =
          ignoresValues ? ValueKind.NEUTRAL.applyCondition(kinds.getFirst()) : kinds.getFirst();
      return call.findArgument("where").map(getKind).map(kind::applyMask).orElse(kind);
    }
    if (family == Family.SPECIAL && !name.equals("predict")) {
      return getter.apply(merged);
    }
    return isSquare(name, call.getOperands())
        ? ValueKind.deriveFromCall("abs", family, kinds.subList(0, 1))
        : ValueKind.deriveFromCall(name, family, kinds);
  }

  private static boolean isSquare(String name, List<Argument> operands) {
    return switch (name) {
      case "*" ->
          getDependence(operands.getFirst())
              .series()
              .equals(getDependence(operands.getLast()).series());
      case "pow" -> new RecordExpression.Constant(2).equals(operands.getLast().findConstant());
      default -> false;
    };
  }

  /** Identifies a call by its arguments' series and their relative ages. */
  private int findSeriesIndex(BoundCall call, LagDependence result, Term term) {
    BarAge minAge = result.series().minAge();
    Family family = call.getOperator().getFamily();
    if (minAge == null || family == Family.AGGREGATE || family == Family.RECORD_JOIN) {
      return internSeries(term.getHash());
    }
    String name = SplitDegrees.getBuiltInName(call);
    List<Argument> variables =
        call.getOperands().stream().filter(operand -> operand.findConstant() == null).toList();
    if (IDENTITY_OPERATORS.contains(name) || (name.equals("*") && variables.size() == 1)) {
      return getDependence(variables.getFirst()).series().index();
    }
    List<Object> parts = new ArrayList<>(List.of(call.getOperator(), call.getOptions()));
    Stream.concat(call.getOperands().stream(), call.streamGroups())
        .forEach(argument -> {
          Series series = getDependence(argument).series();
          BarAge age = series.minAge();
          parts.add(
              age == null || series.index() == Series.NO_INDEX
                  ? argument.requireTerm().getHash()
                  : List.of(series.index(), age.subtractAge(minAge)));
        });
    return internSeries(parts);
  }

  private int internSeries(Object identity) {
    return seriesIndexes.computeIfAbsent(identity, _ -> seriesIndexes.size() + 1);
  }

  private static Call describeCall(BoundCall call) {
    return new Call(call.getOperator().getName(), call.getPosition());
  }

  private static LagDependence mergeArguments(Stream<Argument> arguments) {
    return LagDependence.mergeAll(arguments.map(LagAnalysis::getDependence).toList());
  }

  private static LagDependence getDependence(Argument argument) {
    return switch (argument.value()) {
      case Value.Bars bars -> bars.lags();
      case Value.Records records ->
          LagDependence.ofRecords(
              SeriesReads.ofRecords(
                  streamInputs(records).map(Input::name).collect(toSet()),
                  Stream.ofNullable(records.input())
                      .flatMap(input -> ColumnRead.streamColumns(input, records.expression()))
                      .collect(toSet())),
              records.expression());
      default -> LagDependence.NONE;
    };
  }

  private static Stream<Input> streamInputs(Value value) {
    return value instanceof Value.Records records
        ? Stream.concat(
            Stream.ofNullable(records.input()), records.expression().streamJoinedInputs())
        : Stream.empty();
  }
}
