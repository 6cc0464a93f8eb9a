package io.fenceline.flow.plan;

import io.fenceline.core.ContentHash;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.UpstreamBinding;
import java.util.List;
import java.util.stream.Stream;

/**
 * A flow that another reads as records: one for each published row, at its window's end and known
 * at its as-of time. Each window also has a record with the key {@link #WINDOW_KEY}, so that a
 * reader can tell the newest window even if it is empty. Equal if the flow ids are. Immutable.
 */
public final class Upstream {
  /** Also the key of a summary flow's row, which then serves as the window's record. */
  public static final String WINDOW_KEY = "";

  /** True for a published row. No output can have this name. */
  public static final String ROW_COLUMN = "#row";

  private final ContentHash flowId;
  private final UpstreamBinding binding;
  private final Schedule schedule;

  public Upstream(ContentHash flowId, UpstreamBinding binding, Schedule schedule) {
    this.flowId = flowId;
    this.binding = binding;
    this.schedule = schedule;
  }

  public ContentHash getFlowId() {
    return flowId;
  }

  public UpstreamBinding getBinding() {
    return binding;
  }

  public Schedule getSchedule() {
    return schedule;
  }

  /** Returns the columns that a flow can name. */
  public static Schema createSchema(List<String> outputNames) {
    return new Schema(
        outputNames.stream().map(name -> new Schema.Column(name, ColumnType.FLOAT64)).toList());
  }

  /** Returns a builder for {@link #addRecords}. */
  public static RecordBatchBuilder createBuilder(List<String> outputNames) {
    Stream<Schema.Column> outputs = createSchema(outputNames).columns().stream();
    var rowColumn = new Schema.Column(ROW_COLUMN, ColumnType.BOOLEAN);
    return new RecordBatchBuilder(
        new Schema(Stream.concat(outputs, Stream.of(rowColumn)).toList()));
  }

  public static void addRecords(RecordBatchBuilder records, WindowResult window) {
    double[][] columns = window.columns();
    List<String> keys = window.keys().toList();
    if (keys.isEmpty() || !keys.getFirst().equals(WINDOW_KEY)) {
      records
          .addRow(WINDOW_KEY, window.windowEnd(), 0, window.asOfTime(), false)
          .setBoolean(columns.length, false);
    }
    for (int row = 0; row < keys.size(); row++) {
      records
          .addRow(keys.get(row), window.windowEnd(), 0, window.asOfTime(), false)
          .setBoolean(columns.length, true);
      for (int column = 0; column < columns.length; column++) {
        if (!Double.isNaN(columns[column][row])) {
          records.setDouble(column, columns[column][row]);
        }
      }
    }
  }

  /** Returns the first of its windows on which {@code window} of {@code reader} depends. */
  public long findFirstReadWindow(Plan reader, Input input, long window) {
    return findWindowAfter(
        reader.getEarliestReadTime(input, reader.hasStates() ? reader.getStartWindow() : window));
  }

  /** Returns the first of its windows that a worker of release 0.6.0 requires, read or not. */
  public long findFirstBufferedWindow(Plan reader, Input input, long window) {
    return findWindowAfter(
        reader.getEarliestEventTime(input, reader.hasStates() ? reader.getStartWindow() : window));
  }

  private long findWindowAfter(long time) {
    Long startTime = binding.startTime();
    return schedule.findWindowAtOrBefore(startTime == null ? time : Math.max(time, startTime)) + 1;
  }

  /** Returns the last of its windows that {@code window} of {@code reader} can read. */
  public long findLastReadWindow(Schedule reader, long window) {
    return Math.min(
        schedule.findWindowAtOrBefore(reader.getWindowEnd(window)),
        schedule.findLastSealedWindow(reader.getAsOfTime(window)));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Upstream upstream && flowId.equals(upstream.flowId);
  }

  @Override
  public int hashCode() {
    return flowId.hashCode();
  }
}
