package io.fenceline.flow.plan;

import io.fenceline.core.ContentHash;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.operator.Typing;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * A compiled flow: a directed acyclic graph of {@link Node}s with a static lookback.
 *
 * <p>Invariants: a node's id is its index in {@link #getNodes}; arguments precede their readers; no
 * two nodes are equal; an output or the filter reaches every node. Immutable and thread-safe.
 */
public final class Plan {
  /** Part of every flow id. A change of one operator gets a {@code LanguageVersion} instead. */
  public static final int KERNEL_VERSION = 1;

  record Header(
      String name,
      ContentHash flowId,
      Schedule schedule,
      List<Input> inputs,
      Map<String, Double> parameters) {}

  private final Header header;
  private final List<Node> nodes;
  private final List<Term> terms;
  private final List<Output> outputs;
  private final OptionalInt filter;
  private final int[] reaches;
  private final int[] histories;

  Plan(
      Header header, List<Term> terms, List<Node> nodes, List<Output> outputs, OptionalInt filter) {
    this.header = header;
    this.nodes = List.copyOf(nodes);
    this.terms = List.copyOf(terms);
    this.outputs = List.copyOf(outputs);
    this.filter = filter;
    this.reaches = terms.stream().mapToInt(term -> Math.toIntExact(term.getReach())).toArray();
    this.histories = new int[nodes.size()];
    for (int id = nodes.size() - 1; id >= 0; id--) {
      for (int argument : nodes.get(id).arguments()) {
        histories[argument] = Math.max(histories[argument], histories[id] + reaches[id]);
      }
    }
  }

  private Plan(Header header, Plan other) {
    this.header = header;
    this.nodes = other.nodes;
    this.terms = other.terms;
    this.outputs = other.outputs;
    this.filter = other.filter;
    this.reaches = other.reaches;
    this.histories = other.histories;
  }

  /**
   * Returns this plan with another delay, for analysis. It has no flow id, so it cannot publish.
   */
  public Plan withDelay(long delay) {
    Schedule schedule = getSchedule().withDelay(delay);
    return new Plan(
        new Header(getName(), ContentHash.ZERO, schedule, getInputs(), getParameters()), this);
  }

  /** Returns the name in the {@code flow} statement, which is not part of the flow id. */
  public String getName() {
    return header.name();
  }

  public ContentHash getFlowId() {
    return header.flowId();
  }

  public Schedule getSchedule() {
    return header.schedule();
  }

  /** Returns every declared input, read or not. A window needs the frontier of each. */
  public List<Input> getInputs() {
    return header.inputs();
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

  Term getTerm(int nodeId) {
    return terms.get(nodeId);
  }

  /** Returns an upper bound, in bars, of the age at which the node reads its arguments. */
  public int getReach(int nodeId) {
    return reaches[nodeId];
  }

  /** Returns the greatest age, in bars before a window's last bar, at which the node is needed. */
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

  /** Estimates the heap that one window's evaluation needs. */
  public long estimateMemoryBytes(long keyCount) {
    return PlanEstimates.estimateMemoryBytes(this, keyCount);
  }

  /** Estimates the CPU nanoseconds of one more window in a range, without the scan of records. */
  public long estimateWindowCost(long keyCount) {
    return PlanEstimates.estimateWindowCost(this, keyCount);
  }
}
