package io.fenceline.flow.plan;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.Typing;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A compiled flow: a directed acyclic graph of {@link Node}s with a static lookback.
 *
 * <p>Invariants: a node's id is its index in {@link #getNodes}; arguments precede their readers; no
 * two nodes are equal; a root or a state reaches every node. Immutable and thread-safe.
 */
public final class Plan {
  /** Part of every flow id. A change of one operator gets a {@code LanguageVersion} instead. */
  public static final int KERNEL_VERSION = 1;

  record Header(
      String name,
      ContentHash flowId,
      Schedule schedule,
      List<Input> inputs,
      Map<String, Double> parameters,
      Map<ContentHash, String> namesByHash,
      OptionalLong startTime) {
    Header withVersionedId(LanguageVersion version) {
      return new Header(
          name,
          CanonicalHasher.hashWithVersion(flowId, version),
          schedule,
          inputs,
          parameters,
          namesByHash,
          startTime);
    }
  }

  private final Header header;
  private final List<Node> nodes;
  private final List<Term> terms;
  private final List<Output> outputs;
  private final OptionalInt filter;
  private final List<Integer> rowKeyIds;
  private final List<FailureCheck> checks;
  private final int outputRetention;

  /**
   * The nodes that only checks read follow the others, except after a {@link
   * FirstReleaseSeparation}.
   */
  private final int valueNodeCount;

  private final int[] reaches;
  private final int[] histories;
  private final List<Integer> stateIds;

  Plan(
      Header header,
      List<Term> terms,
      List<Node> nodes,
      List<Output> outputs,
      OptionalInt filter,
      List<Integer> rowKeyIds,
      List<FailureCheck> checks,
      int outputRetention) {
    this.outputRetention = outputRetention;
    this.header = header;
    this.nodes = List.copyOf(nodes);
    this.terms = List.copyOf(terms);
    this.outputs = List.copyOf(outputs);
    this.filter = filter;
    this.rowKeyIds = List.copyOf(rowKeyIds);
    this.checks = List.copyOf(checks);
    this.reaches = new int[nodes.size()];
    Arrays.setAll(
        reaches,
        id -> nodes.get(id) instanceof Node.Column ? 0 : Math.toIntExact(terms.get(id).getReach()));
    this.histories = new int[nodes.size()];
    outputs.forEach(output -> histories[output.node()] = outputRetention);
    // A state is computed at each step of a window, and its earlier bars come from a checkpoint.
    int stepHistory = header.schedule().getMaxBarsPerWindow() - 1;
    for (int id = nodes.size() - 1; id >= 0; id--) {
      int age = nodes.get(id) instanceof Node.State ? stepHistory : histories[id] + reaches[id];
      for (int argument : nodes.get(id).arguments()) {
        histories[argument] = Math.max(histories[argument], age);
      }
    }
    stateIds = indexStates(nodes);
    valueNodeCount =
        1
            + Stream.of(
                    stateIds.stream(),
                    filter.stream().boxed(),
                    rowKeyIds.stream(),
                    outputs.stream().map(Output::node))
                .flatMap(Function.identity())
                .reduce(-1, Math::max);
    for (int id = 0; id < nodes.size(); id++) {
      if (nodes.get(id) instanceof Node.Prior(int stateIndex)) {
        int stateId = stateIds.get(stateIndex);
        histories[stateId] = Math.max(histories[stateId], histories[id] + 1);
      } else if (nodes.get(id) instanceof Node.State) {
        histories[id] = Math.max(histories[id], stepHistory);
      }
    }
  }

  private static List<Integer> indexStates(List<Node> nodes) {
    Map<Integer, Integer> idsByIndex = new TreeMap<>();
    for (int id = 0; id < nodes.size(); id++) {
      if (nodes.get(id) instanceof Node.State state) {
        idsByIndex.put(state.index(), id);
      }
    }
    return List.copyOf(idsByIndex.values());
  }

