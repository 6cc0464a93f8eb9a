package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.DELETED;
import static io.fenceline.engine.bars.live.PagePool.EVENT_TIME;
import static io.fenceline.engine.bars.live.PagePool.KNOWN_TIME;
import static io.fenceline.engine.bars.live.PagePool.NO_PAGE;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_AND_FLAGS;
import static io.fenceline.engine.bars.live.PagePool.SUPERSEDED;

import io.fenceline.core.Times;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.RecordReader;
import io.fenceline.engine.bars.fold.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Loads keys from a dataset's {@link DatasetView}. Not thread-safe. */
final class ViewReader extends RecordReader {
  /** A batch amortizes the calls of the kernels, and overlaps its keys' cache misses. */
  private static final int BATCH_KEY_COUNT = 32;

  private static final int BATCH_ROW_COUNT = 1024;

  private final DatasetView view;
  private final PagePool pool;
  private final int fieldCount;
  private final VersionRuns reusedRuns;
  private @Nullable ArchiveReader archiveReader;
  private final BitSet batchSlots;
  private final boolean readsPastSteps;
  private final int[] slots = new int[BATCH_KEY_COUNT];
  private final IntArrayList pageStack = new IntArrayList();
  private long[] fields = {};
  private int rowCount;
  private long[] eventTimes = {};

  /**
   * Creates a reader to which only the keys of {@code selection} have records.
   *
   * @param batchSlots the set that the caller passes to {@code KeyAggregator.foldKeys}
   * @param readsPastSteps whether each version is visible at the steps that knew it. Otherwise the
   *     newest version of each record is visible at all steps
   */
  ViewReader(DatasetView view, KeySelection selection, BitSet batchSlots, boolean readsPastSteps) {
    super(selection::contains);
    this.view = view;
    pool = view.getPool();
    fieldCount = pool.getFieldCount();
    reusedRuns = new VersionRuns(fieldCount);
    this.batchSlots = batchSlots;
    this.readsPastSteps = readsPastSteps;
  }

  @Override
  protected long findCutoffTime(int slot, long earliestTime, long startTime, int minRowCount) {
    long completeAfterTime = view.getCompleteAfterTime(slot);
    int row = -minRowCount;
    int page = startTime > completeAfterTime ? view.findPage(slot, startTime) : NO_PAGE;
    while (page != NO_PAGE) {
      row += pool.countRowsThrough(page, startTime);
      if (row >= 0 && pool.getField(page, row, EVENT_TIME) > completeAfterTime) {
        return Math.max(earliestTime, pool.getField(page, row, EVENT_TIME) - 1);
      }
      page =
          pool.getFirstEventTime(page) > completeAfterTime ? pool.getPreviousPage(page) : NO_PAGE;
    }
    return completeAfterTime <= earliestTime
        ? earliestTime
        : getArchiveReader()
            .findCutoffTime(
                slot, earliestTime, Math.min(startTime, completeAfterTime), minRowCount);
  }

  @Override
  protected void loadRows(int slot, BarRange range, long afterTime) {
    clearRows();
    addKey(slot, 0, range, afterTime);
  }

  @Override
  protected int loadBatchRows(int firstSlot, BarRange range) {
    clearRows();
    int keyCount = 0;
    for (int slot = firstSlot;
        slot >= 0 && keyCount < BATCH_KEY_COUNT;
        slot = batchSlots.nextSetBit(slot + 1)) {
      slots[keyCount++] = slot;
    }
    if (!readsPastSteps) {
      view.prefetchLastRows(slots, keyCount, range.getStartTime(0));
    }
    int index = 0;
    for (; index < keyCount && rowCount < BATCH_ROW_COUNT; index++) {
      addKey(slots[index], slots[index] - firstSlot, range, range.getStartTime(0));
    }
    return slots[index - 1];
  }

  @Override
  protected void readColumn(String name, double[] values) {
    int field = PagePool.FIRST_VALUE + view.getColumnNames().indexOf(name);
    for (int row = 0; row < rowCount; row++) {
      values[row] = Double.longBitsToDouble(getField(row, field));
    }
  }

  @Override
  protected void readKnownSeconds(double[] values) {
    for (int row = 0; row < rowCount; row++) {
      values[row] = Times.toSeconds(getField(row, KNOWN_TIME));
    }
  }

  @Override
  protected int getRowByteCount() {
    return fieldCount * Long.BYTES;
  }

  @Override
  protected int getTemporaryRowByteCount() {
    return getRowByteCount();
  }

  @Override
  protected void releaseRows() {
    fields = LongArrays.EMPTY_ARRAY;
    eventTimes = LongArrays.EMPTY_ARRAY;
  }

