package io.fenceline.engine.bars.block;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.DecodeBuffer;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.RecordReader;
import io.fenceline.engine.bars.fold.RecordTable;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Loads keys in ascending order from segments of one dataset. A key's runs in the segments are
 * concatenated, and merged only if their event times overlap. Not thread-safe.
 */
final class SegmentReader extends RecordReader {
  private final StringDictionary strings;
  private final SegmentCursor[] cursors;

  /** The slot at which each cursor stands. Skipping a small segment reads nothing else. */
  private final int[] cursorSlots;

  private final SegmentCursor[] runs;
  private final int[] runCursorIndexes;
  private final RunMerger merger = new RunMerger();
  private final Map<String, ColumnWindow[]> windowsByColumn = new HashMap<>();
  private final DecodeBuffer decodeBuffer = new DecodeBuffer();
  private int runCount;
  private int rowCount;
  private boolean isMerged;
  private long[] eventTimes = {};

  SegmentReader(List<SegmentCursor> cursors, BitSet includedSlots, StringDictionary strings) {
    super(includedSlots::get);
    this.strings = strings;
    this.cursors = cursors.toArray(SegmentCursor[]::new);
    Arrays.sort(
        this.cursors,
        Comparator.comparingLong(cursor -> cursor.segment.getStatistics().maxEventTime()));
    cursorSlots = Arrays.stream(this.cursors).mapToInt(each -> each.advanceToSlot(0)).toArray();
    runCursorIndexes = new int[cursors.size()];
    runs = new SegmentCursor[cursors.size()];
  }

  @Override
  protected void loadRows(int slot, BarRange range, long afterTime) {
    selectRuns(slot, afterTime, range.getEndTime());
    isMerged = false;
    for (int index = 1; index < runCount && !isMerged; index++) {
      isMerged = !runs[index - 1].precedes(runs[index]);
    }
    if (isMerged) {
      merger.mergeRuns(runs, runCount, rowCount, range, getTable());
      return;
    }
    eventTimes = LongArrays.grow(eventTimes, needsEventTimes() ? rowCount : 0, 0);
    getTable().resetWithoutCells(range, eventTimes, rowCount);
    for (int index = 0; index < runCount; index++) {
      SegmentCursor run = runs[index];
      if (needsEventTimes()) {
        run.segment.getEventTimes().read(run.fromRow, run.toRow, eventTimes, run.offset);
      }
      run.describeRun(range, getTable());
    }
  }

  @Override
  protected long findCutoffTime(int slot, long earliestTime, long startTime, int minRowCount) {
    int missingCount = minRowCount;
    long cutoffTime = startTime;
    for (int index = cursors.length - 1; index >= 0 && missingCount > 0; index--) {
      SegmentCursor cursor = cursors[index];
      if (hasKey(index, slot) && cursor.selectRows(earliestTime, startTime)) {
        int row = Math.max(cursor.fromRow, cursor.toRow - missingCount);
        cutoffTime = Math.min(cutoffTime, cursor.segment.getEventTimes().get(row) - 1);
        missingCount -= cursor.toRow - row;
      }
    }
    return missingCount == 0 ? cutoffTime : earliestTime;
  }

  private boolean hasKey(int cursorIndex, int slot) {
    if (cursorSlots[cursorIndex] < slot) {
      cursorSlots[cursorIndex] = cursors[cursorIndex].advanceToSlot(slot);
    }
    return cursorSlots[cursorIndex] == slot;
  }

  private void selectRuns(int slot, long afterTime, long throughTime) {
    runCount = 0;
    rowCount = 0;
    for (int index = 0; index < cursors.length; index++) {
      SegmentCursor cursor = cursors[index];
      if (hasKey(index, slot) && cursor.selectRows(afterTime, throughTime)) {
        cursor.offset = rowCount;
        rowCount = RecordTable.checkRowCount((long) rowCount + cursor.toRow - cursor.fromRow);
        runCursorIndexes[runCount] = index;
        runs[runCount++] = cursor;
      }
    }
  }

  @Override
  protected void readColumn(String name, double[] values) {
    ColumnWindow[] windows =
        windowsByColumn.computeIfAbsent(name, _ -> new ColumnWindow[cursors.length]);
    for (int index = 0; index < runCount; index++) {
      SegmentCursor run = runs[index];
      int cursorIndex = runCursorIndexes[index];
      if (windows[cursorIndex] == null) {
        windows[cursorIndex] = new ColumnWindow(run.segment, name, strings, decodeBuffer);
      }
      windows[cursorIndex].read(run.fromRow, run.toRow, values, run.offset);
    }
    if (isMerged) {
      merger.reorder(values);
    }
  }
}
