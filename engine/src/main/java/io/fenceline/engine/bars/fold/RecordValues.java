package io.fenceline.engine.bars.fold;

import io.fenceline.core.schedule.Calendar;
import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.StringCoder;
import io.fenceline.flow.kernel.StringKernel;
import io.fenceline.flow.operator.Kernel;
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
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** A compiled record expression, evaluated column by column for the loaded key. Not thread-safe. */
final class RecordValues {
  /** What all expressions of one {@link KeyAggregator} share. */
  record Context(
      Function<Input, RecordReader> readers,
      Supplier<BarRange> currentRange,
      @Nullable Calendar calendar,
      StringCoder strings,
      List<LatestTimeline> timelines,
      Map<JoinKey, Join> firstJoins) {
    LatestTimeline addTimeline(RecordValues source, long maxAge) {
      timelines.add(new LatestTimeline(source, maxAge));
      return timelines.getLast();
    }

    Context withOwnTimelines() {
      return new Context(
          readers, currentRange, calendar, strings, new ArrayList<>(), new HashMap<>());
    }
  }

  /** Equal joins on a reader's own table are evaluated once for all expressions of a context. */
  record JoinKey(Input input, RecordExpression expression) {}

  /** {@code source} is the expression that the join reads. */
  record Join(RecordJoin rows, RecordValues source) {}

  /** A node of the expression. */
  @FunctionalInterface
  private interface Term {
    /** Returns an array that starts with the values of {@code count} rows of the final table. */
    double[] evaluateRows(int fromRow, int count);
  }

  @FunctionalInterface
  private interface TermWriter {
    void writeRows(double[] result, int fromRow, int count);
  }

  /** If all terms of an aggregate would buffer more values, the rows are evaluated in chunks. */
  private static final int MAX_BUFFERED_VALUE_COUNT = 1 << 21;

  private static final int CHUNK_ROW_COUNT = 1024;

  /** An output row in the growing arrays of a {@link RecordJoin}. */
  static final int BYTES_PER_JOIN_OUTPUT_ROW = 32;

  private final Context context;
  private final Input input;
  private final RecordReader reader;

  /** Each join reads the output table of the one before it. */
  private final List<RecordJoin> joins = new ArrayList<>();

  /** The expression that each join reads. */
  private final List<RecordValues> joinSources = new ArrayList<>();

  private final Map<RecordExpression, Integer> joinIndexes = new HashMap<>();
  private final Term root;

  /** The aggregate's own expression, which is this one or has it as a nested join source. */
  private final RecordValues outermost;

  /** Whether the result needs an array of its own, unlike a column or a join. */
  private final boolean isComputed;

  /** In {@link #outermost}, the sum of {@link #bufferCount} over it and all nested expressions. */
  private int totalBufferCount;

  private RecordTable table;
  private int bufferCount;
  private double[] concatenatedChunks = {};

  RecordValues(
      Context context, Input input, RecordExpression value, @Nullable RecordExpression where) {
    this(context, input, value, where, null);
  }

