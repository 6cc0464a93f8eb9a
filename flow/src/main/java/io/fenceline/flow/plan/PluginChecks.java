package io.fenceline.flow.plan;

import io.fenceline.core.ErrorCode;
import io.fenceline.flow.operator.FailureOperators;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.operator.TypingRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Makes a window fail exactly if one of its rows or states can depend on a plug-in's exception.
 *
 * <p>A failed call gives null to its readers. Each node after it gets a flag, which is set where
 * the node's value could be another if the call had returned one. Invariant: a flag is key-bound or
 * global if its node is, and is set only for keys at which the node can have a value. So the checks
 * need no key that a mask omits.
 */
final class PluginChecks {
  /** A node's term, in which failed calls are null, and its flag. */
  private record Flagged(Term value, Term flag) {}

  private final Plan plan;
  private final PlanBuilder builder;
  private final FlagTerms terms;
  private final List<Flagged> nodes = new ArrayList<>();

  private PluginChecks(Plan plan) {
    this.plan = plan;
    builder = new PlanBuilder(plan.getSchedule());
    terms = new FlagTerms(builder);
  }

  static Plan addChecks(Plan plan) {
    List<String> names =
        plan.getNodes().stream()
            .flatMap(node -> findFallibleOperator(node).stream())
            .map(OperatorDefinition::getName)
            .distinct()
            .toList();
    return names.isEmpty() ? plan : new PluginChecks(plan).buildPlan(names);
  }

  private static Optional<OperatorDefinition> findFallibleOperator(Node node) {
    return Optional.ofNullable(
            switch (node) {
              case Node.Elementwise call -> call.operator();
              case Node.TimeSeries call -> call.operator();
              case Node.CrossSection call -> call.operator();
              case Node.TableCall call -> call.operator();
              default -> null;
            })
        .filter(OperatorDefinition::isFallible);
  }

  private Plan buildPlan(List<String> operatorNames) {
    List<Term> checkedFlags = new ArrayList<>();
    for (Node node : plan.getNodes()) {
      List<Flagged> arguments = node.arguments().stream().map(nodes::get).toList();
      Term value =
          plan.getTerm(nodes.size()).withArguments(arguments.stream().map(Flagged::value).toList());
      Term flag = terms.none;
      if (node instanceof Node.State) {
        checkedFlags.add(
            terms.toFirstReleaseAtEachStep(arguments.getFirst().flag, plan.getStartBar()));
      } else if (!terms.isNone(mergeFlags(arguments))) {
        flag = deriveFlag(node, value, arguments);
      }
      nodes.add(
          findFallibleOperator(node).isPresent()
              ? new Flagged(
                  terms.apply(FailureOperators.RESULT, value),
                  terms.merge(flag, terms.apply(FailureOperators.FAILURE, value)))
              : new Flagged(value, flag));
    }
    checkedFlags.add(deriveRowFlag());
    builder.copyRoots(plan, id -> nodes.get(id).value);
    String message =
        "One of the operators %s threw an exception on another worker. Run the flow with --mode replay to see it"
            .formatted(operatorNames);
    checkedFlags.stream()
        .filter(flag -> !terms.isNone(flag))
        .forEach(flag -> builder.addCheck(flag, ErrorCode.OPERATOR_FAILED, message));
    return builder.buildFragment(plan.getHeader(), 0);
  }

  /** Flags the keys that can have a row, and whose outputs or filter are flagged. */
  private Term deriveRowFlag() {
    List<Flagged> outputs = plan.getOutputs().stream().map(each -> nodes.get(each.node())).toList();
    Term flag = mergeFlags(outputs);
    if (plan.isSummary()) {
      return flag;
    }
    if (plan.getFilter().isPresent()) {
      Flagged filter = nodes.get(plan.getFilter().getAsInt());
      flag = terms.merge(terms.toMask(filter.flag), terms.select(filter.value, flag, terms.none));
    }
    return terms.keepIfPresent(
        terms.merge(flag, mergeFlags(plan.getRowKeyIds().stream().map(nodes::get).toList())),
        terms.merge(
            outputs.stream()
                .filter(output -> output.value.getTyping().keyBound())
                .map(this::getPresence)));
  }

  private Term deriveFlag(Node node, Term value, List<Flagged> arguments) {
    Term firstFlag = arguments.getFirst().flag;
    return switch (node) {
      case Node.Elementwise call -> deriveElementwiseFlag(call, arguments);
      case Node.TimeSeries call -> deriveSeriesFlag(call, arguments);
      case Node.Panel call -> {
        Term fitFlag = terms.mergeKeys(deriveFitFlag(call, arguments), null);
        List<Flagged> regressors =
            Node.Panel.omitWeight(arguments, call.options()).stream().skip(1).toList();
        yield call.operator().getTypingRule() == TypingRule.GLOBAL
            ? fitFlag
            : keepIfAllPresent(terms.merge(fitFlag, mergeFlags(regressors)), regressors);
      }
      case Node.CrossSection call -> deriveCrossSectionFlag(call, arguments);
      case Node.TableCall _ -> deriveTableFlag(Math.toIntExact(value.getReach()), arguments);
      case Node.Lookup _ ->
          terms.merge(arguments.getLast().flag, terms.lookUp(firstFlag, arguments.getLast().value));
      case Node.AtKey _, Node.FirstRelease _ -> value.applyTo(firstFlag, plan.getSchedule());
      default -> mergeFlags(arguments);
    };
  }