  private Plan(Header header, Plan other) {
    this.header = header;
    this.nodes = other.nodes;
    this.terms = other.terms;
    this.outputs = other.outputs;
    this.filter = other.filter;
    this.rowKeyIds = other.rowKeyIds;
    this.checks = other.checks;
    this.outputRetention = other.outputRetention;
    this.reaches = other.reaches;
    this.histories = other.histories;
    this.stateIds = other.stateIds;
    this.valueNodeCount = other.valueNodeCount;
  }

  /**
   * Returns this plan with another delay, for analysis. It has no flow id, so it cannot publish.
   */
  public Plan withDelay(long delay) {
    Schedule schedule = getSchedule().withDelay(delay);
    return new Plan(
        new Header(
            getName(),
            ContentHash.ZERO,
            schedule,
            getInputs(),
            getParameters(),
            header.namesByHash(),
            header.startTime()),
        this);
  }

  /**
   * Returns this plan with the nodes {@code nodeIds} as columns, and without those that only they
   * read.
   */
  public Plan replaceWithColumns(Collection<Integer> nodeIds) {
    if (nodeIds.isEmpty()) {
      return this;
    }
    var builder =
        new PlanBuilder(
            getSchedule(),
            Stream.concat(listColumnIds().stream(), nodeIds.stream())
                .map(this::getNodeHash)
                .collect(Collectors.toSet()));
    builder.copyRoots(this, terms::get);
    return builder.buildFragment(header, outputRetention);
  }

  /**
   * Returns the whole plan of a node, as this plan reads it: at its windows if it has no history,
   * and otherwise at every bar. The flow id is the column's identity, which is equal in all flows
   * that have the expression.
   *
   * @param retention the greatest age at which the node's revisions are needed
   */
  public Plan extractColumn(int nodeId, int retention) {
    Schedule schedule = histories[nodeId] == 0 ? getSchedule() : getSchedule().withWindowPerBar();
    var builder = new PlanBuilder(schedule);
    builder.addOutput("column", terms.get(nodeId));
    ContentHash columnId = builder.hashColumn(terms.get(nodeId), retention);
    return builder.buildFragment(
        new Header(
            getName(),
            columnId,
            schedule,
            getInputs(),
            Map.of(),
            header.namesByHash(),
            header.startTime()),
        retention);
  }

  /**
   * Returns a plan with the outputs and checks of all {@code plans}, which may differ only in their
   * parameters, and have no states, filter or row keys. An output's name is its node's hash, and
   * the names ascend. The flow id is the identity of the column of those outputs.
   */
  public static Plan join(List<Plan> plans) {
    Header first = plans.getFirst().header;
    var builder = new PlanBuilder(first.schedule());
    Map<String, Term> outputTerms = new TreeMap<>();
    Map<ContentHash, String> names = new HashMap<>();
    for (Plan plan : plans) {
      for (Output output : plan.outputs) {
        Term term = plan.terms.get(output.node());
        outputTerms.put(term.getHash().toString(), term);
      }
      names.putAll(plan.header.namesByHash());
    }
    outputTerms.forEach(builder::addOutput);
    plans.forEach(plan -> builder.copyChecks(plan, plan.terms::get));
    return builder.buildFragment(
        new Header(
            first.name(),
            builder.hashRoots(),
            first.schedule(),
            first.inputs(),
            Map.of(),
            names,
            first.startTime()),
        0);
  }

  /** Returns this plan with its outputs as columns, and without its checks. */
  public Plan replaceOutputsWithColumns() {
    var builder =
        new PlanBuilder(
            getSchedule(),
            outputs.stream().map(each -> getNodeHash(each.node())).collect(Collectors.toSet()));
    outputs.forEach(output -> builder.addOutput(output.name(), terms.get(output.node())));
    return builder.buildFragment(header, 0);
  }

  /** Returns the part of this plan that has the nodes {@code nodeIds} as its outputs. */
  public Plan selectNodes(List<Integer> nodeIds) {
    var builder =
        new PlanBuilder(
            getSchedule(),
            listColumnIds().stream().map(this::getNodeHash).collect(Collectors.toSet()));
    nodeIds.forEach(id -> builder.addOutput("node" + id, terms.get(id)));
    return builder.buildFragment(header, 0);
  }

