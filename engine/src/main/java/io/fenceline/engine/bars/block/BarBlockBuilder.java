package io.fenceline.engine.bars.block;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.CellSink;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects cells in ascending key order, and encodes them as a {@link BarBlock}. */
final class BarBlockBuilder implements CellSink {
  private static final int ROW_GROWTH_FACTOR = 8;

  private final long firstBar;
  private final StringTable keys;
  private final @Nullable StringDictionary sourceStrings;
  private final StringDictionary usedStrings = new StringDictionary();

  /** For each bar: a bitmap of the keys that have a value, and then those values. */
  private final long[][] rows;

  private final int[] rowLengths;
  private final int maxRowLength;

  /** Pairs of a position and a value. */
  private final LongArrayList revisions = new LongArrayList();

  private int maxStep;

  /** Creates a builder for numbers, or for codes of {@code sourceStrings} if that is present. */
  BarBlockBuilder(BarRange range, StringTable keys, @Nullable StringDictionary sourceStrings) {
    if (keys.size() > BarBlock.MAX_KEY_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "keyCount=%d exceeds the limit of %d".formatted(keys.size(), BarBlock.MAX_KEY_COUNT));
    }
    this.firstBar = range.getFirstBar();
    this.keys = keys;
    this.sourceStrings = sourceStrings;
    int bitmapLength = Math.ceilDiv(keys.size(), Long.SIZE);
    rows = new long[range.getBarCount()][bitmapLength];
    rowLengths = new int[range.getBarCount()];
    Arrays.fill(rowLengths, bitmapLength);
    maxRowLength = bitmapLength + keys.size();
  }

  @Override
  public void addCell(int slot, int bar, double value) {
    long[] row = rows[bar];
    if (rowLengths[bar] == row.length) {
      row = Arrays.copyOf(row, Math.min(maxRowLength, (row.length + 2) * ROW_GROWTH_FACTOR));
      rows[bar] = row;
    }
    row[slot >>> 6] |= 1L << slot;
    row[rowLengths[bar]++] = encodeValue(value);
  }

  @Override
  public void addRevision(int slot, int bar, int step, double value) {
    revisions.add(((long) step << BarBlock.STEP_SHIFT) | ((long) bar << BarBlock.BAR_SHIFT) | slot);
    revisions.add(encodeValue(value));
    maxStep = Math.max(maxStep, step);
  }

  private long encodeValue(double value) {
    if (sourceStrings == null || Double.isNaN(value)) {
      return Double.doubleToRawLongBits(value);
    }
    return Double.doubleToRawLongBits(usedStrings.intern(sourceStrings.getString((int) value)));
  }

  BarBlock build() {
    int[] rowOffsets = new int[rows.length];
    long[] joinedRows = joinRows(rowOffsets);
    return BarBlock.fromBytes(
        BarBlock.FORMAT.joinSections(
            List.of(
                MemorySegment.ofArray(new long[] {firstBar}),
                keys.memory(),
                StringTable.encode(usedStrings.toArray()).memory(),
                MemorySegment.ofArray(rowOffsets),
                MemorySegment.ofArray(joinedRows),
                MemorySegment.ofArray(sortRevisionsByStep()))));
  }

  /** Concatenates the rows and fills {@code rowOffsets}. A row that repeats is stored once. */
  private long[] joinRows(int[] rowOffsets) {
    int length = 0;
    for (int bar = 0; bar < rows.length; bar++) {
      if (bar > 0 && Arrays.equals(rows[bar], rows[bar - 1])) {
        rowOffsets[bar] = rowOffsets[bar - 1];
      } else {
        rowOffsets[bar] = length;
        length = Math.addExact(length, rowLengths[bar]);
      }
    }
    long[] joined = new long[length];
    for (int bar = 0; bar < rows.length; bar++) {
      System.arraycopy(rows[bar], 0, joined, rowOffsets[bar], rowLengths[bar]);
    }
    return joined;
  }

  private long[] sortRevisionsByStep() {
    long[] pairs = revisions.elements();
    int[] offsets = new int[maxStep + 2];
    for (int index = 0; index < revisions.size(); index += 2) {
      offsets[(int) (pairs[index] >>> BarBlock.STEP_SHIFT) + 1] += 2;
    }
    for (int step = 1; step < offsets.length; step++) {
      offsets[step] += offsets[step - 1];
    }
    long[] sorted = new long[revisions.size()];
    for (int index = 0; index < sorted.length; index += 2) {
      int step = (int) (pairs[index] >>> BarBlock.STEP_SHIFT);
      sorted[offsets[step]++] = pairs[index];
      sorted[offsets[step]++] = pairs[index + 1];
    }
    return sorted;
  }
}
