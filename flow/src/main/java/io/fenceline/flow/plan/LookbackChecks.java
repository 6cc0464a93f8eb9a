package io.fenceline.flow.plan;

import io.fenceline.core.ErrorCode;
import io.fenceline.flow.operator.FailureOperators;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Scope;
import io.fenceline.flow.operator.Typing;
import io.fenceline.flow.plan.IntegerCancellations.Effect;
import io.fenceline.flow.plan.IntegerUses.RecordFlag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a window fail if its lookback has a rounded int64 that the flow needs exactly ({@link
 * IntegerUses}, {@link IntegerCancellations}), or a model version with another number of features.
 *
 * <p>It checks each source once for all its readers and keys, up to the greatest age that they
 * read. Such failures are rare, so the cost must not grow with the flow.
 */
final class LookbackChecks {
  /** A source of {@code STATE} has no flag. It stands for the sources that its state keeps. */
  private enum Kind {
    QUANTITY,
    STATE,
    OTHER
  }

  private record Source(Term flag, ErrorCode errorCode, String message, Kind kind) {
    Source(Term flag, ErrorCode errorCode, String message) {
      this(flag, errorCode, message, Kind.OTHER);
    }

    static Source ofIntegers(Term flag, String columns) {
      return new Source(
          flag,
          ErrorCode.LIMIT_EXCEEDED,
          "The int64 column %s has a value or sum of magnitude 2^53 or more, which a flow's float64 numbers cannot hold exactly, and the flow publishes, compares, ranks, subtracts or groups by it, or takes its deviation. Import an identifier with --type COLUMN=string, or write float64(DATASET.COLUMN) to accept the rounding"
              .formatted(columns));
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Source source
          && flag.getHash().equals(source.flag.getHash())
          && message.equals(source.message);
    }

    @Override
    public int hashCode() {
      return flag.getHash().hashCode();
    }

    Source withFlag(Term newFlag) {
      return new Source(newFlag, errorCode, message, kind);
    }

    Source withKind(Kind newKind) {
      return new Source(flag, errorCode, message, newKind);
    }
  }

  /** The greatest age of each source in a node's value: unchanged, derived, or needed exactly. */
  private record Ages(
      Map<Source, Integer> unchanged, Map<Source, Integer> derived, Map<Source, Integer> exact) {
    Ages() {
      this(new LinkedHashMap<>(), new LinkedHashMap<>(), new LinkedHashMap<>());
    }
  }

  private final Plan plan;
  private final IntegerUses integerUses;
  private final boolean checksCancellations;
  private final PlanBuilder builder;
  private final FlagTerms terms;
  private final List<Ages> nodes = new ArrayList<>();
  private final Map<Integer, TermSigns> signsById = new HashMap<>();
  private final Map<Source, Integer> checkedAges = new LinkedHashMap<>();

  /** The nodes whose derived values have a factor that the data can make negative. */
  private final BitSet signedIds = new BitSet();

  private final Map<Source, Map<Source, Integer>> agesByState = new LinkedHashMap<>();

  private LookbackChecks(Plan plan, IntegerUses integerUses, boolean checksCancellations) {
    this.plan = plan;
    this.integerUses = integerUses;
    this.checksCancellations = checksCancellations;
    builder = new PlanBuilder(plan.getSchedule());
    terms = new FlagTerms(builder);
    deriveCheckedAges();
  }

  /** A flow to which version 6 adds a check gets a new id, so it reuses no unchecked window. */
  static Plan addChecks(Plan plan, IntegerUses integerUses, LanguageVersion version) {
    var checks = new LookbackChecks(plan, integerUses, version.isAtLeast(LanguageVersion.V6));
    boolean hasNewCheck =
        checks.checksCancellations
            && !checks.checkedAges.isEmpty()
            && !checks.checkedAges.equals(new LookbackChecks(plan, integerUses, false).checkedAges);
    return checks.buildPlan(
        hasNewCheck ? plan.getHeader().withVersionedId(LanguageVersion.V6) : plan.getHeader());
  }