  private RecordValues(
      Context context,
      Input input,
      RecordExpression value,
      @Nullable RecordExpression where,
      @Nullable RecordValues outermost) {
    this.outermost = outermost == null ? this : outermost;
    isComputed =
        switch (value) {
          case RecordExpression.Column _, RecordExpression.Previous _, RecordExpression.AsOf _ ->
              where != null;
          default -> true;
        };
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

  boolean hasJoins() {
    return !joins.isEmpty();
  }

  /** Returns the number of joins that {@link #evaluate} runs, including nested ones. */
  int countJoins() {
    return joins.size() + joinSources.stream().mapToInt(RecordValues::countJoins).sum();
  }

  /**
   * Returns the size of the results and join outputs that {@link #evaluate} allocates for tables of
   * {@code rowCounts} rows. The other terms' buffers have a fixed bound.
   */
  long estimateByteCount(ToIntFunction<RecordReader> rowCounts) {
    long rowCount = rowCounts.applyAsInt(reader);
    long arrayByteCount = rowCount * Double.BYTES;
    long byteCount = isComputed ? arrayByteCount : 0;
    for (RecordValues source : joinSources) {
      // The minimum covers the array that a growing output copies.
      byteCount +=
          rowCount * BYTES_PER_JOIN_OUTPUT_ROW
              + Math.max(arrayByteCount, source.estimateByteCount(rowCounts));
    }
    return byteCount;
  }

  /** Returns the row of the reader's table from which {@code row} derives. */
  int getReaderRow(int row) {
    return joins.isEmpty() ? row : joins.getLast().getReaderRow(row);
  }

  /** Returns each row's value, or NaN. A caller that modifies the array must restore it. */
  double[] evaluate() {
    for (int index = 0; index < joins.size(); index++) {
      joins.get(index).evaluate(context.currentRange().get(), reader.getLoadCount());
    }
    int rowCount = table.rowCount;
    if (bufferCount == 1
        || (long) rowCount * outermost.totalBufferCount <= MAX_BUFFERED_VALUE_COUNT) {
      return root.evaluateRows(0, rowCount);
    }
    concatenatedChunks = DoubleArrays.grow(concatenatedChunks, rowCount, 0);
    for (int fromRow = 0; fromRow < rowCount; fromRow += CHUNK_ROW_COUNT) {
      int count = Math.min(CHUNK_ROW_COUNT, rowCount - fromRow);
      System.arraycopy(root.evaluateRows(fromRow, count), 0, concatenatedChunks, fromRow, count);
    }
    return concatenatedChunks;
  }

  private Term compile(RecordExpression expression) {
    return switch (expression) {
      case RecordExpression.Constant(double value) -> compileConstant(value);
      case RecordExpression.Text(String text) ->
          compileConstant(context.strings().encoder().applyAsInt(text));
      case RecordExpression.Column column -> expandRows(reader.bindColumn(column.name()), 0);
      case RecordExpression.InSession _ -> compileInSession();
      case RecordExpression.Time time -> expandRows(reader.bindTime(time), 0);
      case RecordExpression.Elementwise call -> compileCall(call);
      case RecordExpression.Previous join -> compileJoin(join, input, join.value(), join.maxAge());
      case RecordExpression.AsOf join ->
          compileJoin(join, join.input(), join.value(), join.maxAge());
    };
  }

  private Term compileConstant(double value) {
    return new Buffer((result, _, count) -> Arrays.fill(result, 0, count, value));
  }

  private Term compileCall(RecordExpression.Elementwise call) {
    ElementwiseKernel kernel =
        switch (call.operator().createKernel(Options.NONE, Kernel.class)) {
          case StringKernel unbound -> unbound.bindStrings(context.strings());
          case Kernel numeric -> (ElementwiseKernel) numeric;
        };
    List<Term> arguments = call.arguments().stream().map(this::compile).toList();
    double[][] columns = new double[arguments.size()][];
    return new Buffer((result, fromRow, count) -> {
      for (int index = 0; index < columns.length; index++) {
        columns[index] = arguments.get(index).evaluateRows(fromRow, count);
      }
      kernel.apply(columns, result, count);
    });
  }

  private Term compileFilter(Term value, Term where) {
    return new Buffer((result, fromRow, count) -> {
      double[] values = value.evaluateRows(fromRow, count);
      double[] conditions = where.evaluateRows(fromRow, count);
      for (int row = 0; row < count; row++) {
        // The quotient is NaN for a condition of 0 or null, and otherwise 0. It needs no branch.
        result[row] = values[row] + 0.0 / conditions[row];
      }
    });
  }

  private Term compileInSession() {
    Calendar calendar = context.calendar();
    if (calendar == null) {
      return compileConstant(1);
    }
    reader.requireEventTimes();
    int sessionCount = calendar.getSessionCount();
    return new Buffer((result, fromRow, count) -> {
      int session = 0;
      for (int row = 0; row < count; row++) {
        long time = table.eventTimes[fromRow + row];
        // Times ascend only within a key.
        if ((session < sessionCount && time > calendar.closes()[session])
            || (session > 0 && time <= calendar.closes()[session - 1])) {
          session = calendar.findSession(time);
        }
        result[row] = session < sessionCount && time >= calendar.opens()[session] ? 1 : 0;
      }
    });
  }

  private Term compileJoin(
      RecordExpression expression, Input joinedInput, RecordExpression value, long maxAge) {
    int index = joinIndexes.computeIfAbsent(expression, _ -> joins.size());
    if (index == joins.size()) {
      var key = new JoinKey(input, expression);
      Join join = index == 0 ? context.firstJoins().get(key) : null;
      if (join == null) {
        var source = new RecordValues(context, joinedInput, value, null, outermost);
        var timeline = context.addTimeline(source, maxAge);
        boolean isPrevious = expression instanceof RecordExpression.Previous;
        join =
            new Join(
                new RecordJoin(table, index == 0 ? null : joins.getLast(), timeline, isPrevious),
                source);
      }
      if (index == 0) {
        context.firstJoins().put(key, join);
      }
      joinSources.add(join.source());
      joins.add(join.rows());
      table = joins.getLast().output;
    }
    RecordJoin rows = joins.get(index);
    return expandRows(() -> rows.values, index + 1);
  }

  /** Maps a column of the input table of join {@code firstJoin} to the rows of the final table. */
  private Term expandRows(Supplier<double[]> column, int firstJoin) {
    var expanded =
        new Buffer((result, fromRow, count) -> {
          double[] values = column.get();
          if (joins.size() == firstJoin) {
            System.arraycopy(values, fromRow, result, 0, count);
            return;
          }
          int[] inputRows = joins.getLast().inputRows;
          if (joins.size() == firstJoin + 1) {
            for (int row = 0; row < count; row++) {
              result[row] = values[inputRows[fromRow + row]];
            }
            return;
          }
          for (int row = 0; row < count; row++) {
            int sourceRow = inputRows[fromRow + row];
            for (int index = joins.size() - 2; index >= firstJoin; index--) {
              sourceRow = joins.get(index).inputRows[sourceRow];
            }
            result[row] = values[sourceRow];
          }
        });
    return (fromRow, count) ->
        fromRow == 0 && joins.size() == firstJoin
            ? column.get()
            : expanded.evaluateRows(fromRow, count);
  }

  /** A term that writes to a reused array. */
  private final class Buffer implements Term {
    private final TermWriter writer;
    private double[] values = {};

    Buffer(TermWriter writer) {
      this.writer = writer;
      bufferCount++;
      outermost.totalBufferCount++;
    }

    @Override
    public double[] evaluateRows(int fromRow, int count) {
      values = DoubleArrays.grow(values, count, 0);
      writer.writeRows(values, fromRow, count);
      return values;
    }
  }
}
