package io.fenceline.core.segment;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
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

  /** A conversion holds all decoded rows of a segment. */
  private static final Semaphore CONVERSION_PERMITS = new Semaphore(2, true);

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

  /**
   * Encodes the rows that {@code stored} has in the visible or stated view of {@code statistics}.
   */
  static Segment convertSegment(Segment stored, SegmentStatistics statistics) {
    CONVERSION_PERMITS.acquireUninterruptibly();
    try {
      RecordBatch rows = readCodedRows(stored);
      long[] times = rows.knownTimes();
      if (statistics.getView() == SegmentView.STATED) {
        System.arraycopy(getStatedTimes(rows), 0, times, 0, rows.rowCount());
      } else {
        Arrays.setAll(times, row -> Math.max(times[row], statistics.getCommitStamp()));
        rows = dropSupersededRows(rows);
      }
      return SegmentWriter.openConvertedRows(
          rows.withColumn(STATED_TIME, null).withColumn(SUPERSEDED_TIME, null), statistics, stored);
    } finally {
      CONVERSION_PERMITS.release();
      stored.verifyReads();
    }
  }

  /** Decodes each string as its INT64 index in the dictionary, which can hold many whole models. */
  private static RecordBatch readCodedRows(Segment stored) {
    List<MemorySegment> sections =
        new ArrayList<>(Segment.FORMAT.splitSections(stored.getMemory()));
    List<Schema.Column> columns = new ArrayList<>(stored.getSchema().columns());
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).type() == ColumnType.STRING) {
        columns.set(index, new Schema.Column(columns.get(index).name(), ColumnType.INT64));
        sections.set(
            SegmentIndex.getDictionarySection(index), StringTable.encode(new String[0]).memory());
      }
    }
    sections.set(SegmentIndex.SCHEMA_SECTION, SegmentIndex.encodeSchema(new Schema(columns)));
    return Segment.openSections(null, () -> sections, null, stored.getStatistics(), () -> {})
        .readBatch();
  }

  /** Returns the sections of {@code stored}, with a {@link #STATED_TIME} in every row. */
  static List<MemorySegment> addStatedSections(Segment stored) {
    int rowCount = stored.getStatistics().rowCount();
    long[] times = stored.readKnownTimes();
    List<Schema.Column> columns = new ArrayList<>(stored.getSchema().columns());
    List<MemorySegment> sections =
        new ArrayList<>(
            Segment.FORMAT
                .splitSections(stored.getMemory())
                .subList(0, SegmentIndex.getFirstSection(columns.size())));
    int index = columns.indexOf(STATED_TIME);
    if (index >= 0) {
      ValueColumn stated = stored.getColumn(index).readValues(0, rowCount);
      Arrays.setAll(times, row -> stated.isNull(row) ? times[row] : stated.values()[row]);
      columns.remove(index);
      sections
          .subList(SegmentIndex.getFirstSection(index), SegmentIndex.getFirstSection(index + 1))
          .clear();
    }
    columns.add(STATED_TIME);
    sections.set(SegmentIndex.SCHEMA_SECTION, SegmentIndex.encodeSchema(new Schema(columns)));
    sections.addAll(
        ColumnEncoder.encode(
            new ValueColumn(ColumnType.INT64, times, null),
            IntStream.range(0, rowCount).toArray(),
            new long[rowCount]));
    return sections;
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
}