  private void deriveCheckedAges() {
    // A prior precedes its state, so each state that turns out to be derived needs another pass.
    int stateCount;
    do {
      stateCount = agesByState.size();
      nodes.clear();
      checkedAges.clear();
      plan.getNodes().forEach(node -> nodes.add(deriveAges(node, nodes.size())));
    } while (agesByState.size() > stateCount);
    for (int id :
        Stream.concat(plan.getOutputs().stream().map(Output::node), plan.getRowKeyIds().stream())
            .toList()) {
      addAges(checkedAges, nodes.get(id).unchanged, 0);
      addAges(checkedAges, nodes.get(id).exact, 0);
    }
    plan.getFilter().ifPresent(id -> addAges(checkedAges, nodes.get(id).exact, 0));
    int sourceCount;
    do {
      sourceCount = checkedAges.size();
      agesByState.forEach((state, ages) -> {
        if (checkedAges.containsKey(state)) {
          addAges(checkedAges, ages, 0);
        }
      });
    } while (checkedAges.size() > sourceCount);
    checkedAges.keySet().removeAll(agesByState.keySet());
  }

  private Plan buildPlan(Plan.Header header) {
    if (checkedAges.isEmpty()) {
      return plan;
    }
    builder.copyRoots(plan, plan::getTerm);
    checkedAges.forEach((source, age) ->
        builder.addCheck(
            terms.toMask(terms.extend(source.flag, age, Scope.ALL)),
            source.errorCode,
            source.message));
    return builder.buildFragment(header, 0);
  }

  private Ages deriveAges(Node node, int id) {
    if (node instanceof Node.Aggregate aggregate) {
      Ages ages = deriveAggregateAges(aggregate, plan.getTerm(id), integerUses);
      if (checksCancellations) {
        addCancellations(ages, aggregate, id);
      }
      return ages;
    }
    if (node instanceof Node.Prior(int stateIndex)) {
      return getStateAges(stateIndex);
    }
    var ages = new Ages();
    signsById.put(id, deriveSigns(node, node.arguments()));
    if (node instanceof Node.Predict call) {
      ages.exact.put(createModelSource(call, plan.getTerm(id)), 0);
    }
    // The flow's own expressions check what the presence of a group reads.
    List<Integer> arguments =
        node instanceof Node.Elementwise call && call.operator().equals(FailureOperators.IF_PRESENT)
            ? node.arguments().subList(0, 1)
            : node.arguments();
    int reach = node.countsSessions() ? 0 : plan.getReach(id);
    for (int index = 0; index < arguments.size(); index++) {
      Ages argument = nodes.get(arguments.get(index));
      addAges(ages.exact, argument.exact, reach);
      switch (IntegerUses.classifyArgument(plan, node, index)) {
        case UNCHANGED -> addAges(ages.unchanged, argument.unchanged, reach);
        case EXACT -> addAges(ages.exact, argument.unchanged, reach);
        case APPROXIMATE -> {}
      }
      if (!argument.derived.isEmpty()) {
        addDerivedArgument(ages, id, index, reach);
      }
    }
    if (IntegerCancellations.isLinear(node) && getSigns(id).isMixed()) {
      addAges(ages.exact, ages.derived, 0);
    } else if (IntegerCancellations.isLinear(node) && signedIds.get(arguments.getFirst())) {
      int argumentId = arguments.getFirst();
      Term isNegative = terms.apply("<", plan.getTerm(argumentId), terms.createConstant(0));
      addAges(
          ages.exact,
          mapFlags(
              nodes.get(argumentId).derived, flag -> terms.select(isNegative, flag, terms.none)),
          reach);
    }
    if (node instanceof Node.State state) {
      addAges(checkedAges, toStepAges(ages.exact), 0);
      ages.derived.keySet().removeIf(source -> source.kind == Kind.QUANTITY);
      if (!ages.derived.isEmpty()) {
        agesByState.put(createStateSource(state.index()), toStepAges(ages.derived));
      }
      return getStateAges(state.index());
    }
    if (!(node instanceof Node.FirstRelease) && !node.countsSessions()) {
      return ages;
    }
    UnaryOperator<Term> mapper =
        node.countsSessions() ? flag -> terms.extendOverReach(flag, node) : terms::toFirstRelease;
    return new Ages(
        mapFlags(ages.unchanged, mapper),
        mapFlags(ages.derived, mapper),
        mapFlags(ages.exact, mapper));
  }

