package io.fenceline.flow.plan;

import io.fenceline.core.Times;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.ValueType;
import java.util.List;
import java.util.stream.Stream;

/**
 * An expression over one record of the enclosing aggregate's or {@link AsOf}'s input. The compiler
 * bounds the size and depth of the tree, so plain recursion is safe.
 */
public sealed interface RecordExpression {
  default ValueType type() {
    return ValueType.NUMBER;
  }

  /** Streams the inputs of the {@link AsOf} joins in this expression. */
  default Stream<Input> streamJoinedInputs() {
    return switch (this) {
      case Elementwise call ->
          call.arguments().stream().flatMap(RecordExpression::streamJoinedInputs);
      case Previous join -> join.value().streamJoinedInputs();
      case AsOf join -> Stream.concat(Stream.of(join.input()), join.value().streamJoinedInputs());
      default -> Stream.empty();
    };
  }

  /** A number; NaN is null. */
  record Constant(double value) implements RecordExpression {}

  /** A string literal. */
  record Text(String value) implements RecordExpression {
    @Override
    public ValueType type() {
      return ValueType.STRING;
    }
  }

  /** A value column. */
  record Column(String name, ValueType type) implements RecordExpression {}

  /** Whether the event time is inside a session of the flow's calendar. */
  record InSession() implements RecordExpression {}

  /** A time of the record's version, since the Unix epoch. */
  enum Time implements RecordExpression {
    EVENT_SECONDS,
    /** Rounded down, so that differences are exact. */
    EVENT_MICROS,
    KNOWN_SECONDS;

    public double convertNanos(long nanos) {
      return this == EVENT_MICROS ? (double) Math.floorDiv(nanos, 1_000) : Times.toSeconds(nanos);
    }
  }

  /** An element-wise operator. */
  record Elementwise(OperatorDefinition operator, List<RecordExpression> arguments)
      implements RecordExpression {}

  /**
   * The last non-null {@code value} of an earlier record that is less than {@code maxAge} older.
   */
  record Previous(RecordExpression value, long maxAge) implements RecordExpression {}

  /**
   * The last non-null {@code value} in {@code input} of age at least 0 and below {@code maxAge}.
   */
  record AsOf(Input input, RecordExpression value, long maxAge) implements RecordExpression {}
}