  /** Tells whether the node is an aggregate or a column, which an evaluator reads from a source. */
  public boolean isLeaf(int nodeId) {
    return nodes.get(nodeId) instanceof Node.Aggregate || nodes.get(nodeId) instanceof Node.Column;
  }

  /** Returns the ids of the {@link Node.Column}s, ascending. */
  public List<Integer> listColumnIds() {
    return IntStream.range(0, nodes.size())
        .filter(id -> nodes.get(id) instanceof Node.Column)
        .boxed()
        .toList();
  }

  /**
   * Returns the greatest age at which the outputs are restated. It is 0 except in a column's plan.
   */
  public int getOutputRetention() {
    return outputRetention;
  }

  /** Returns the name in the {@code flow} statement, which is not part of the flow id. */
  public String getName() {
    return header.name();
  }

  public ContentHash getFlowId() {
    return header.flowId();
  }

  /** Returns the id that the flow had if a widened column has lost it a check of large integers. */
  public ContentHash getIdBeforeWidening() {
    return header.withVersionedId(LanguageVersion.V6).flowId();
  }

  public Schedule getSchedule() {
    return header.schedule();
  }

  /** Returns every declared input, read or not. A window needs the frontier of each. */
  public List<Input> getInputs() {
    return header.inputs();
  }

  /** Returns whether each window depends on the one before it. */
  public boolean hasStates() {
    return !stateIds.isEmpty();
  }

  /** Returns the node id of each {@link Node.State}, by its index. */
  public List<Integer> getStateIds() {
    return stateIds;
  }

  /** Returns the time after which the bars and windows of a flow with states end. */
  public OptionalLong getStartTime() {
    return header.startTime();
  }

  /** Returns the first window of a flow with states. */
  public long getStartWindow() {
    return getSchedule().findWindowAtOrBefore(getStartTime().orElseThrow()) + 1;
  }

  /** Returns the first bar at which the states of a flow are computed. */
  public long getStartBar() {
    Schedule schedule = getSchedule();
    return Math.max(schedule.getFirstBar(), schedule.findBar(getStartTime().orElseThrow() + 1));
  }

  /** Returns whether an input is another flow. */
  public boolean hasUpstream() {
    return getInputs().stream().anyMatch(input -> input.upstream() != null);
  }

