package io.fenceline.flow.check;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.RestatedLags;
import io.fenceline.flow.check.LagDependence.Lagged;
import io.fenceline.flow.check.LagDependence.Reads;
import io.fenceline.flow.operator.Parameter;
import io.fenceline.flow.operator.TypingRule;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Term;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Derives the {@link LagDependence} of each call, and thereby a flow's {@link RestatedLags}. It
 * follows values and not plan nodes, because {@code restated(x)} has the node of x. Not
 * thread-safe.
 */
final class LagAnalysis {
  private final Map<ContentHash, Integer> crossSectionIndexes = new HashMap<>();

  /** {@code term} is the call's result. */
  LagDependence deriveFromCall(BoundCall call, Term term) {
    List<LagDependence> operands = listDependences(call.getOperands().stream());
    return switch (call.getOperator().getFamily()) {
      case AGGREGATE, RECORD_JOIN ->
          mergeAll(operands).merge(mergeAll(listDependences(call.findArgument("where").stream())));
      case ELEMENTWISE -> deriveElementwise(call.getOperator().getName(), operands);
      case TIME_SERIES -> deriveTimeSeries(call, operands);
      case PANEL -> enterCrossSection(deriveTimeSeries(call, operands), term);
      case CROSS_SECTION -> enterCrossSection(deriveCrossSection(call, operands), term);
      case SPECIAL -> deriveSpecial(call.getOperator().getName(), mergeAll(operands));
    };
  }

  /** Merges the dependences of {@code arguments}. */
  static LagDependence mergeArguments(Stream<Argument> arguments) {
    return mergeAll(listDependences(arguments));
  }

  private static LagDependence deriveSpecial(String name, LagDependence operand) {
    return switch (name) {
      case "first_release" -> operand.toFirstRelease();
      case "restated" -> operand.withReads(Reads.NONE, operand.getAllReads());
      // Its purpose is to restate earlier prices, and a return needs that.
      case "adjustment_factor" -> LagDependence.NONE;
      default -> operand;
    };
  }

  private static LagDependence deriveElementwise(String name, List<LagDependence> operands) {
    return switch (name) {
      case "*" -> pairOperands(operands);
      // A divisor weights a value as its reciprocal does.
      case "/" ->
          mergeBinary(operands.getFirst(), operands.getLast())
              .addFindings(
                  findBacktestLag(
                      omitChanges(operands.getLast(), operands.getFirst()), operands.getFirst()));
      // A condition selects a branch as a factor of 0 or 1 does.
      case "if" ->
          mergeAll(operands)
              .addFindings(findBacktestLag(operands.getFirst(), mergeAll(operands.subList(1, 3))));
      case "coalesce" -> mergeAll(operands);
      default ->
          operands.size() == 2
              ? mergeBinary(operands.getFirst(), operands.getLast())
              : mergeAll(operands);
    };
  }

  private static LagDependence mergeBinary(LagDependence left, LagDependence right) {
    return omitChanges(left, right).merge(omitChanges(right, left));
  }

  /**
   * Omits the lags of the results that {@code other} reads at a later bar. Such a pair, as in
   * {@code x / lag(x, 1)}, spells out a change or a rolling window.
   */
  private static LagDependence omitChanges(LagDependence operand, LagDependence other) {
    Lagged lagged = operand.lagged();
    if (lagged == null || other.minAge() >= lagged.minAge()) {
      return operand;
    }
    BigInteger remaining = lagged.crossSections().andNot(other.getAllReads().crossSections());
    return operand.withLagged(
        operand.minAge(),
        remaining.signum() == 0 ? null : new Lagged(remaining, lagged.minAge(), lagged.position()));
  }

