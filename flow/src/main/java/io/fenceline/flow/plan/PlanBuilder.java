package io.fenceline.flow.plan;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Typing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Assembles a {@link Plan}. Only the terms that an output, a state or the filter reaches become
 * nodes, and equal terms become one node. Not thread-safe.
 */
public final class PlanBuilder {
  private final Schedule schedule;
  private final ContentHash barsId;
  private final Map<ContentHash, Integer> nodeIds = new HashMap<>();
  private final Map<String, ContentHash> inputIds = new HashMap<>();
  private final Map<ContentHash, String> names = new HashMap<>();
  private final List<Term> terms = new ArrayList<>();
  private final List<Node> nodes = new ArrayList<>();
  private final List<Output> outputs = new ArrayList<>();
  private OptionalInt filter = OptionalInt.empty();
  private List<Integer> rowKeyIds = List.of();
  private final Set<FailureCheck> checks = new LinkedHashSet<>();
  private final List<Term> states = new ArrayList<>();
  private final Set<ContentHash> columnHashes;

  public PlanBuilder(Schedule schedule) {
    this(schedule, Set.of());
  }

  /** Builds a fragment, in which the terms with {@code columnHashes} are {@link Node.Column}s. */
  PlanBuilder(Schedule schedule, Set<ContentHash> columnHashes) {
    this.columnHashes = columnHashes;
    this.schedule = schedule;
    Calendar calendar = schedule.getCalendar();
    barsId =
        new CanonicalHasher("bars")
            .addLong(Plan.KERNEL_VERSION)
            .addHash(calendar == null ? ContentHash.ZERO : calendar.getId())
            .addLong(schedule.getBarStep())
            .finishHash();
  }

  public Schedule getSchedule() {
    return schedule;
  }

  public int getNodeCount() {
    return nodes.size();
  }

  /** Creates a term, whose node {@code nodeFactory} creates from the ids of {@code arguments}. */
  public Term createTerm(
      Typing typing, List<Term> arguments, Function<List<Integer>, Node> nodeFactory) {
    return new Term(typing, arguments, nodeFactory, schedule);
  }

  public Term createAggregate(
      Input input,
      OperatorDefinition operator,
      RecordExpression value,
      @Nullable RecordExpression where,
      long maxAge) {
    ContentHash contentId =
        new CanonicalHasher("aggregate")
            .addHash(barsId)
            .addHash(getInputId(input))
            .addText(operator.getCanonicalName())
            .addAll(
                where == null ? List.of(value) : List.of(value, where),
                (hasher, expression) -> hasher.addExpression(expression, this::getInputId))
            .addLong(maxAge)
            .finishHash();
    return createTerm(
        new Typing(operator.getResultType(value.type()), true, false),
        List.of(),
        _ -> new Node.Aggregate(input, operator, value, where, maxAge, contentId));
  }

  /** Cached, because an input can list thousands of keys. */
  private ContentHash getInputId(Input input) {
    return inputIds.computeIfAbsent(input.name(), _ -> CanonicalHasher.hashInput(input));
  }

  /** Records the first name that the flow gives to {@code term}, for descriptions. */
  public void nameTerm(String name, Term term) {
    names.putIfAbsent(term.getHash(), name);
  }

  public Output addOutput(String name, Term term) {
    outputs.add(new Output(name, addNodes(term)));
    return outputs.getLast();
  }

  public void addState(Term state) {
    addNodes(state);
    states.add(state);
  }

  public void setFilter(Term term) {
    filter = OptionalInt.of(addNodes(term));
  }

  public void setRowKey(List<Term> parts) {
    rowKeyIds = parts.stream().map(this::addNodes).toList();
  }

  void addCheck(Term flag, ErrorCode errorCode, String message) {
    checks.add(new FailureCheck(addNodes(flag), errorCode, message));
  }

  /** Adds the states, outputs, filter, key and checks of {@code plan}, with {@code termsById}. */
  void copyRoots(Plan plan, IntFunction<Term> termsById) {
    copyRoots(plan, termsById, termsById);
  }

  void copyRoots(Plan plan, IntFunction<Term> termsById, IntFunction<Term> outputTermsById) {
    plan.getStateIds().forEach(id -> addState(termsById.apply(id)));
    plan.getOutputs()
        .forEach(output -> addOutput(output.name(), outputTermsById.apply(output.node())));
    plan.getFilter().ifPresent(id -> setFilter(termsById.apply(id)));
    setRowKey(plan.getRowKeyIds().stream().map(termsById::apply).toList());
    copyChecks(plan, termsById);
  }

