package io.fenceline.engine.bars.block;

import io.fenceline.core.Times;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.RecordReader;
import io.fenceline.engine.bars.fold.RecordTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Loads keys in ascending order from segments of one dataset. A key's runs in the segments are
 * concatenated, and merged only if their event times overlap. Not thread-safe.
 */
final class SegmentReader extends RecordReader {
  /** A batch amortizes the calls of the kernels, and its buffers still fit the CPU cache. */
  private static final int BATCH_ROW_COUNT = 2048;

  /**
   * A larger key has a batch of its own. Its load may be repeated after a reservation, and the
   * cursors cannot return to an earlier key.
   */
  private static final int MAX_BATCHED_KEY_ROW_COUNT =
      RecordTable.MAX_UNRESERVED_IRREGULAR_COUNT - BATCH_ROW_COUNT;

  private static final int MAX_UNRESERVED_BYTE_COUNT = 8 << 20;

  private final BitSet includedSlots;
  private final StringDictionary strings;
  private final StringTable keys;
  private final @Nullable KeyCutoffs cutoffs;
  private final SegmentCursor[] cursors;

  /** The slot at which each cursor stands. Skipping a small segment reads nothing else. */
  private final int[] cursorSlots;

  private final List<Run> runs = new ArrayList<>();
  private final IntArrayList runCursorIndexes = new IntArrayList();
  private final IndexedRange indexedRange;
  private final SegmentCursor.RowBuffers rowBuffers;
  private final Map<String, ColumnDecoder[]> decodersByColumn = new HashMap<>();
  private RunMerger merger;
  private int mergedRowByteCount;
  private int rowCount;
  private long[] eventTimes = {};

  SegmentReader(
      List<SegmentCursor> cursors,
      IndexedRange range,
      BitSet includedSlots,
      StringDictionary strings,
      StringTable keys,
      @Nullable KeyCutoffs cutoffs) {
    super(includedSlots::get);
    this.keys = keys;
    this.cutoffs = cutoffs;
    this.includedSlots = includedSlots;
    this.strings = strings;
    this.cursors = cursors.toArray(SegmentCursor[]::new);
    Arrays.sort(
        this.cursors,
        Comparator.comparingLong(cursor -> cursor.segment.getStatistics().maxEventTime()));
    cursorSlots = Arrays.stream(this.cursors).mapToInt(each -> each.advanceToSlot(0)).toArray();
    indexedRange = range;
    merger = new RunMerger(range);
    rowBuffers = SegmentCursor.RowBuffers.create(range.bars);
  }

  @Override
  protected void loadRows(int slot, BarRange range, long afterTime) {
    clearRows();
    if (tryAddKey(slot, 0, range, afterTime)) {
      readEventTimes();
    }
  }

  @Override
  protected int loadBatchRows(int firstSlot, BarRange range) {
    clearRows();
    if (!tryAddKey(firstSlot, 0, range, range.getStartTime(0))) {
      return firstSlot;
    }
    int lastSlot = firstSlot;
    while (rowCount < BATCH_ROW_COUNT) {
      int slot = includedSlots.nextSetBit(lastSlot + 1);
      if (slot < 0 || !tryAddKey(slot, slot - firstSlot, range, range.getStartTime(0))) {
        break;
      }
      lastSlot = slot;
    }
    readEventTimes();
    return lastSlot;
  }

  @Override
  protected long findCutoffTime(int slot, long earliestTime, long startTime, int minRowCount) {
    int missingCount = minRowCount;
    long cutoffTime = startTime;
    for (int index = cursors.length - 1; index >= 0 && missingCount > 0; index--) {
      Run run = selectRun(index, slot, earliestTime, startTime);
      if (run != null) {
        int row = Math.max(run.fromRow(), run.toRow() - missingCount);
        cutoffTime = Math.min(cutoffTime, run.getSegment().getEventTimes().get(row) - 1);
        missingCount -= run.toRow() - row;
      }
    }
    long afterTime = missingCount == 0 ? cutoffTime : earliestTime;
    return cutoffs == null
        ? afterTime
        : cutoffs.limitLoad(keys.getString(slot), afterTime, minRowCount);
  }

  @Override
  protected int getRowByteCount() {
    return mergedRowByteCount;
  }

  @Override
  protected void releaseRows() {
    merger = new RunMerger(indexedRange);
    eventTimes = LongArrays.EMPTY_ARRAY;
  }