  private static LagDependence deriveTimeSeries(BoundCall call, List<LagDependence> operands) {
    String name = call.getOperator().getName();
    LagDependence first = operands.isEmpty() ? LagDependence.NONE : operands.getFirst();
    if ((name.equals("lag") || name.equals("diff")) && call.getOptions().getInt("n") > 0) {
      return name.equals("lag") ? deriveLag(call, first) : readEarlierBar(call, first);
    }
    if (call.getOperator().getParameters().contains(Parameter.HORIZON)
        && call.getOptions().getInt("horizon") > 0) {
      Stream<LagDependence> regressors =
          operands.stream().skip(1).map(regressor -> readEarlierBar(call, regressor));
      return pairOperands(Stream.concat(Stream.of(first), regressors).toList());
    }
    return pairOperands(operands);
  }

  private static LagDependence deriveLag(BoundCall call, LagDependence operand) {
    long minAge =
        operand.minAge() == LagDependence.NO_AGE
            ? LagDependence.NO_AGE
            : operand.minAge() + call.getOptions().getInt("n");
    BigInteger crossSections = operand.unmarked().crossSections();
    return readEarlierBar(call, operand)
        .withLagged(
            minAge,
            crossSections.signum() == 0
                ? null
                : new Lagged(crossSections, minAge, call.getPosition()));
  }

  /**
   * A {@code restated} applies to the nearest lag around it. Otherwise that of a year-over-year
   * change would also cover the lag of the position that is built on the change.
   */
  private static LagDependence readEarlierBar(BoundCall call, LagDependence operand) {
    var lag = new RestatedLags.Call(call.getOperator().getName(), call.getPosition());
    Map<String, RestatedLags.Call> calls =
        operand.unmarked().inputs().stream().collect(toMap(input -> input, _ -> lag));
    return operand
        .withReads(operand.getAllReads(), Reads.NONE)
        .addFindings(new RestatedLags(calls, null));
  }

  private static LagDependence deriveCrossSection(BoundCall call, List<LagDependence> operands) {
    LagDependence values = pairOperands(operands);
    LagDependence groups = mergeArguments(call.streamGroups());
    // A statistic by group evaluates each portfolio, whereas a transform builds a signal.
    return call.getOperator().getTypingRule() == TypingRule.GLOBAL
        ? values.merge(groups).addFindings(findBacktestLag(groups, values))
        : values.merge(groups);
  }

  private LagDependence enterCrossSection(LagDependence operands, Term term) {
    int index =
        crossSectionIndexes.computeIfAbsent(term.getHash(), _ -> crossSectionIndexes.size());
    return operands.withReads(
        operands.unmarked().enterCrossSection(index), operands.marked().enterCrossSection(index));
  }

  /** Merges the operands of a product, a correlation or a regression. */
  private static LagDependence pairOperands(List<LagDependence> operands) {
    LagDependence earlier = LagDependence.NONE;
    for (LagDependence operand : operands) {
      earlier =
          earlier
              .merge(operand)
              .addFindings(findBacktestLag(earlier, operand))
              .addFindings(findBacktestLag(operand, earlier));
    }
    return earlier;
  }

  private static RestatedLags findBacktestLag(LagDependence signal, LagDependence outcome) {
    Lagged lagged = signal.lagged();
    return lagged != null && outcome.minAge() < lagged.minAge()
        ? new RestatedLags(Map.of(), lagged.position())
        : RestatedLags.NONE;
  }

  private static LagDependence mergeAll(List<LagDependence> dependences) {
    return dependences.stream().reduce(LagDependence::merge).orElse(LagDependence.NONE);
  }

  private static List<LagDependence> listDependences(Stream<Argument> arguments) {
    return arguments.map(argument -> getDependence(argument.value())).toList();
  }

  private static LagDependence getDependence(Value value) {
    return switch (value) {
      case Value.Bars bars -> bars.lags();
      case Value.Records records ->
          LagDependence.ofInputs(
              Stream.concat(
                      Stream.ofNullable(records.input()), records.expression().streamJoinedInputs())
                  .map(Input::name)
                  .collect(toSet()));
      default -> LagDependence.NONE;
    };
  }
}