  private void clearRows() {
    rowCount = 0;
    getTable().clear();
  }

  private void addKey(int slot, int slotOffset, BarRange range, long afterTime) {
    int firstRow = rowCount;
    if (afterTime < view.getCompleteAfterTime(slot)) {
      mergeRows(slot, afterTime, range.getEndTime());
    } else if (view.getLastEventTime(slot) > afterTime
        && reserveRows(listPages(slot, afterTime, range.getEndTime()))) {
      copyRows(afterTime, range.getEndTime());
    }
    RecordTable table = getTable();
    table.addKey(slotOffset, rowCount - firstRow, range);
    eventTimes = LongArrays.grow(eventTimes, rowCount);
    table.setEventTimes(eventTimes);
    int bar = -1;
    for (int row = firstRow; row < rowCount; row++) {
      eventTimes[row] = getField(row, EVENT_TIME);
      if (eventTimes[row] > range.getBarEnd(bar)) {
        do {
          bar++;
        } while (eventTimes[row] > range.getBarEnd(bar));
        table.extendCell(bar, row);
      }
      setVisibility(row, range, Math.max(0, bar));
    }
  }

  private ArchiveReader getArchiveReader() {
    if (archiveReader == null) {
      archiveReader = new ArchiveReader(view);
    }
    return archiveReader;
  }

  /** As {@link #copyRows}, with the rows of the archive. */
  private void mergeRows(int slot, long afterTime, long throughTime) {
    int firstRow = rowCount;
    long archivedTime = Math.min(throughTime, view.getCompleteAfterTime(slot));
    long maxRowCount =
        listPages(slot, afterTime, throughTime)
            + getArchiveReader().findRuns(slot, afterTime, archivedTime);
    if (!reserveRows(maxRowCount)) {
      return;
    }
    copyRows(afterTime, throughTime);
    int copiedCount = rowCount - firstRow;
    VersionRuns runs = isLargeLoad() ? new VersionRuns(fieldCount) : reusedRuns;
    runs.clear();
    runs.reserveRows((int) maxRowCount);
    System.arraycopy(
        fields, firstRow * fieldCount, runs.reserveRows(copiedCount), 0, copiedCount * fieldCount);
    runs.addRows(copiedCount, true);
    getArchiveReader().readFoundRuns(runs);
    rowCount = firstRow + runs.mergeInto(fields, firstRow);
  }

  /**
   * Sets {@link #pageStack} to a key's pages with event times in (afterTime, throughTime], and
   * returns their capacity in rows.
   */
  private long listPages(int slot, long afterTime, long throughTime) {
    pageStack.clear();
    int page = view.findPage(slot, throughTime);
    while (page != NO_PAGE) {
      pageStack.push(page);
      page = pool.getFirstEventTime(page) <= afterTime ? NO_PAGE : pool.getPreviousPage(page);
    }
    return (long) pageStack.size() * PagePool.ROWS_PER_PAGE;
  }

  /** Makes room in {@link #fields} for {@code count} more rows, unless they need a reservation. */
  private boolean reserveRows(long count) {
    if (!requestRows(rowCount + count)) {
      return false;
    }
    fields = LongArrays.grow(fields, Math.multiplyExact(rowCount + (int) count, fieldCount));
    return true;
  }

  /** Appends the rows of {@link #pageStack} in (afterTime, throughTime] to {@link #fields}. */
  private void copyRows(long afterTime, long throughTime) {
    while (!pageStack.isEmpty()) {
      int page = pageStack.popInt();
      long maxTime = pageStack.isEmpty() ? throughTime : Long.MAX_VALUE;
      rowCount += pool.readRows(page, afterTime, maxTime, fields, rowCount * fieldCount);
    }
  }

  private void setVisibility(int row, BarRange range, int bar) {
    long flags = getField(row, ORDINAL_AND_FLAGS) & (DELETED | SUPERSEDED);
    if (flags == 0) {
      if (readsPastSteps && getField(row, KNOWN_TIME) > range.getAsOfTime(bar)) {
        getTable().setVisibility(row, findKnownStep(row, range), BarRange.NEVER);
      }
    } else if (readsPastSteps && flags == SUPERSEDED) {
      getTable().setVisibility(row, findKnownStep(row, range), findKnownStep(row + 1, range));
    } else {
      getTable().setVisibility(row, 0, 0);
    }
  }

  private int findKnownStep(int row, BarRange range) {
    return range.findStep(getField(row, KNOWN_TIME));
  }

  private long getField(int row, int field) {
    return fields[row * fieldCount + field];
  }
}