  private void addDerivedArgument(Ages ages, int id, int index, int reach) {
    Node node = plan.getNodes().get(id);
    List<Integer> arguments = node.arguments();
    String name = node instanceof Node.Elementwise call ? call.operator().getName() : "";
    Map<Source, Integer> derived = new LinkedHashMap<>(nodes.get(arguments.get(index)).derived);
    if (name.equals("/")) {
      // A quotient by the same column, such as a weighted mean, has lost that column's magnitude.
      for (Source divisor : nodes.get(arguments.getLast()).derived.keySet()) {
        derived.keySet().removeIf(source -> source.message.equals(divisor.message));
      }
    }
    boolean isAccumulation =
        name.equals("+") && !getSigns(id).isMixed() && arguments.stream().anyMatch(this::isState);
    IntPredicate isDerived = other -> !isAccumulation && !nodes.get(other).derived.isEmpty();
    Effect effect = IntegerCancellations.classifyArgument(plan, node, index, isDerived);
    if (effect == Effect.SCALED) {
      derived.keySet().removeIf(source -> source.kind == Kind.QUANTITY);
    }
    if (effect == Effect.SCALED ? !derived.isEmpty() : signedIds.get(arguments.get(index))) {
      signedIds.set(id);
    }
    addDerivedAges(ages, effect, derived, reach);
  }

  private boolean isState(int id) {
    return nodes.get(id).derived.keySet().stream().anyMatch(source -> source.kind == Kind.STATE);
  }

  private Source createStateSource(int stateIndex) {
    return new Source(terms.none, ErrorCode.LIMIT_EXCEEDED, "state " + stateIndex, Kind.STATE);
  }

  private Ages getStateAges(int stateIndex) {
    var ages = new Ages();
    Source source = createStateSource(stateIndex);
    if (agesByState.containsKey(source)) {
      ages.derived.put(source, 0);
    }
    return ages;
  }

  private Map<Source, Integer> toStepAges(Map<Source, Integer> ages) {
    return plan.getSchedule().getMaxBarsPerWindow() == 1
        ? ages
        : mapFlags(ages, flag -> terms.toFirstReleaseAtEachStep(flag, plan.getStartBar()));
  }

  private TermSigns deriveSigns(Node node, List<Integer> arguments) {
    return switch (node) {
      case Node.Constant(double value) -> TermSigns.ofConstant(value);
      case Node.Elementwise call when !call.operator().equals(FailureOperators.IF_PRESENT) ->
          TermSigns.deriveSigns(
              call.operator(),
              arguments.stream().map(this::getSigns).toList(),
              index -> !nodes.get(arguments.get(index)).derived.isEmpty());
      default -> arguments.isEmpty() ? TermSigns.POSITIVE : getSigns(arguments.getFirst());
    };
  }

  private TermSigns getSigns(int id) {
    return signsById.getOrDefault(id, TermSigns.POSITIVE);
  }

  /** Whether a version fails does not depend on the features' values, so this scores one row. */
  private Source createModelSource(Node.Predict call, Term prediction) {
    List<Term> arguments =
        new ArrayList<>(Collections.nCopies(call.features().size(), terms.createConstant(0)));
    arguments.addFirst(plan.getTerm(call.model()));
    return new Source(
        terms.apply(
            FailureOperators.FAILURE,
            builder.createTerm(Typing.GLOBAL, arguments, prediction::createNode)),
        ErrorCode.OPERATOR_FAILED,
        "predict was given %s features, but the model version has another featureCount"
            .formatted(call.features().size()));
  }

  private Ages deriveAggregateAges(Node.Aggregate aggregate, Term term, IntegerUses uses) {
    var ages = new Ages();
    RecordExpression where = aggregate.where();
    if (where != null) {
      uses.listFlags(where, aggregate.input(), false)
          .forEach(flag -> ages.exact.put(aggregateFlag(aggregate, flag, null), 0));
    }
    uses.listFlags(aggregate.value(), aggregate.input(), false)
        .forEach(flag -> ages.exact.put(aggregateFlag(aggregate, flag, where), 0));
    if (!IntegerUses.isSelection(aggregate.operator())) {
      return ages;
    }
    List<String> columns = uses.findIntegerColumns(aggregate.value(), aggregate.input());
    if (columns == null) {
      uses.listFlags(aggregate.value(), aggregate.input(), true)
          .forEach(flag -> ages.unchanged.put(aggregateFlag(aggregate, flag, where), 0));
    } else if (!columns.isEmpty()) {
      ages.unchanged.put(
          Source.ofIntegers(
              terms.apply(FailureOperators.ROUNDED, term), String.join(" or ", columns)),
          0);
    }
    return ages;
  }

