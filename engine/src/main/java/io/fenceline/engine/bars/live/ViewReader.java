package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.PagePool.DELETED;
import static io.fenceline.engine.bars.live.PagePool.EVENT_TIME;
import static io.fenceline.engine.bars.live.PagePool.KNOWN_TIME;
import static io.fenceline.engine.bars.live.PagePool.NO_PAGE;
import static io.fenceline.engine.bars.live.PagePool.ORDINAL_AND_FLAGS;
import static io.fenceline.engine.bars.live.PagePool.SUPERSEDED;

import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.RecordReader;
import io.fenceline.engine.bars.fold.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.IntPredicate;

/** Loads keys from a dataset's {@link DatasetView}. Not thread-safe. */
final class ViewReader extends RecordReader {
  private final LiveDataset dataset;
  private final boolean readsPastSteps;

  /**
   * The loaded rows, which end with the array because pages are read from the last to the first.
   */
  private long[] fields = {};

  private int firstOffset;
  private int fieldCount;
  private int rowCount;
  private long[] eventTimes = {};

  /**
   * Creates a reader.
   *
   * @param readsPastSteps whether each version is visible at the steps that knew it. Otherwise the
   *     newest version of each record is visible at all steps
   */
  ViewReader(LiveDataset dataset, IntPredicate isIncludedSlot, boolean readsPastSteps) {
    super(isIncludedSlot);
    this.dataset = dataset;
    this.readsPastSteps = readsPastSteps;
  }

  @Override
  protected long findCutoffTime(int slot, long earliestTime, long startTime, int minRowCount) {
    PagePool pool = dataset.getView().getPool();
    int row = -minRowCount;
    int page = dataset.getView().findPage(slot, startTime);
    for (; page != NO_PAGE; page = pool.getPreviousPage(page)) {
      row += pool.countRowsThrough(page, startTime);
      if (row >= 0) {
        return Math.max(earliestTime, pool.getField(page, row, EVENT_TIME) - 1);
      }
    }
    return earliestTime;
  }

  @Override
  protected void loadRows(int slot, BarRange range, long afterTime) {
    copyRows(slot, afterTime, range.getEndTime());
    eventTimes = LongArrays.grow(eventTimes, rowCount, 0);
    long allFlags = 0;
    for (int row = 0; row < rowCount; row++) {
      eventTimes[row] = getField(row, EVENT_TIME);
      allFlags |= getField(row, ORDINAL_AND_FLAGS);
    }
    getTable().reset(range, eventTimes, rowCount);
    if (readsPastSteps) {
      setVisibleSteps(range);
    } else if ((allFlags & (DELETED | SUPERSEDED)) != 0) {
      hideOldVersions();
    }
  }

  @Override
  protected void readColumn(String name, double[] values) {
    int field = PagePool.FIRST_VALUE + dataset.getView().getCoverage().columnNames().indexOf(name);
    for (int row = 0; row < rowCount; row++) {
      values[row] = Double.longBitsToDouble(getField(row, field));
    }
  }

  private void copyRows(int slot, long afterTime, long throughTime) {
    DatasetView view = dataset.getView();
    PagePool pool = view.getPool();
    fieldCount = pool.getFieldCount();
    firstOffset = fields.length;
    rowCount = 0;
    long lastTime = view.getLastEventTime(slot);
    int lastPage = lastTime > afterTime ? view.findPage(slot, throughTime) : NO_PAGE;
    for (int page = lastPage; page != NO_PAGE; page = pool.getPreviousPage(page)) {
      int toRow =
          page == lastPage && lastTime > throughTime
              ? pool.countRowsThrough(page, throughTime)
              : pool.getRowCount(page);
      if (pool.getFirstEventTime(page) <= afterTime) {
        prependRows(pool, page, pool.countRowsThrough(page, afterTime), toRow);
        return;
      }
      prependRows(pool, page, 0, toRow);
    }
  }

  private void prependRows(PagePool pool, int page, int fromRow, int toRow) {
    rowCount = RecordTable.checkRowCount((long) rowCount + toRow - fromRow);
    int length = (toRow - fromRow) * fieldCount;
    if (length > firstOffset) {
      int growth = Math.max(length, fields.length / 2);
      long[] grown = new long[Math.addExact(fields.length, growth)];
      System.arraycopy(fields, 0, grown, growth, fields.length);
      fields = grown;
      firstOffset += growth;
    }
    firstOffset -= length;
    pool.readRows(page, fromRow, toRow - fromRow, fields, firstOffset);
  }

  private void hideOldVersions() {
    for (int row = 0; row < rowCount; row++) {
      if ((getField(row, ORDINAL_AND_FLAGS) & (DELETED | SUPERSEDED)) != 0) {
        getTable().setVisibility(row, 0, 0);
      }
    }
  }

  private void setVisibleSteps(BarRange range) {
    for (int row = 0; row < rowCount; row++) {
      long flags = getField(row, ORDINAL_AND_FLAGS);
      int untilStep = BarRange.NEVER;
      if ((flags & DELETED) != 0) {
        untilStep = 0;
      } else if ((flags & SUPERSEDED) != 0) {
        untilStep = range.findStep(getField(row + 1, KNOWN_TIME));
      }
      getTable().setVisibility(row, range.findStep(getField(row, KNOWN_TIME)), untilStep);
    }
  }

  private long getField(int row, int field) {
    return fields[firstOffset + row * fieldCount + field];
  }
}