  @Override
  protected void readColumn(String name, double[] values) {
    ColumnDecoder[] decoders =
        decodersByColumn.computeIfAbsent(name, _ -> new ColumnDecoder[cursors.length]);
    boolean hasStrings = false;
    for (int index = 0; index < runs.size(); index++) {
      Run run = runs.get(index);
      int cursorIndex = runCursorIndexes.getInt(index);
      if (decoders[cursorIndex] == null) {
        decoders[cursorIndex] = new ColumnDecoder(run.getSegment(), name, strings);
      }
      decoders[cursorIndex].read(
          run.fromRow(),
          run.toRow(),
          values,
          run.offset(),
          (double) ((long) cursorIndex << Integer.SIZE));
      hasStrings |= decoders[cursorIndex].hasStrings();
    }
    merger.reorderValues(values);
    if (hasStrings) {
      translateStrings(decoders, values);
    }
  }

  @Override
  protected void readKnownSeconds(double[] values) {
    for (Run run : runs) {
      for (int row = run.fromRow(); row < run.toRow(); row++) {
        values[run.offset() + row - run.fromRow()] =
            Times.toSeconds(run.getSegment().getKnownTime(row));
      }
    }
    merger.reorderValues(values);
  }

  /**
   * * Replaces each pair of a cursor and a dictionary index by its code. The strings of superseded
   * versions are not read, because each can be a whole model.
   */
  private void translateStrings(ColumnDecoder[] decoders, double[] values) {
    getTable().clearInvisibleValues(values);
    for (int row = 0; row < rowCount; row++) {
      if (!Double.isNaN(values[row])) {
        long pair = (long) values[row];
        values[row] = decoders[(int) (pair >>> Integer.SIZE)].translateIndex((int) pair);
      }
    }
  }

  private void clearRows() {
    rowCount = 0;
    runs.clear();
    runCursorIndexes.clear();
    merger.clear();
    getTable().clear();
  }

  /** Returns false if the key needs a batch of its own, or a reservation. */
  private boolean tryAddKey(int slot, int slotOffset, BarRange range, long afterTime) {
    int firstRun = runs.size();
    int firstRow = rowCount;
    boolean hasOverlap = false;
    for (int index = 0; index < cursors.length; index++) {
      Run run = selectRun(index, slot, afterTime, range.getEndTime());
      if (run != null) {
        hasOverlap = hasOverlap || (runs.size() > firstRun && !runs.getLast().precedes(run));
        runs.add(run);
        runCursorIndexes.add(index);
        rowCount = firstRow + RecordTable.checkRowCount(run.getEndOffset() - firstRow);
      }
    }
    if (slotOffset > 0
        ? rowCount - firstRow > MAX_BATCHED_KEY_ROW_COUNT
        : !requestBuffers(hasOverlap)) {
      runs.subList(firstRun, runs.size()).clear();
      runCursorIndexes.size(firstRun);
      rowCount = firstRow;
      return false;
    }
    getTable().addKey(slotOffset, rowCount - firstRow, range);
    if (hasOverlap) {
      merger.mergeRuns(runs.subList(firstRun, runs.size()), getTable());
      return true;
    }
    for (int index = firstRun; index < runs.size(); index++) {
      runs.get(index).cursor().describeRun(runs.get(index), getTable(), rowBuffers);
    }
    return true;
  }

  private boolean requestBuffers(boolean hasOverlap) {
    mergedRowByteCount = hasOverlap ? RunMerger.BYTES_PER_ROW : 0;
    long byteCount = (long) rowCount * (mergedRowByteCount + (needsEventTimes() ? Long.BYTES : 0));
    return byteCount <= MAX_UNRESERVED_BYTE_COUNT || requestRows(rowCount);
  }

  private @Nullable Run selectRun(int cursorIndex, int slot, long afterTime, long throughTime) {
    if (cursorSlots[cursorIndex] < slot) {
      cursorSlots[cursorIndex] = cursors[cursorIndex].advanceToSlot(slot);
    }
    return cursorSlots[cursorIndex] == slot
        ? cursors[cursorIndex].selectRun(afterTime, throughTime, rowCount)
        : null;
  }

  private void readEventTimes() {
    if (needsEventTimes()) {
      eventTimes = LongArrays.grow(eventTimes, rowCount, 0);
      for (Run run : runs) {
        run.getSegment().getEventTimes().read(run.fromRow(), run.toRow(), eventTimes, run.offset());
      }
      merger.reorderEventTimes(eventTimes);
      getTable().setEventTimes(eventTimes);
    }
  }
}
