package io.fenceline.engine.bars.fold;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.kernel.aggregate.AggregateKernel;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import io.fenceline.flow.plan.RecordExpression;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** What a list of aggregates reads of each input. Not modified after construction. */
public final class InputUsage {
  private final Map<Input, Long> reaches = new LinkedHashMap<>();
  private final Map<Input, Set<String>> columnNames = new HashMap<>();
  private final Map<Input, Integer> joinCountsByInput = new HashMap<>();
  private final Map<Input, Set<RecordExpression>> computedJoins = new HashMap<>();
  private int termCount;
  private int joinCount;
  private boolean readsEventTimes;

  public InputUsage(List<Node.Aggregate> aggregates) {
    for (Node.Aggregate aggregate : aggregates) {
      Set<RecordExpression> joins = new HashSet<>();
      visitTerm(aggregate.value(), aggregate.input(), aggregate.maxAge(), joins);
      if (aggregate.where() != null) {
        visitTerm(aggregate.where(), aggregate.input(), aggregate.maxAge(), joins);
      }
      joinCount += joins.size();
      readsEventTimes |=
          !joins.isEmpty()
              || aggregate.operator().createKernel(Options.NONE, AggregateKernel.class)
                  instanceof AggregateKernel.Latest;
    }
  }

  /** Partitions aggregates into lists that read the same rows, and so can share a scan. */
  public static List<List<Node.Aggregate>> groupByScan(List<Node.Aggregate> aggregates) {
    return List.copyOf(
        aggregates.stream()
            .collect(
                Collectors.groupingBy(
                    each -> List.copyOf(new InputUsage(List.of(each)).reaches.entrySet()),
                    LinkedHashMap::new,
                    Collectors.toList()))
            .values());
  }

  /** Maps each aggregate of {@code plan} to the greatest age, in bars, at which it is read. */
  public static ToIntFunction<Node.Aggregate> indexLookbacks(Plan plan) {
    Map<ContentHash, Integer> lookbacks = new HashMap<>();
    for (int id = 0; id < plan.getNodes().size(); id++) {
      if (plan.getNodes().get(id) instanceof Node.Aggregate aggregate) {
        lookbacks.merge(aggregate.contentId(), plan.getHistory(id), Math::max);
      }
    }
    return aggregate -> requireNonNull(lookbacks.get(aggregate.contentId()));
  }

  /**
   * Returns how long before a bar's start each input is read, in nanoseconds. The first aggregate's
   * own input comes first.
   */
  public Map<Input, Long> getReaches() {
    return reaches;
  }

  public Set<String> getColumnNames(Input input) {
    return columnNames.getOrDefault(input, Set.of());
  }

  /** Tells whether an aggregate depends on more of a record's event time than its bar. */
  public boolean readsEventTimes() {
    return readsEventTimes;
  }

  int getColumnCount() {
    return columnNames.values().stream().mapToInt(Set::size).sum();
  }

  /** Returns the number of nodes in the aggregates' expression trees. */
  int getTermCount() {
    return termCount;
  }

  /**
   * Returns the number of {@code previous} and {@code asof}. An aggregate's equal ones count once.
   */
  public int getJoinCount() {
    return joinCount;
  }

  /** Returns the number of joins that are evaluated for each row of {@code input}. */
  int getJoinCount(Input input) {
    return joinCountsByInput.getOrDefault(input, 0);
  }

  /** Returns the number of joins whose value is computed for each row of {@code input}. */
  int getComputedJoinCount(Input input) {
    return computedJoins.getOrDefault(input, Set.of()).size();
  }

  private void visitTerm(
      RecordExpression expression, Input input, long reach, Set<RecordExpression> joins) {
    reaches.merge(input, reach, Math::max);
    termCount++;
    switch (expression) {
      case RecordExpression.Column column ->
          columnNames.computeIfAbsent(input, _ -> new HashSet<>()).add(column.name());
      case RecordExpression.Elementwise call ->
          call.arguments().forEach(argument -> visitTerm(argument, input, reach, joins));
      case RecordExpression.Previous join -> {
        joinCountsByInput.merge(input, joins.add(join) ? 1 : 0, Integer::sum);
        visitTerm(join.value(), input, BarRange.addSaturating(reach, join.maxAge()), joins);
      }
      case RecordExpression.AsOf join -> {
        joinCountsByInput.merge(input, joins.add(join) ? 1 : 0, Integer::sum);
        if (!(join.value() instanceof RecordExpression.Column)) {
          computedJoins.computeIfAbsent(join.input(), _ -> new HashSet<>()).add(join);
        }
        visitTerm(join.value(), join.input(), BarRange.addSaturating(reach, join.maxAge()), joins);
      }
      case RecordExpression.InSession _ -> readsEventTimes = true;
      case RecordExpression.Constant _, RecordExpression.Text _ -> {}
    }
  }
}
