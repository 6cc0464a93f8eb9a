package io.fenceline.core.segment;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The optional columns that give a version its second time, and the conversion of stored rows to
 * each {@link SegmentView}.
 *
 * <p>Invariant: without the versions for which {@link #isSuperseded} holds, a record's versions
 * have the same order by (visible time, ordinal) as by (stated time, ordinal). So a scan needs only
 * one time for each row.
 */
public final class TimeColumns {
  /** The known time that the row's source stated. Null if it is the row's stored time. */
  public static final Schema.Column STATED_TIME =
      new Schema.Column("__source_known_time__", ColumnType.INT64);

  /**
   * The least time from which a version with a later stated time is visible. It can be null if all
   * such versions have greater ordinals.
   */
  public static final Schema.Column SUPERSEDED_TIME =
      new Schema.Column("__superseded_time__", ColumnType.INT64);

  private TimeColumns() {}

  /** Returns the stated time of every row. The caller must not modify the array. */
  public static long[] getStatedTimes(RecordBatch rows) {
    ValueColumn column = rows.findColumn(STATED_TIME);
    return column == null
        ? rows.knownTimes()
        : IntStream.range(0, rows.rowCount())
            .mapToLong(row -> column.isNull(row) ? rows.knownTimes()[row] : column.values()[row])
            .toArray();
  }

  /** Tells whether a row of {@link SegmentView#COMPLETE} is in no view at any as-of time. */
  public static boolean isSuperseded(RecordBatch rows, int row) {
    ValueColumn column = rows.findColumn(SUPERSEDED_TIME);
    return column != null && !column.isNull(row) && column.values()[row] <= rows.knownTimes()[row];
  }

  /** Returns null if {@code rows} need no description. */
  static @Nullable StatedTimes describeRows(RecordBatch rows) {
    long[] statedTimes = getStatedTimes(rows);
    boolean hasDelayedRows =
        rows.findColumn(STATED_TIME) != null
            && !Arrays.equals(
                statedTimes, 0, rows.rowCount(), rows.knownTimes(), 0, rows.rowCount());
    boolean hasSupersededRows = rows.hasValues(SUPERSEDED_TIME);
    return hasDelayedRows || hasSupersededRows
        ? new StatedTimes(
            LongRange.of(statedTimes, 0, rows.rowCount()),
            StatedTimes.NO_STAMP,
            hasDelayedRows,
            hasSupersededRows)
        : null;
  }

  /** Tells whether {@link #convertRows} changes more than {@link Segment} does in place. */
  static boolean needsConversion(SegmentStatistics statistics, Schema schema) {
    StatedTimes stated = statistics.stated();
    return switch (statistics.getView()) {
      case VISIBLE -> stated != null && stated.hasSupersededRows();
      case STATED ->
          schema.columns().contains(STATED_TIME) || schema.columns().contains(SUPERSEDED_TIME);
      case COMPLETE -> statistics.getCommitStamp() != StatedTimes.NO_STAMP;
    };
  }

  /** Converts stored rows, whose times it overwrites. */
  static RecordBatch convertRows(RecordBatch rows, SegmentView view, long commitStamp) {
    long[] statedTimes = getStatedTimes(rows).clone();
    long[] times = rows.knownTimes();
    for (int row = 0; row < rows.rowCount(); row++) {
      times[row] =
          view == SegmentView.STATED ? statedTimes[row] : Math.max(times[row], commitStamp);
    }
    return switch (view) {
      case VISIBLE -> removeColumns(dropSupersededRows(rows));
      case STATED -> removeColumns(rows);
      case COMPLETE ->
          rows.withColumn(STATED_TIME, new ValueColumn(ColumnType.INT64, statedTimes, null));
    };
  }

  private static RecordBatch dropSupersededRows(RecordBatch rows) {
    var kept = new RecordBatchBuilder(rows.schema(), rows.rowCount());
    int fromRow = 0;
    for (int row = 0; row <= rows.rowCount(); row++) {
      if (row == rows.rowCount() || isSuperseded(rows, row)) {
        kept.addRows(rows, fromRow, row);
        fromRow = row + 1;
      }
    }
    return kept.build();
  }

  private static RecordBatch removeColumns(RecordBatch rows) {
    return rows.withColumn(STATED_TIME, null).withColumn(SUPERSEDED_TIME, null);
  }
}
