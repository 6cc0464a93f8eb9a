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
  private int termCount;
  private boolean hasJoins;
  private boolean readsEventTimes;

  public InputUsage(List<Node.Aggregate> aggregates) {
    for (Node.Aggregate aggregate : aggregates) {
      visitTerm(aggregate.value(), aggregate.input(), aggregate.maxAge());
      if (aggregate.where() != null) {
        visitTerm(aggregate.where(), aggregate.input(), aggregate.maxAge());
      }
      readsEventTimes |=
          hasJoins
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

  /** Returns the number of nodes in the aggregates' expression trees. */
  int getTermCount() {
    return termCount;
  }

  /** Tells whether an aggregate has a {@code previous} or {@code asof}. */
  public boolean hasJoins() {
    return hasJoins;
  }

  private void visitTerm(RecordExpression expression, Input input, long reach) {
    reaches.merge(input, reach, Math::max);
    termCount++;
    switch (expression) {
      case RecordExpression.Column column ->
          columnNames.computeIfAbsent(input, _ -> new HashSet<>()).add(column.name());
      case RecordExpression.Elementwise call ->
          call.arguments().forEach(argument -> visitTerm(argument, input, reach));
      case RecordExpression.Previous join -> {
        hasJoins = true;
        visitTerm(join.value(), input, BarRange.addSaturating(reach, join.maxAge()));
      }
      case RecordExpression.AsOf join -> {
        hasJoins = true;
        visitTerm(join.value(), join.input(), BarRange.addSaturating(reach, join.maxAge()));
      }
      case RecordExpression.InSession _, RecordExpression.Time _ -> readsEventTimes = true;
      case RecordExpression.Constant _, RecordExpression.Text _ -> {}
    }
  }
}
