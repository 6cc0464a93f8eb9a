package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.StringTable;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Encodes the rows of a {@link BarBlock} that arrive whole and in order. Not thread-safe. */
final class RowListEncoder {
  private final int keyCount;
  private final boolean isCumulative;
  private final int bitmapLength;
  private final List<double[]> rows = new ArrayList<>();
  private final IntArrayList rowStarts = IntArrayList.of(0);

  /** In a cumulative block, the last row. */
  private final double[] baseRow;

  private final int[] storedKeys;

  RowListEncoder(int keyCount, boolean isCumulative) {
    this.keyCount = keyCount;
    this.isCumulative = isCumulative;
    bitmapLength = Math.ceilDiv(keyCount, Long.SIZE);
    baseRow = new double[keyCount];
    Arrays.fill(baseRow, Double.NaN);
    storedKeys = new int[keyCount];
  }

  /** Returns the number of cells that it stored, which {@link #getStoredKey} lists. */
  int addRow(double[] row) {
    int count = isCumulative ? listDifferences(row) : listValues(row);
    boolean isDense =
        !isCumulative && count > 0 && RowEncoder.prefersDenseRow(bitmapLength + count, keyCount);
    rows.add(isDense ? Arrays.copyOf(row, keyCount) : encodeSparseRow(row, count));
    rowStarts.add(rowStarts.topInt() + rows.getLast().length);
    return count;
  }

  int getStoredKey(int index) {
    return storedKeys[index];
  }

  int getRowCount() {
    return rows.size();
  }

  long getByteCount() {
    return (long) Double.BYTES * rowStarts.topInt();
  }

  BarBlock encodeBlock(
      long firstBar,
      BlockKeys keys,
      StringTable strings,
      RevisionEncoder revisions,
      long[] keyUsage) {
    BlockContent.Encoding encoding =
        new BlockContent(
                firstBar, isCumulative, keys, strings, rowStarts.toIntArray(), revisions, keyUsage)
            .startEncoding();
    for (int index = 0; index < rows.size(); index++) {
      encoding
          .rows()
          .writeDoubles(rowStarts.getInt(index), rows.get(index), rows.get(index).length);
    }
    return BarBlock.fromMemory(encoding.memory());
  }

  private int listValues(double[] row) {
    int count = 0;
    for (int key = 0; key < keyCount; key++) {
      storedKeys[count] = key;
      count += Nulls.countValueAsInt(row[key]);
    }
    return count;
  }

  private int listDifferences(double[] row) {
    int count = 0;
    for (int key = Rows.findDifference(baseRow, row, 0);
        key < keyCount;
        key = Rows.findDifference(baseRow, row, key + 1)) {
      baseRow[key] = row[key];
      storedKeys[count++] = key;
    }
    return count;
  }

  /** Returns a bitmap of the first {@code count} differing keys, and then their values. */
  private double[] encodeSparseRow(double[] row, int count) {
    double[] words = new double[count == 0 ? 0 : bitmapLength + count];
    long[] bitmap = new long[count == 0 ? 0 : bitmapLength];
    for (int index = 0; index < count; index++) {
      int key = storedKeys[index];
      bitmap[key >>> 6] |= 1L << key;
      words[bitmapLength + index] = row[key];
    }
    MemorySegment.ofArray(words).copyFrom(MemorySegment.ofArray(bitmap));
    return words;
  }
}
