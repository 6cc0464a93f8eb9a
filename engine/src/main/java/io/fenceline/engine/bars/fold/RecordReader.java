package io.fenceline.engine.bars.fold;

import io.fenceline.core.segment.SegmentColumn;
import io.fenceline.flow.plan.RecordExpression;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Loads one key's records of one input at a time, into buffers that it reuses. Not thread-safe. */
public abstract class RecordReader {
  /** A reader that copies more rows needs a reservation, and frees them after the fold. */
  private static final int MAX_UNRESERVED_ROW_COUNT = 8192;

  private final IntPredicate isIncludedSlot;
  private final RecordTable table = new RecordTable();
  private final Map<Object, ColumnBuffer> columns = new HashMap<>();
  private long loadCount;
  private boolean needsEventTimes;
  private int allowedRowCount = MAX_UNRESERVED_ROW_COUNT;
  private boolean needsReservation;

  /** Creates a reader to which the keys that fail {@code isIncludedSlot} have no records. */
  protected RecordReader(IntPredicate isIncludedSlot) {
    this.isIncludedSlot = isIncludedSlot;
    table.allowedIrregularCount = 0;
  }

  /**
   * Returns a time of at least {@code earliestTime} that {@code minRowCount} of the key's rows up
   * to {@code startTime} follow, or {@code earliestTime} if there are fewer.
   */
  protected abstract long findCutoffTime(
      int slot, long earliestTime, long startTime, int minRowCount);

  /** Resets the table to the key's rows from after {@code afterTime} to the end of the range. */
  protected abstract void loadRows(int slot, BarRange range, long afterTime);

  /**
   * Resets the table to the rows in {@code range} of the included keys from {@code firstSlot} to a
   * slot of the reader's choice, which it returns.
   */
  protected int loadBatchRows(int firstSlot, BarRange range) {
    loadRows(firstSlot, range, range.getStartTime(0));
    return firstSlot;
  }

  /** Decodes a column of the loaded rows. A string is its code, and null is NaN. */
  protected abstract void readColumn(String name, double[] values);

  /** Decodes the known times of the loaded rows, with {@code Times.toSeconds}. */
  protected abstract void readKnownSeconds(double[] values);

  /** Returns the size of its copy of a row, or 0 if it reads rows in place. */
  protected int getRowByteCount() {
    return 0;
  }

  /** Returns the further bytes that each row takes only during a load. */
  protected int getTemporaryRowByteCount() {
    return 0;
  }

  /** Frees its copies of rows. */
  protected void releaseRows() {}

  /**
   * Tells whether a load may copy {@code rowCount} rows. If not, the load may omit them, and is
   * repeated once their memory is reserved.
   */
  protected final boolean requestRows(long rowCount) {
    if (rowCount > allowedRowCount) {
      allowedRowCount = RecordTable.checkRowCount(rowCount);
      needsReservation = true;
    }
    return !needsReservation;
  }

  /** Tells whether {@link #requestRows} has allowed more rows than a reader keeps. */
  protected final boolean isLargeLoad() {
    return allowedRowCount > MAX_UNRESERVED_ROW_COUNT;
  }

  final long getLoadCount() {
    return loadCount;
  }

  final int getAllowedRowCount() {
    return allowedRowCount;
  }

  /** Asks for a reservation that covers the loaded rows, even if they are read in place. */
  final void requestLoadedRows() {
    requestRows(table.rowCount);
  }

  /** Tells whether the last load was incomplete, and lets the next one copy its rows. */
  final boolean takeReservationRequest() {
    boolean isRequested = needsReservation;
    if (table.omittedIrregularCount > 0) {
      table.allowedIrregularCount = table.omittedIrregularCount + table.irregularCount;
      allowedRowCount = Math.max(allowedRowCount, table.rowCount);
      isRequested = true;
    }
    needsReservation = false;
    return isRequested;
  }

  /** Frees what grows with the rows. Only the table's counts and cells stay valid. */
  final void releaseBuffers() {
    releaseRows();
    table.releaseRows();
    columns.values().forEach(ColumnBuffer::releaseValues);
  }

  final void resetAllowedRowCount() {
    allowedRowCount = MAX_UNRESERVED_ROW_COUNT;
    table.allowedIrregularCount = 0;
    needsReservation = false;
  }

  /** Returns the loaded rows. It is the same object after every load. */
  protected final RecordTable getTable() {
    return table;
  }

  /** Tells whether the table must have every row's event time. */
  protected final boolean needsEventTimes() {
    return needsEventTimes;
  }

  final void requireEventTimes() {
    needsEventTimes = true;
  }

  /**
   * Loads a key's rows in {@code range}, and those up to {@code reach} before it. It may stop after
   * {@code minEarlierRowCount} of the earlier rows, and then marks the table as incomplete.
   */
  final void loadKey(int slot, BarRange range, long reach, int minEarlierRowCount) {
    loadCount++;
    if (!isIncludedSlot.test(slot)) {
      table.reset(range, table.eventTimes, 0);
      return;
    }
    long earliestTime = range.getStartTime(reach);
    long afterTime =
        reach == 0
            ? earliestTime
            : findCutoffTime(slot, earliestTime, range.getStartTime(0), minEarlierRowCount);
    loadRows(slot, range, afterTime);
    if (afterTime > earliestTime) {
      table.completeAfterTime = afterTime;
    }
  }

  /** Loads one or more keys from {@code firstSlot} on, and returns the last one's slot. */
  final int loadBatch(int firstSlot, BarRange range) {
    loadCount++;
    return loadBatchRows(firstSlot, range);
  }

  /** Frees the decoded columns if they exceed {@code maxByteCount}. They can be decoded again. */
  final void trimColumns(long maxByteCount) {
    long valueCount = columns.values().stream().mapToLong(column -> column.values.length).sum();
    if (valueCount * Double.BYTES > maxByteCount) {
      columns.values().forEach(ColumnBuffer::releaseValues);
    }
  }

  /** Returns an accessor that decodes a column at its first use after each load. */
  final Supplier<double[]> bindColumn(String name) {
    return columns.computeIfAbsent(name, _ -> new ColumnBuffer(values -> readColumn(name, values)));
  }

  /** As {@link #bindColumn}, for a time of each row. */
  final Supplier<double[]> bindTime(RecordExpression.Time time) {
    requireEventTimes();
    return columns.computeIfAbsent(time, _ -> new ColumnBuffer(values -> readTimes(time, values)));
  }

  private void readTimes(RecordExpression.Time time, double[] values) {
    if (time == RecordExpression.Time.KNOWN_SECONDS) {
      readKnownSeconds(values);
      return;
    }
    for (int row = 0; row < table.rowCount; row++) {
      values[row] = time.convertNanos(table.eventTimes[row]);
    }
  }

  private final class ColumnBuffer implements Supplier<double[]> {
    private final Consumer<double[]> decoder;
    private double[] values = {};
    private long decodedLoadCount;

    ColumnBuffer(Consumer<double[]> decoder) {
      this.decoder = decoder;
    }

    void releaseValues() {
      values = DoubleArrays.EMPTY_ARRAY;
      decodedLoadCount = 0;
    }

    @Override
    public double[] get() {
      if (decodedLoadCount != loadCount && table.rowCount > 0) {
        decodedLoadCount = loadCount;
        values = DoubleArrays.grow(values, table.rowCount + SegmentColumn.MAX_OVERRUN, 0);
        decoder.accept(values);
      }
      return values;
    }
  }
}
