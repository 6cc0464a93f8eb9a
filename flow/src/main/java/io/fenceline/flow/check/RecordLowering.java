package io.fenceline.flow.check;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.flow.operator.FailureOperators;
import io.fenceline.flow.operator.LanguageVersion;
import io.fenceline.flow.operator.OperatorCatalog;
import io.fenceline.flow.operator.OperatorDefinition;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.operator.ValueType;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.PlanBuilder;
import io.fenceline.flow.plan.RecordExpression;
import io.fenceline.flow.plan.Term;
import io.fenceline.flow.syntax.Suggestions;
import io.fenceline.flow.syntax.Token;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds record expressions, and checks that each reads one dataset and has a bounded size. */
final class RecordLowering {
  private static final int MAX_SIZE = 1_000;
  private static final int MAX_DEPTH = 64;
  private static final String IN_SESSION = "in_session";
  private static final Map<String, RecordExpression> TIME_COLUMNS =
      Map.of(
          "event_time",
          RecordExpression.Time.EVENT_SECONDS,
          "known_time",
          RecordExpression.Time.KNOWN_SECONDS);

  private RecordLowering() {}

  static Value.Records lowerColumn(
      Value.Dataset dataset, Token column, boolean hasCalendar, LanguageVersion version) {
    List<Schema.Column> columns = dataset.schema().columns();
    int index = findColumn(dataset.schema(), column.text(), version);
    if (column.text().equals(IN_SESSION)) {
      if (index < 0 || !version.isAtLeast(LanguageVersion.V4)) {
        return new Value.Records(new RecordExpression.InSession(), dataset.input(), 1, 1);
      }
      if (hasCalendar) {
        throw column
            .position()
            .createError(
                "'in_session' is ambiguous: it is a column of '%s', and the calendar defines it too"
                    .formatted(dataset.input().getLabel()),
                "Write IN_SESSION to read the column. To use the calendar's sessions, give the column another name.");
      }
    }
    RecordExpression time = TIME_COLUMNS.get(column.text());
    if (index < 0 && time != null) {
      return new Value.Records(time, dataset.input(), 1, 1);
    }
    if (index < 0) {
      List<String> names =
          Stream.concat(columns.stream().map(Schema.Column::name), Stream.of(IN_SESSION)).toList();
      throw column
          .position()
          .createError(
              "Dataset '%s' has no column '%s'"
                  .formatted(dataset.input().getLabel(), column.text()),
              Suggestions.suggestOneOf(column.text(), names, "columns"));
    }
    ValueType type =
        columns.get(index).type() == ColumnType.STRING ? ValueType.STRING : ValueType.NUMBER;
    return new Value.Records(
        new RecordExpression.Column(columns.get(index).name(), type), dataset.input(), 1, 1);
  }

  /** Returns the index of {@code name}, or of its only match in another letter case, or -1. */
  private static int findColumn(Schema schema, String name, LanguageVersion version) {
    String exactSuffix =
        version.isAtLeast(LanguageVersion.V5) && Schema.hasOneLetterField(name)
            ? name.substring(name.length() - 1)
            : "";
    List<Schema.Column> matches =
        schema.columns().stream()
            .filter(column ->
                column.name().equalsIgnoreCase(name) && column.name().endsWith(exactSuffix))
            .toList();
    return schema.indexOf(matches.size() == 1 ? matches.getFirst().name() : name);
  }

  static Value.Records lowerElementwise(BoundCall call) {
    return createCall(
        call,
        call.getOperator(),
        call.getOperands().stream().map(Argument::requireRecords).toArray(Value.Records[]::new));
  }

  static Value.Records lowerJoin(BoundCall call) {
    Value.Records operand = call.getOperands().getFirst().requireRecords();
    List<Value.Records> operands = List.of(operand);
    long maxAge = call.getOptions().getDuration("max_age");
    if (call.getOperator().getName().equals("previous")) {
      return call.getOptions().getInt("n") == 1
          ? createPrevious(call, operand)
          : lowerNthPrevious(call, operand, maxAge);
    }
    return createValue(
        call,
        new RecordExpression.AsOf(
            requirePerKey(call, requireInput(call, operands)), operand.expression(), maxAge),
        null,
        operands);
  }