  void copyChecks(Plan plan, IntFunction<Term> termsById) {
    plan.getChecks()
        .forEach(check -> checks.add(check.withNode(addNodes(termsById.apply(check.node())))));
  }

  /** Adds the nodes of {@code root} in post-order. Iterative, because chains of lets are deep. */
  private int addNodes(Term root) {
    Deque<Term> stack = new ArrayDeque<>(List.of(root));
    while (!stack.isEmpty()) {
      Term term = stack.pop();
      if (nodeIds.containsKey(term.getHash())) {
        continue;
      }
      boolean isColumn = columnHashes.contains(term.getHash());
      List<Term> missing =
          term.getArguments().stream()
              .filter(argument -> !nodeIds.containsKey(argument.getHash()))
              .toList();
      if (isColumn || missing.isEmpty()) {
        nodeIds.put(term.getHash(), nodes.size());
        nodes.add(
            isColumn
                ? new Node.Column()
                : term.createNode(term.getArguments().stream().map(this::getNodeId).toList()));
        terms.add(term);
      } else {
        stack.push(term);
        missing.reversed().forEach(stack::push);
      }
    }
    return getNodeId(root);
  }

  private int getNodeId(Term term) {
    return Objects.requireNonNull(nodeIds.get(term.getHash()));
  }

  Plan buildFragment(Plan.Header header, int outputRetention) {
    return new Plan(
        header, terms, nodes, outputs, filter, rowKeyIds, List.copyOf(checks), outputRetention);
  }

  /** Hashes all that determines the values of {@code term} at each window. */
  ContentHash hashColumn(Term term, int retention) {
    return new CanonicalHasher("column")
        .addHash(barsId)
        .addHash(schedule.getCalendarVersion())
        .addLong(schedule.getWindowStep())
        .addLong(schedule.getDelay())
        .addHash(term.getHash())
        .addLong(retention)
        .finishHash();
  }

  /** Hashes all that determines the outputs at each window, and whether it fails. */
  ContentHash hashRoots() {
    return new CanonicalHasher("roots")
        .addAll(
            outputs, (hasher, output) -> hasher.addHash(hashColumn(terms.get(output.node()), 0)))
        .addAll(checks, (hasher, check) -> hasher.addHash(terms.get(check.node()).getHash()))
        .finishHash();
  }

  public Plan build(
      String name,
      List<Input> inputs,
      Map<String, Double> parameters,
      Collection<ContentHash> pluginIds,
      OptionalLong startTime,
      LanguageVersion version) {
    CanonicalHasher flowHasher =
        new CanonicalHasher("flow")
            .addHash(barsId)
            .addLong(schedule.getWindowStep())
            .addLong(schedule.getDelay())
            .addAll(
                inputs.stream().map(this::getInputId).sorted().toList(), CanonicalHasher::addHash)
            .addAll(
                new TreeMap<>(parameters).entrySet(),
                (hasher, entry) -> hasher.addText(entry.getKey()).addDouble(entry.getValue()))
            .addAll(new TreeSet<>(pluginIds), CanonicalHasher::addHash)
            .addAll(
                outputs,
                (hasher, output) ->
                    hasher.addText(output.name()).addHash(terms.get(output.node()).getHash()))
            .addHash(
                filter.isPresent() ? terms.get(filter.getAsInt()).getHash() : ContentHash.ZERO);
    startTime.ifPresent(time ->
        flowHasher
            .addLong(time)
            .addAll(
                states.stream().map(Term::getHash).sorted().toList(), CanonicalHasher::addHash));
    if (!rowKeyIds.isEmpty()) {
      flowHasher
          .addText("key")
          .addAll(rowKeyIds, (hasher, id) -> hasher.addHash(terms.get(id).getHash()));
    }
    ContentHash flowId = flowHasher.finishHash();
    // Before version 4, states skipped bars in a `1d` window of over 24 hours.
    if (version.isAtLeast(LanguageVersion.V4)
        && !states.isEmpty()
        && schedule.getWindowStep()
            > Math.max(schedule.getWindowDuration(), schedule.getBarStep())) {
      flowId = CanonicalHasher.hashWithVersion(flowId, LanguageVersion.V4);
    }
    return new Plan(
        new Plan.Header(
            name,
            flowId,
            schedule,
            List.copyOf(inputs),
            Collections.unmodifiableMap(new LinkedHashMap<>(parameters)),
            Map.copyOf(names),
            startTime),
        terms,
        nodes,
        outputs,
        filter,
        rowKeyIds,
        List.of(),
        0);
  }
}