  private void addCancellations(Ages ages, Node.Aggregate aggregate, int id) {
    Term term = plan.getTerm(id);
    RecordExpression where = aggregate.where();
    if (where != null) {
      IntegerCancellations.listFlags(integerUses, where, aggregate.input())
          .cancelled()
          .forEach(flag -> ages.exact.put(aggregateFlag(aggregate, flag, null), 0));
    }
    var flags = IntegerCancellations.listFlags(integerUses, aggregate.value(), aggregate.input());
    flags.cancelled().forEach(flag -> ages.exact.put(aggregateFlag(aggregate, flag, where), 0));
    if (flags.signs().isMixed() && IntegerCancellations.isLinear(aggregate.operator())) {
      flags.derived().forEach(flag -> ages.exact.put(aggregateFlag(aggregate, flag, where), 0));
    }
    if (!flags.signs().isMixed()
        && IntegerCancellations.hasSignColumn(integerUses, aggregate.value(), aggregate.input())) {
      signedIds.set(id);
      if (IntegerCancellations.isLinear(aggregate.operator())) {
        flags.derived().stream()
            .map(flag -> IntegerCancellations.restrictToNegative(flag, aggregate.value()))
            .forEach(flag -> ages.exact.put(aggregateFlag(aggregate, flag, where), 0));
      }
    }
    Effect effect = IntegerCancellations.classifyStatistic(aggregate.operator());
    if (effect == Effect.CARRIED) {
      signsById.put(id, flags.signs());
    }
    // Testing the aggregate's own result needs no second pass over the records.
    boolean isResultTested =
        effect == Effect.CARRIED
            && integerUses.findFlag(aggregate.value(), aggregate.input()).isPresent();
    for (RecordFlag flag : flags.derived()) {
      Source source =
          isResultTested
              ? Source.ofIntegers(terms.apply(FailureOperators.ROUNDED, term), flag.columns())
              : aggregateFlag(aggregate, flag, where);
      Kind kind = IntegerCancellations.isQuantity(flag) ? Kind.QUANTITY : Kind.OTHER;
      addDerivedAges(ages, effect, Map.of(source.withKind(kind), 0), 0);
    }
  }

  private static void addDerivedAges(
      Ages ages, Effect effect, Map<Source, Integer> derived, int reach) {
    switch (effect) {
      case CARRIED, SCALED -> addAges(ages.derived, derived, reach);
      case CANCELLED -> addAges(ages.exact, derived, reach);
      case NONE -> {}
    }
  }

  /** Returns a source that is set if {@code flag} is for any record that the aggregate reads. */
  private Source aggregateFlag(
      Node.Aggregate aggregate, RecordFlag flag, @Nullable RecordExpression where) {
    OperatorDefinition operator =
        OperatorCatalog.getDefinition(aggregate.maxAge() == 0 ? "max" : "latest");
    Term term =
        builder.createAggregate(
            aggregate.input(), operator, flag.expression(), where, aggregate.maxAge());
    // No column can replace an aggregate, and a mask must be a column.
    return Source.ofIntegers(terms.apply("abs", term), flag.columns());
  }

  /** Returns one source of age 0 for each message: {@code mapper} of its flags over their ages. */
  private Map<Source, Integer> mapFlags(Map<Source, Integer> ages, UnaryOperator<Term> mapper) {
    Map<Source, List<Term>> flagsByCause = new LinkedHashMap<>();
    ages.forEach((source, age) ->
        flagsByCause
            .computeIfAbsent(source.withFlag(terms.none), _ -> new ArrayList<>())
            .add(terms.extend(source.flag, age, Scope.ALL)));
    Map<Source, Integer> mappedAges = new LinkedHashMap<>();
    flagsByCause.forEach((cause, flags) ->
        mappedAges.put(
            cause.kind == Kind.STATE
                ? cause
                : cause.withFlag(mapper.apply(terms.merge(flags.stream()))),
            0));
    return mappedAges;
  }

  private static void addAges(Map<Source, Integer> target, Map<Source, Integer> ages, int reach) {
    ages.forEach((source, age) -> target.merge(source, age + reach, Math::max));
  }
}
