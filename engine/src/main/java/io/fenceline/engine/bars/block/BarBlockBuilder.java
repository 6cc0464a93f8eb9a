package io.fenceline.engine.bars.block;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.CellSink;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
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

  /** One more than the keys of a bitmap word, so that bars do not compete for cache sets. */
  private static final int TILE_STRIDE = Long.SIZE + 1;

  /** The cells of the current 64 keys, which stay in the CPU cache: each bar's bits and values. */
  private final long[] tileBitmaps;

  private final long[] tileValues;
  private int tileIndex;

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
    tileBitmaps = new long[range.getBarCount()];
    tileValues = new long[range.getBarCount() * TILE_STRIDE];
    rowLengths = new int[range.getBarCount()];
    Arrays.fill(rowLengths, bitmapLength);
    maxRowLength = bitmapLength + keys.size();
  }

  @Override
  public void addCell(int slot, int bar, double value) {
    if (slot / Long.SIZE != tileIndex) {
      flushTile();
      tileIndex = slot / Long.SIZE;
    }
    tileValues[bar * TILE_STRIDE + Long.bitCount(tileBitmaps[bar])] = encodeValue(value);
    tileBitmaps[bar] |= 1L << slot;
  }

  private void flushTile() {
    for (int bar = 0; bar < rows.length; bar++) {
      int count = Long.bitCount(tileBitmaps[bar]);
      if (count == 0) {
        continue;
      }
      int length = rowLengths[bar] + count;
      if (length > rows[bar].length) {
        rows[bar] = Arrays.copyOf(rows[bar], Math.min(maxRowLength, length * ROW_GROWTH_FACTOR));
      }
      System.arraycopy(tileValues, bar * TILE_STRIDE, rows[bar], rowLengths[bar], count);
      rows[bar][tileIndex] = tileBitmaps[bar];
      rowLengths[bar] = length;
      tileBitmaps[bar] = 0;
    }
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
    flushTile();
    int[] rowIndexes = new int[rows.length];
    List<MemorySegment> sections = new ArrayList<>();
    sections.add(MemorySegment.ofArray(new long[] {firstBar}));
    sections.add(keys.memory());
    sections.add(StringTable.encode(usedStrings.toArray()).memory());
    sections.add(MemorySegment.ofArray(sortRevisionsByStep()));
    sections.add(MemorySegment.ofArray(rowIndexes));
    int distinctCount = 0;
    for (int bar = 0; bar < rows.length; bar++) {
      if (bar == 0 || !Arrays.equals(rows[bar], rows[bar - 1])) {
        sections.add(MemorySegment.ofArray(rows[bar]).asSlice(0, 8L * rowLengths[bar]));
        distinctCount++;
      }
      rowIndexes[bar] = distinctCount - 1;
    }
    // Frees the rows before the group's next block is built.
    Arrays.fill(rows, new long[0]);
    return BarBlock.fromBytes(BarBlock.FORMAT.joinSections(sections));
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