  /**
   * Returns the earliest last close of its calendar and those of its input flows, or the maximum.
   */
  public long findLastClose() {
    return Stream.concat(
            Stream.of(getSchedule()),
            getInputs().stream()
                .map(Input::upstream)
                .filter(Objects::nonNull)
                .map(Upstream::getSchedule))
        .map(Schedule::getCalendar)
        .filter(Objects::nonNull)
        .mapToLong(Calendar::getLastClose)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the value of every {@code param} after overrides, in declaration order. */
  public Map<String, Double> getParameters() {
    return header.parameters();
  }

  public List<Node> getNodes() {
    return nodes;
  }

  public Typing getTyping(int nodeId) {
    return terms.get(nodeId).getTyping();
  }

  Header getHeader() {
    return header;
  }

  Term getTerm(int nodeId) {
    return terms.get(nodeId);
  }

  /** Returns a hash of the node's whole expression, even if the node is a column. */
  public ContentHash getNodeHash(int nodeId) {
    return terms.get(nodeId).getHash();
  }

  /** Returns the name that the flow gives to a node, or else its outer operators. */
  public String describeNode(int nodeId) {
    return NodeText.describeNode(this, nodeId);
  }

  public Revisions getRevisions(int nodeId) {
    return terms.get(nodeId).getRevisions();
  }

  /** Returns an upper bound, in bars, of the age at which the node reads its arguments. */
  public int getReach(int nodeId) {
    return reaches[nodeId];
  }

  /**
   * Returns an upper bound of the age, in bars before a window's last bar, at which the node is
   * needed. A change of the calendar can alter it, so no value, row or failure may depend on it.
   */
  public int getHistory(int nodeId) {
    return histories[nodeId];
  }

  /** Returns the number of bars before its last bar on which a window can depend. */
  public int getLookbackBars() {
    return Arrays.stream(histories).max().orElse(0);
  }

  public List<Output> getOutputs() {
    return outputs;
  }

  public List<String> getOutputNames() {
    return outputs.stream().map(Output::name).toList();
  }

  public OptionalInt getFilter() {
    return filter;
  }

  /**
   * Returns the nodes of the {@code key} statement, or none. The keys that have a row and equal
   * values of these nodes have equal outputs, and give one row.
   */
  public List<Integer> getRowKeyIds() {
    return rowKeyIds;
  }

  /** Returns the checks that a window must pass before it has a result. */
  public List<FailureCheck> getChecks() {
    return checks;
  }

  /** Tells whether a window fails at an int64 that a float64 cannot hold. */
  public boolean checksIntegers() {
    return checks.stream().anyMatch(check -> check.errorCode() == ErrorCode.LIMIT_EXCEEDED);
  }

  /** Tells whether only checks read the node, so that it is no expression of the flow. */
  public boolean isOnlyChecked(int nodeId) {
    return nodeId >= valueNodeCount;
  }

  /** Streams the nodes that a window reads at its last bar: outputs, filter, keys and checks. */
  public IntStream streamRootIds() {
    return IntStream.concat(
        IntStream.concat(outputs.stream().mapToInt(Output::node), filter.stream()),
        IntStream.concat(
            rowKeyIds.stream().mapToInt(Integer::intValue),
            checks.stream().mapToInt(FailureCheck::node)));
  }

  /** Returns whether all outputs are global, so that a window has one row with an empty key. */
  public boolean isSummary() {
    return outputs.stream().allMatch(output -> getTyping(output.node()).global());
  }

  /** Returns the aggregates in the order of their node ids. */
  public List<Node.Aggregate> getAggregates() {
    return nodes.stream()
        .filter(Node.Aggregate.class::isInstance)
        .map(Node.Aggregate.class::cast)
        .toList();
  }

  /**
   * Returns an exclusive lower bound of the event times that {@code window} reads from {@code
   * input}. For an input that no node reads, it is the window's end.
   */
  public long getEarliestEventTime(Input input, long window) {
    return EventTimeBounds.findEarliestEventTime(this, input, window);
  }

  /**
   * Returns a bound for the windows from {@code window} on that is at least {@link
   * #getEarliestEventTime}, and that no later session alters. With states, {@code window} must be
   * the first.
   */
  public long getEarliestReadTime(Input input, long window) {
    return EventTimeBounds.findEarliestReadTime(this, input, window);
  }

  /** Estimates the heap that one window's evaluation needs. */
  public long estimateMemoryBytes(long keyCount) {
    return PlanEstimates.estimateMemoryBytes(this, keyCount);
  }

  /** Estimates the size of one window's result, with its hashes. */
  public long estimateResultBytes(long keyCount) {
    return 100 + Double.BYTES * (isSummary() ? 1 : keyCount) * outputs.size();
  }

  /** Estimates the CPU nanoseconds before the first window of a range. */
  public long estimateWarmUpCost(long keyCount) {
    return PlanEstimates.estimateWarmUpCost(this, keyCount);
  }

  /** Estimates the heap that each node needs, by node id. */
  public long[] estimateNodeBytes(long keyCount) {
    return PlanEstimates.estimateNodeBytes(this, keyCount);
  }

  /** Estimates the CPU nanoseconds that each node spends on a window, by node id. */
  public double[] estimateNodeNanos(long keyCount) {
    return PlanEstimates.estimateNodeNanos(this, keyCount);
  }

  /** Estimates the CPU nanoseconds of one more window in a range, without the scan of records. */
  public long estimateWindowCost(long keyCount) {
    return PlanEstimates.estimateWindowCost(this, keyCount);
  }
}