  private Term deriveElementwiseFlag(Node.Elementwise call, List<Flagged> arguments) {
    Flagged first = arguments.getFirst();
    Flagged last = arguments.getLast();
    if (call.operator().getTypingRule() == TypingRule.ANY_ARGUMENT) {
      return deriveStrictFlag(arguments);
    }
    return switch (call.operator().getName()) {
      case "if" -> {
        boolean isMask =
            plan.getNodes().get(call.arguments().getLast()) instanceof Node.Constant(double number)
                && Double.isNaN(number);
        yield terms.merge(
            terms.keepIfPresent(
                isMask ? terms.toMask(first.flag) : first.flag,
                terms.merge(getPresence(arguments.get(1)), getPresence(last))),
            terms.select(first.value, arguments.get(1).flag, last.flag));
      }
      case "coalesce" -> {
        Term flag = terms.none;
        for (Flagged argument : arguments.reversed()) {
          Term isNull = terms.apply("is_null", argument.value);
          flag = terms.merge(argument.flag, terms.select(isNull, flag, terms.none));
        }
        yield flag;
      }
      case "and" -> deriveLogicFlag(first, last, UnaryOperator.identity());
      case "or" -> deriveLogicFlag(first, last, value -> terms.apply("not", value));
      default -> mergeFlags(arguments);
    };
  }

  /** An operand's flag counts unless {@code toCondition} of the other one is certainly 0. */
  private Term deriveLogicFlag(Flagged left, Flagged right, UnaryOperator<Term> toCondition) {
    Term one = terms.createConstant(1);
    return terms.merge(
        terms.select(
            terms.merge(right.flag, toCondition.apply(right.value), one), left.flag, terms.none),
        terms.select(terms.merge(toCondition.apply(left.value), one), right.flag, terms.none));
  }

  private Term deriveSeriesFlag(Node.TimeSeries call, List<Flagged> arguments) {
    if (call.options().contains("horizon")) {
      return deriveFitFlag(call, arguments);
    }
    Term flag = deriveStrictFlag(arguments);
    return switch (call.operator().getCanonicalName()) {
      case "lag" -> terms.shift("lag", flag, call.options());
      case "diff" -> terms.merge(flag, terms.shift("lag", flag, call.options()));
      default ->
          terms.extend(flag, call.operator().getReach(call.options()), call.options().getScope());
    };
  }

  /** A forecast's row combines different bars, so each argument counts over the whole reach. */
  private Term deriveFitFlag(Node forecast, List<Flagged> arguments) {
    Term flag = terms.extendOverReach(mergeFlags(arguments), forecast);
    for (Flagged argument : arguments) {
      if (argument.value.getTyping().keyBound()) {
        flag = terms.keepIfPresent(flag, terms.extendOverReach(getPresence(argument), forecast));
      }
    }
    return flag;
  }

  /** Each cell of a row of the table counts for each key that can have a row. */
  private Term deriveTableFlag(int reach, List<Flagged> arguments) {
    Term hasRow = getPresence(arguments.getFirst());
    Term barFlag = terms.mergeKeys(terms.keepIfPresent(mergeFlags(arguments), hasRow), null);
    return terms.keepIfPresent(
        terms.extend(barFlag, reach, Scope.ALL), terms.extend(hasRow, reach, Scope.ALL));
  }

  private Term deriveCrossSectionFlag(Node.CrossSection call, List<Flagged> arguments) {
    Term memberFlag = deriveStrictFlag(arguments);
    boolean isTransform = call.operator().getTypingRule() == TypingRule.KEY_BOUND;
    if (call.by().isEmpty()) {
      return keepIfAllPresent(
          terms.mergeKeys(memberFlag, null), isTransform ? arguments : List.of());
    }
    Flagged group = arguments.getLast();
    // A member whose group is flagged could be in any group.
    Term flag =
        terms.merge(
            group.flag,
            terms.mergeKeys(memberFlag, group.value),
            terms.mergeKeys(terms.keepIfPresent(group.flag, memberFlag), null));
    return keepIfAllPresent(flag, isTransform ? arguments : List.of(group));
  }

  /** Returns the flag of a value that is null if any of {@code arguments} is. */
  private Term deriveStrictFlag(List<Flagged> arguments) {
    List<Flagged> flagged = arguments.stream().filter(each -> !terms.isNone(each.flag)).toList();
    return keepIfAllPresent(
        mergeFlags(flagged),
        arguments.stream().filter(argument -> !flagged.equals(List.of(argument))).toList());
  }

  private Term keepIfAllPresent(Term flag, List<Flagged> arguments) {
    return arguments.stream().map(this::getPresence).reduce(flag, terms::keepIfPresent);
  }

  private Term mergeFlags(List<Flagged> arguments) {
    return terms.merge(arguments.stream().map(Flagged::flag));
  }

  /** Returns a term that is null only where the node is null whatever the failed calls return. */
  private Term getPresence(Flagged node) {
    return terms.merge(node.flag, node.value);
  }
}
