package io.fenceline.engine.bars.live;

import static io.fenceline.engine.bars.live.KeyRecords.EVENT_TIME;
import static io.fenceline.engine.bars.live.KeyRecords.ORDINAL_AND_DELETED;

import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.RecordReader;
import io.fenceline.engine.bars.fold.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Loads keys from a {@link DatasetView}, in which no row has a later version. Not thread-safe. */
final class ViewReader extends RecordReader {
  /** Consecutive rows of a page, and the index of the first in the buffers. */
  private record Run(int page, int fromRow, int offset, int rowCount) {}

  private final Supplier<DatasetView> view;
  private final List<Run> runs = new ArrayList<>();
  private long[] eventTimes = {};
  private long[] ordinalsAndDeleted = {};

  /** Creates a reader of the view that {@code view} gives at each load. */
  ViewReader(Supplier<DatasetView> view, IntPredicate isIncludedSlot) {
    super(isIncludedSlot);
    this.view = view;
  }

  @Override
  protected long findCutoffTime(int slot, long earliestTime, long startTime, int minRowCount) {
    KeyRecords records = view.get().findRecords(slot);
    if (records == null) {
      return earliestTime;
    }
    int row = -minRowCount;
    for (int pageIndex = records.findPageIndex(startTime); pageIndex >= 0; pageIndex--) {
      row += records.countRowsThrough(pageIndex, startTime);
      if (row >= 0) {
        long time = view.get().getPool().getField(records.getPage(pageIndex), EVENT_TIME, row);
        return Math.max(earliestTime, time - 1);
      }
    }
    return earliestTime;
  }

  @Override
  protected void loadRows(int slot, BarRange range, long afterTime) {
    PagePool pool = view.get().getPool();
    int rowCount = selectRuns(slot, afterTime, range.getEndTime());
    eventTimes = LongArrays.grow(eventTimes, rowCount, 0);
    ordinalsAndDeleted = LongArrays.grow(ordinalsAndDeleted, rowCount, 0);
    for (Run run : runs) {
      pool.readLongs(run.page, EVENT_TIME, run.fromRow, eventTimes, run.offset, run.rowCount);
      pool.readLongs(
          run.page, ORDINAL_AND_DELETED, run.fromRow, ordinalsAndDeleted, run.offset, run.rowCount);
    }
    getTable().reset(range, eventTimes, rowCount);
    for (int row = 0; row < rowCount; row++) {
      if ((ordinalsAndDeleted[row] & 1) != 0) {
        getTable().setVisibility(row, 0, 0);
      }
    }
  }

  private int selectRuns(int slot, long afterTime, long throughTime) {
    runs.clear();
    KeyRecords records = view.get().findRecords(slot);
    if (records == null || records.getLastEventTime() <= afterTime) {
      return 0;
    }
    int firstIndex = records.findPageIndex(afterTime);
    int lastIndex = records.findPageIndex(throughTime);
    int rowCount = 0;
    for (int index = Math.max(0, firstIndex); index <= lastIndex; index++) {
      int page = records.getPage(index);
      int fromRow = index == firstIndex ? records.countRowsThrough(index, afterTime) : 0;
      int toRow =
          index == lastIndex
              ? records.countRowsThrough(index, throughTime)
              : view.get().getPool().getRowCount(page);
      runs.add(new Run(page, fromRow, rowCount, toRow - fromRow));
      rowCount = RecordTable.checkRowCount((long) rowCount + toRow - fromRow);
    }
    return rowCount;
  }

  @Override
  protected void readColumn(String name, double[] values) {
    PagePool pool = view.get().getPool();
    int field = KeyRecords.FIRST_VALUE + view.get().getCoverage().columnNames().indexOf(name);
    for (Run run : runs) {
      pool.readDoubles(run.page, field, run.fromRow, values, run.offset, run.rowCount);
    }
  }
}
