package io.fenceline.engine.bars.fold;

import io.fenceline.core.schedule.Calendar;
import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.operator.Options;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.RecordExpression;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A compiled record expression, evaluated column by column for the loaded key. Not thread-safe. */
final class RecordValues {
  /** What all expressions of one {@link KeyFolder} share. */
  record Context(
      Function<Input, RecordReader> readers,
      Supplier<BarRange> currentRange,
      @Nullable Calendar calendar,
      ToIntFunction<String> interner,
      List<LatestTimeline> timelines) {
    LatestTimeline addTimeline(RecordValues source, long maxAge) {
      timelines.add(new LatestTimeline(source, maxAge));
      return timelines.getLast();
    }
  }

  private final Context context;
  private final Input input;
  private final RecordReader reader;

  /** Each join reads the output table of the one before it. */
  private final List<RecordJoin> joins = new ArrayList<>();

  private final Map<RecordExpression, Integer> joinIndexes = new HashMap<>();
  private final Supplier<double[]> root;
  private RecordTable table;

  RecordValues(
      Context context, Input input, RecordExpression value, @Nullable RecordExpression where) {
    this.context = context;
    this.input = input;
    reader = context.readers().apply(input);
    table = reader.getTable();
    root = where == null ? compile(value) : compileFilter(compile(value), compile(where));
  }

  /** Returns the rows that {@link #evaluate} gives values for. It is always the same object. */
  RecordTable getTable() {
    return table;
  }

  /** Returns the row of the reader's table from which {@code row} derives. */
  int getReaderRow(int row) {
    return joins.isEmpty() ? row : joins.getLast().getReaderRow(row);
  }

  /** Returns each row's value, or NaN. A caller that modifies the array must restore it. */
  double[] evaluate() {
    for (int index = 0; index < joins.size(); index++) {
      joins.get(index).evaluate(context.currentRange().get());
    }
    return root.get();
  }

  private Supplier<double[]> compile(RecordExpression expression) {
    return switch (expression) {
      case RecordExpression.Constant(double value) -> compileConstant(value);
      case RecordExpression.Text(String text) ->
          compileConstant(context.interner().applyAsInt(text));
      case RecordExpression.Column column -> expandRows(reader.bindColumn(column.name()), 0);
      case RecordExpression.InSession _ -> compileInSession();
      case RecordExpression.Elementwise call -> compileCall(call);
      case RecordExpression.Previous join -> compileJoin(join, input, join.value(), join.maxAge());
      case RecordExpression.AsOf join ->
          compileJoin(join, join.input(), join.value(), join.maxAge());
    };
  }

  private Supplier<double[]> compileConstant(double value) {
    return new Buffer((result, count) -> Arrays.fill(result, 0, count, value));
  }

  private Supplier<double[]> compileCall(RecordExpression.Elementwise call) {
    var kernel = call.operator().createKernel(Options.NONE, ElementwiseKernel.class);
    List<Supplier<double[]>> arguments = call.arguments().stream().map(this::compile).toList();
    double[][] columns = new double[arguments.size()][];
    return new Buffer((result, count) -> {
      for (int index = 0; index < columns.length; index++) {
        columns[index] = arguments.get(index).get();
      }
      kernel.apply(columns, result, count);
    });
  }

  private Supplier<double[]> compileFilter(Supplier<double[]> value, Supplier<double[]> where) {
    return new Buffer((result, count) -> {
      double[] values = value.get();
      double[] conditions = where.get();
      for (int row = 0; row < count; row++) {
        // The quotient is NaN for a condition of 0 or null, and otherwise 0. It needs no branch.
        result[row] = values[row] + 0.0 / conditions[row];
      }
    });
  }

  private Supplier<double[]> compileInSession() {
    Calendar calendar = context.calendar();
    if (calendar == null) {
      return compileConstant(1);
    }
    reader.requireEventTimes();
    int sessionCount = calendar.getSessionCount();
    return new Buffer((result, count) -> {
      int session = 0;
      for (int row = 0; row < count; row++) {
        long time = table.eventTimes[row];
        // Times ascend only within a key.
        if ((session < sessionCount && time > calendar.closes()[session])
            || (session > 0 && time <= calendar.closes()[session - 1])) {
          session = calendar.findSession(time);
        }
        result[row] = session < sessionCount && time >= calendar.opens()[session] ? 1 : 0;
      }
    });
  }

  private Supplier<double[]> compileJoin(
      RecordExpression expression, Input joinedInput, RecordExpression value, long maxAge) {
    int index = joinIndexes.computeIfAbsent(expression, _ -> joins.size());
    if (index == joins.size()) {
      var timeline =
          context.addTimeline(new RecordValues(context, joinedInput, value, null), maxAge);
      boolean isPrevious = expression instanceof RecordExpression.Previous;
      joins.add(new RecordJoin(table, index == 0 ? null : joins.getLast(), timeline, isPrevious));
      table = joins.getLast().output;
    }
    RecordJoin join = joins.get(index);
    return expandRows(() -> join.values, index + 1);
  }

  /** Maps a column of the input table of join {@code firstJoin} to the rows of the final table. */
  private Supplier<double[]> expandRows(Supplier<double[]> column, int firstJoin) {
    var expanded =
        new Buffer((result, count) -> {
          double[] values = column.get();
          for (int row = 0; row < count; row++) {
            int sourceRow = row;
            for (int index = joins.size() - 1; index >= firstJoin; index--) {
              sourceRow = joins.get(index).inputRows[sourceRow];
            }
            result[row] = values[sourceRow];
          }
        });
    return () -> joins.size() == firstJoin ? column.get() : expanded.get();
  }

  /** A reused array, which {@code writer} fills with one value for each row of the final table. */
  private final class Buffer implements Supplier<double[]> {
    private final ObjIntConsumer<double[]> writer;
    private double[] values = {};

    Buffer(ObjIntConsumer<double[]> writer) {
      this.writer = writer;
    }

    @Override
    public double[] get() {
      values = DoubleArrays.grow(values, table.rowCount, 0);
      writer.accept(values, table.rowCount);
      return values;
    }
  }
}
