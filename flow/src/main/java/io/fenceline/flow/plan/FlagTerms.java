package io.fenceline.flow.plan;

import io.fenceline.flow.operator.FailureOperators;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.operator.Typing;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the terms of flags, which are null or positive, from ordinary operators. */
final class FlagTerms {
  private final PlanBuilder builder;
  private final Term nullConstant;

  /** Null, but no constant, so that a conditional with this branch is not planned as a mask. */
  final Term none;

  FlagTerms(PlanBuilder builder) {
    this.builder = builder;
    nullConstant = createConstant(Double.NaN);
    none = apply("negate", nullConstant);
  }

  Term createConstant(double value) {
    return builder.createTerm(
        Typing.ofNumber(Double.isNaN(value), true), List.of(), _ -> new Node.Constant(value));
  }

  Term apply(String operatorName, Term... arguments) {
    return apply(OperatorCatalog.getDefinition(operatorName), arguments);
  }

  Term apply(OperatorDefinition operator, Term... arguments) {
    return builder.createTerm(
        operator.getTypingRule().deriveTyping(Stream.of(arguments).map(Term::getTyping).toList()),
        List.of(arguments),
        ids -> new Node.Elementwise(operator, ids));
  }

  /** Tells whether {@code flag} is known to be null everywhere. */
  boolean isNone(Term flag) {
    return flag.getHash().equals(none.getHash());
  }

  /** Returns a term that is set where any of {@code flags} is. */
  Term merge(Stream<Term> flags) {
    Term[] terms = flags.filter(flag -> !isNone(flag)).distinct().toArray(Term[]::new);
    return terms.length == 0 ? none : terms.length == 1 ? terms[0] : apply("coalesce", terms);
  }

  Term merge(Term... flags) {
    return merge(Stream.of(flags));
  }

  /** Returns {@code flag} where {@code value} is not null. */
  Term keepIfPresent(Term flag, Term value) {
    return isNone(flag) ? none : apply(FailureOperators.IF_PRESENT, flag, value);
  }

  Term select(Term condition, Term ifTrue, Term ifFalse) {
    return isNone(ifTrue) && isNone(ifFalse) ? none : apply("if", condition, ifTrue, ifFalse);
  }

  /** Returns {@code flag} as a mask, so that a batch run need not evaluate all keys beside it. */
  Term toMask(Term flag) {
    return isNone(flag) ? none : apply("if", flag, flag, nullConstant);
  }

  /** Returns a term that is set if {@code flag} is at any age up to {@code maxAge}. */
  Term extend(Term flag, int maxAge, Scope scope) {
    if (maxAge == 0) {
      return flag;
    }
    Map<String, Object> options =
        scope == Scope.ALL
            ? Map.of("n", (double) maxAge)
            : Map.of("n", (double) maxAge, "scope", scope);
    return shift("ffill", flag, new Options(options));
  }

  Term shift(String operatorName, Term flag, Options options) {
    OperatorDefinition operator = OperatorCatalog.getDefinition(operatorName);
    return isNone(flag)
        ? none
        : builder.createTerm(
            flag.getTyping(), List.of(flag), ids -> new Node.TimeSeries(operator, ids, options));
  }

  Term toFirstRelease(Term flag) {
    return isNone(flag)
        ? none
        : builder.createTerm(
            flag.getTyping(), List.of(flag), ids -> new Node.FirstRelease(ids.getFirst()));
  }

  /** Returns a term that is set if {@code flag} is at any bar that {@code reader} reads. */
  Term extendOverReach(Term flag, Node reader) {
    int reach = reader.getOperatorReach();
    if (reader.isByTimeOfDay()) {
      return extend(flag, reach, Scope.TIME_OF_DAY);
    }
    // A refit ends before the session's first bar. The scope limits the second age to the session.
    return reader.countsSessions()
        ? extend(
            extend(flag, reach + 1, Scope.ALL),
            builder.getSchedule().getMaxBarsPerSession(),
            Scope.SESSION)
        : extend(flag, reach, Scope.ALL);
  }

  /**
   * Returns a term that is set if {@code flag} is at any step of a window, as a state reads. It can
   * also cover earlier steps from {@code startBar} on, whose windows have then failed before.
   */
  Term toFirstReleaseAtEachStep(Term flag, long startBar) {
    int maxAge = builder.getSchedule().getMaxBarsPerWindow() - 1;
    return maxAge == 0
        ? flag
        : extend(selectFromBar(startBar, toFirstRelease(flag), none), maxAge, Scope.ALL);
  }

  /** Returns {@code later} from {@code firstBar} on, and {@code earlier} before it. */
  Term selectFromBar(long firstBar, Term later, Term earlier) {
    Term barIndex = builder.createTerm(Typing.GLOBAL, List.of(), _ -> new Node.BarIndex());
    return select(apply(">=", barIndex, createConstant((double) firstBar)), later, earlier);
  }

  /**
   * Returns the first bar of a {@link #selectFromBar} that is {@link #none} before it, or the
   * minimum for any other node.
   */
  static long findFirstKeptBar(Plan plan, Node node) {
    List<Node> arguments = listArguments(plan, node, "if");
    if (arguments.isEmpty()
        || !listArguments(plan, arguments.getLast(), "negate")
            .equals(List.of(new Node.Constant(Double.NaN)))) {
      return Long.MIN_VALUE;
    }
    List<Node> operands = listArguments(plan, arguments.getFirst(), ">=");
    return !operands.isEmpty()
            && operands.getFirst() instanceof Node.BarIndex
            && operands.getLast() instanceof Node.Constant(double firstBar)
        ? (long) firstBar
        : Long.MIN_VALUE;
  }

  /** Returns nothing unless {@code node} calls the operator. */
  private static List<Node> listArguments(Plan plan, Node node, String operatorName) {
    return node instanceof Node.Elementwise call && call.operator().getName().equals(operatorName)
        ? call.arguments().stream().map(plan.getNodes()::get).toList()
        : List.of();
  }

  /** Returns a term that is set if {@code flag} is for the key that {@code key} names. */
  Term lookUp(Term flag, Term key) {
    return isNone(flag)
        ? none
        : builder.createTerm(
            Typing.ofNumber(key.getTyping().keyBound(), key.getTyping().global()),
            List.of(flag, key),
            ids -> new Node.Lookup(ids.getFirst(), ids.getLast()));
  }

  /** Returns a term that is set if the key-bound {@code flag} is for any key of the group. */
  Term mergeKeys(Term flag, @Nullable Term group) {
    if (isNone(flag)) {
      return none;
    }
    return builder.createTerm(
        group == null ? Typing.GLOBAL : Typing.ofNumber(group.getTyping().keyBound(), false),
        group == null ? List.of(flag) : List.of(flag, group),
        ids ->
            new Node.CrossSection(
                OperatorCatalog.getDefinition("cs_max"),
                ids.subList(0, 1),
                group == null ? OptionalInt.empty() : OptionalInt.of(ids.getLast()),
                Options.NONE));
  }
}
