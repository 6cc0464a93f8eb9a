package io.fenceline.engine.bars.live;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.RecordExpression;
import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes aggregates equal that differ only in their keys, so that one scan computes them all. */
final class SharedAggregates {
  private static final ContentHash NO_CONTENT_ID = ContentHash.of("");

  private SharedAggregates() {}

  /** Returns an aggregate over all keys that agrees with {@code aggregate} on its input's keys. */
  static Node.Aggregate widenToAllKeys(Node.Aggregate aggregate) {
    List<String> keys = aggregate.input().keys();
    RecordExpression where = aggregate.where();
    return new Node.Aggregate(
        widenInput(aggregate.input(), keys),
        aggregate.operator(),
        widenExpression(aggregate.value(), keys),
        where == null ? null : widenExpression(where, keys),
        aggregate.maxAge(),
        NO_CONTENT_ID);
  }

  /** A filter that excludes one of {@code keys} affects the result, and so is kept. */
  private static Input widenInput(Input input, @Nullable List<String> keys) {
    return input.keys() != null
            && keys != null
            && (input.keys().equals(keys) || new HashSet<>(input.keys()).containsAll(keys))
        ? new Input(input.name(), input.datasetId(), null, null, input.isAsStated())
        : input;
  }

  private static RecordExpression widenExpression(
      RecordExpression expression, @Nullable List<String> keys) {
    return switch (expression) {
      case RecordExpression.Elementwise call ->
          new RecordExpression.Elementwise(
              call.operator(),
              call.arguments().stream().map(argument -> widenExpression(argument, keys)).toList());
      case RecordExpression.Previous join ->
          new RecordExpression.Previous(widenExpression(join.value(), keys), join.maxAge());
      case RecordExpression.AsOf join ->
          new RecordExpression.AsOf(
              widenInput(join.input(), keys), widenExpression(join.value(), keys), join.maxAge());
      case RecordExpression.Constant _,
          RecordExpression.Text _,
          RecordExpression.Column _,
          RecordExpression.InSession _,
          RecordExpression.Time _ ->
          expression;
    };
  }
}
