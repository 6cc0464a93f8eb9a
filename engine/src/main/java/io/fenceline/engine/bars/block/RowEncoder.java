package io.fenceline.engine.bars.block;

/**
 * Transposes cells from the order of key and bar into the rows of a {@link BarBlock}. Not
 * thread-safe.
 */
final class RowEncoder {
  private static final int DENSE_ROW = -1;

  private final int keyCount;
  private final boolean allowsDenseRows;
  private final int bitmapLength;
  private final int[] cellCountByBar;
  private final int barBits;

  /** Has the bit {@code slot * 2^barBits + bar} for each of {@link #values}. */
  private final long[] positions;

  private final WordQueue values = new WordQueue();

  RowEncoder(int keyCount, int barCount, boolean allowsDenseRows) {
    this.keyCount = keyCount;
    this.allowsDenseRows = allowsDenseRows;
    bitmapLength = Math.ceilDiv(keyCount, Long.SIZE);
    cellCountByBar = new int[barCount];
    barBits = Integer.SIZE - Integer.numberOfLeadingZeros(barCount - 1);
    positions = new long[bitmapLength << barBits];
  }

  /** Adds a cell that follows all earlier ones in the order of slot and bar. */
  void addCell(int slot, int bar, double value) {
    int position = (slot << barBits) | bar;
    positions[position >>> 6] |= 1L << position;
    values.addWord(Double.doubleToRawLongBits(value));
    cellCountByBar[bar]++;
  }

  /** Returns each bar's first word, and then the word count. */
  int[] computeRowStarts() {
    int[] starts = new int[cellCountByBar.length + 1];
    for (int bar = 0; bar < cellCountByBar.length; bar++) {
      starts[bar + 1] = Math.addExact(starts[bar], isDense(bar) ? keyCount : getSparseLength(bar));
    }
    return starts;
  }

  /** Moves the cells to a section of zeros. */
  void writeRows(int[] rowStarts, BlockSection rows) {
    int[] valueIndexes = new int[cellCountByBar.length];
    for (int bar = 0; bar < valueIndexes.length; bar++) {
      valueIndexes[bar] = isDense(bar) ? DENSE_ROW : rowStarts[bar] + bitmapLength;
      if (isDense(bar) && cellCountByBar[bar] < keyCount) {
        rows.fillWithNulls(rowStarts[bar], rowStarts[bar + 1]);
      }
    }
    for (int index = 0; index < positions.length; index++) {
      writeCells(index, rowStarts, valueIndexes, rows);
    }
  }

  /** A dense row is faster to read, and at most a seventh longer than the sparse one. */
  static boolean prefersDenseRow(int sparseLength, int keyCount) {
    return sparseLength >= keyCount - keyCount / 8;
  }

  private boolean isDense(int bar) {
    return allowsDenseRows && prefersDenseRow(getSparseLength(bar), keyCount);
  }

  private int getSparseLength(int bar) {
    return cellCountByBar[bar] == 0 ? 0 : bitmapLength + cellCountByBar[bar];
  }

  /** Writes the cells of one word of {@link #positions}. */
  private void writeCells(int index, int[] rowStarts, int[] valueIndexes, BlockSection rows) {
    for (long word = positions[index]; word != 0; word &= word - 1) {
      int position = (index << 6) | Long.numberOfTrailingZeros(word);
      int slot = position >>> barBits;
      int bar = position - (slot << barBits);
      if (valueIndexes[bar] == DENSE_ROW) {
        rows.setLong(rowStarts[bar] + slot, values.removeWord());
      } else {
        int bitmapIndex = rowStarts[bar] + (slot >>> 6);
        rows.setLong(bitmapIndex, rows.getLong(bitmapIndex) | (1L << slot));
        rows.setLong(valueIndexes[bar]++, values.removeWord());
      }
    }
  }
}