  /** Chains n joins for the value and n for its event time, which {@code maxAge} limits. */
  private static Value.Records lowerNthPrevious(
      BoundCall call, Value.Records operand, long maxAge) {
    var ownTime = new Value.Records(RecordExpression.Time.EVENT_MICROS, operand.input(), 1, 1);
    Value.Records value = createPrevious(call, operand);
    Value.Records time =
        createPrevious(call, createCall(call, FailureOperators.IF_PRESENT, ownTime, operand));
    for (int step = 1; step < call.getOptions().getInt("n"); step++) {
      value = createPrevious(call, createCall(call, FailureOperators.IF_PRESENT, value, operand));
      time = createPrevious(call, createCall(call, FailureOperators.IF_PRESENT, time, operand));
    }
    Value.Records age = createCall(call, OperatorCatalog.getDefinition("-"), ownTime, time);
    return createCall(
        call,
        OperatorCatalog.getDefinition("if"),
        createCall(
            call,
            OperatorCatalog.getDefinition("<"),
            age,
            createConstant(RecordExpression.Time.EVENT_MICROS.convertNanos(maxAge))),
        value,
        createConstant(Double.NaN));
  }

  private static Value.Records createConstant(double value) {
    return new Value.Records(new RecordExpression.Constant(value), null, 1, 1);
  }

  private static Value.Records createPrevious(BoundCall call, Value.Records operand) {
    return createValue(
        call,
        new RecordExpression.Previous(
            operand.expression(), call.getOptions().getDuration("max_age")),
        operand.input(),
        List.of(operand));
  }

  private static Value.Records createCall(
      BoundCall call, OperatorDefinition operator, Value.Records... arguments) {
    List<Value.Records> operands = List.of(arguments);
    var expression =
        new RecordExpression.Elementwise(
            operator, operands.stream().map(Value.Records::expression).toList());
    return createValue(call, expression, findInput(call, operands), operands);
  }

  static Term lowerAggregate(
      BoundCall call, OperatorDefinition operator, PlanBuilder builder, LanguageVersion version) {
    Value.Records value = call.getOperands().getFirst().requireRecords();
    Optional<Value.Records> where = call.findArgument("where").map(Argument::requireRecords);
    Options options = call.getOptions();
    Input input = requireInput(call, Stream.concat(Stream.of(value), where.stream()).toList());
    RecordExpression condition = where.map(Value.Records::expression).orElse(null);
    long maxAge = options.contains("max_age") ? options.getDuration("max_age") : 0;
    if (input.upstream() == null) {
      return builder.createAggregate(input, operator, value.expression(), condition, maxAge);
    }
    call.getOperands().getFirst().requireNumber();
    if (!operator.equals(call.getOperator())) {
      requirePerKey(call, input);
    }
    return new UpstreamLowering(
            builder, input, input.upstream().getBinding().isSummary(), maxAge, version)
        .lowerAggregate(operator, value.expression(), condition);
  }

  private static Input requirePerKey(BoundCall call, Input input) {
    if (input.upstream() != null && input.upstream().getBinding().isSummary()) {
      throw call.getPosition()
          .createError(
              "'%s' reads records by key, but '%s' is a summary flow"
                  .formatted(call.getOperator(), input.getLabel()),
              "Read its columns with an aggregate, such as last(...) or latest(...).");
    }
    return input;
  }

  private static Input requireInput(BoundCall call, List<Value.Records> operands) {
    Input input = findInput(call, operands);
    if (input == null) {
      throw call.getPosition()
          .createError(
              "'%s' reads no dataset".formatted(call.getOperator()),
              "Use a column such as ticks.price in it, outside any nested asof(...).");
    }
    return input;
  }

  private static @Nullable Input findInput(BoundCall call, List<Value.Records> operands) {
    List<Input> inputs =
        operands.stream().map(Value.Records::input).filter(Objects::nonNull).distinct().toList();
    if (inputs.size() > 1) {
      throw call.getPosition()
          .createError(
              "'%s' combines the records of the datasets '%s' and '%s'"
                  .formatted(
                      call.getOperator(), inputs.get(0).getLabel(), inputs.get(1).getLabel()),
              "Join one of them with asof(e, max_age), or aggregate each by itself.");
    }
    return inputs.isEmpty() ? null : inputs.getFirst();
  }

  private static Value.Records createValue(
      BoundCall call,
      RecordExpression expression,
      @Nullable Input input,
      List<Value.Records> operands) {
    int size = 1 + operands.stream().mapToInt(Value.Records::size).sum();
    int depth = 1 + operands.stream().mapToInt(Value.Records::depth).max().orElseThrow();
    if (size > MAX_SIZE || depth > MAX_DEPTH) {
      throw call.getPosition()
          .createError(
              "The record expression expands to %s terms in %s levels".formatted(size, depth),
              "The limits are %s terms and %s levels. Move part of it outside the aggregate."
                  .formatted(MAX_SIZE, MAX_DEPTH));
    }
    return new Value.Records(expression, input, size, depth);
  }
}
