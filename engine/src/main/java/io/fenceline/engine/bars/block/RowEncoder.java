package io.fenceline.engine.bars.block;

import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;

/**
 * Transposes cells from the order of key and bar into the rows of a {@link BarBlock}. It does so in
 * tiles of 64 keys, which stay in the CPU's cache. Not thread-safe.
 */
final class RowEncoder {
  /** Keeps the rows of {@link #openValues} out of each other's cache sets. */
  private static final int ROW_PADDING = 8;

  private final int keyCount;
  private final int barCount;
  private final boolean allowsDenseRows;
  private final int bitmapLength;
  private final int[] cellCountByBar;

  /** Each bar's bitmap of keys. A tile has one word of each. */
  private final long[] bitmaps;

  /** Each closed tile's values, by bar and then by key. */
  private final double[][] tiles;

  private int openTile;
  private final long[] openWords;

  /** The open tile's values of each bar start at a multiple of {@link #openStride}. */
  private final double[] openValues;

  private final int openStride;

  RowEncoder(int keyCount, int barCount, boolean allowsDenseRows) {
    this.keyCount = keyCount;
    this.barCount = barCount;
    this.allowsDenseRows = allowsDenseRows;
    bitmapLength = Math.ceilDiv(keyCount, Long.SIZE);
    cellCountByBar = new int[barCount];
    bitmaps = new long[bitmapLength * barCount];
    tiles = new double[bitmapLength][];
    Arrays.fill(tiles, DoubleArrays.EMPTY_ARRAY);
    openWords = new long[barCount];
    openStride = keyCount < Long.SIZE ? keyCount : Long.SIZE + ROW_PADDING;
    openValues = new double[barCount * openStride];
  }

  /** Adds a cell that follows all earlier ones in the order of slot and bar. */
  void addCell(int slot, int bar, double value) {
    if (slot >>> 6 != openTile) {
      closeTile();
      openTile = slot >>> 6;
    }
    storeCell(slot, bar, value);
  }

  /** As {@link #addCell} for each cell whose value is not NaN. */
  void addCells(int firstSlot, int[] slotOffsets, int[] bars, double[] values, int cellCount) {
    for (int cell = 0; cell < cellCount; ) {
      int tile = (firstSlot + slotOffsets[cell]) >>> 6;
      if (tile != openTile) {
        closeTile();
        openTile = tile;
      }
      cell = addTileCells(firstSlot, slotOffsets, bars, values, cell, cellCount);
    }
  }

  /**
   * Returns the first cell after the open tile. Its loop has no call, and so keeps its registers.
   */
  private int addTileCells(
      int firstSlot, int[] slotOffsets, int[] bars, double[] values, int firstCell, int cellCount) {
    int cell = firstCell;
    for (; cell < cellCount && (firstSlot + slotOffsets[cell]) >>> 6 == openTile; cell++) {
      if (!Double.isNaN(values[cell])) {
        storeCell(firstSlot + slotOffsets[cell], bars[cell], values[cell]);
      }
    }
    return cell;
  }

  private void storeCell(int slot, int bar, double value) {
    long word = openWords[bar];
    openValues[bar * openStride + Long.bitCount(word)] = value;
    openWords[bar] = word | (1L << slot);
  }

  /** Ends the cells. Returns each bar's first word, and then the word count. */
  int[] computeRowStarts() {
    closeTile();
    int[] starts = new int[barCount + 1];
    for (int bar = 0; bar < barCount; bar++) {
      starts[bar + 1] = Math.addExact(starts[bar], isDense(bar) ? keyCount : getSparseLength(bar));
    }
    return starts;
  }

  void writeRows(int[] rowStarts, BlockSection rows) {
    int[] tileOffsets = new int[bitmapLength];
    double[] row = new double[bitmapLength * Long.SIZE];
    for (int bar = 0; bar < barCount; bar++) {
      if (isDense(bar)) {
        gatherDenseRow(bar, tileOffsets, row);
        rows.writeDoubles(rowStarts[bar], row, keyCount);
      } else if (cellCountByBar[bar] > 0) {
        for (int tile = 0; tile < bitmapLength; tile++) {
          rows.setLong(rowStarts[bar] + tile, bitmaps[bar * bitmapLength + tile]);
        }
        gatherSparseRow(bar, tileOffsets, row);
        rows.writeDoubles(rowStarts[bar] + bitmapLength, row, cellCountByBar[bar]);
      }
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

  private void closeTile() {
    int cellCount = 0;
    for (long word : openWords) {
      cellCount += Long.bitCount(word);
    }
    if (cellCount == 0) {
      return;
    }
    double[] values = new double[cellCount];
    int offset = 0;
    for (int bar = 0; bar < barCount; bar++) {
      int count = Long.bitCount(openWords[bar]);
      System.arraycopy(openValues, bar * openStride, values, offset, count);
      offset += count;
      cellCountByBar[bar] += count;
      bitmaps[bar * bitmapLength + openTile] = openWords[bar];
      openWords[bar] = 0;
    }
    tiles[openTile] = values;
  }

  /** Concatenates the bar's values, and advances {@code tileOffsets} past them. */
  private void gatherSparseRow(int bar, int[] tileOffsets, double[] row) {
    int offset = 0;
    for (int tile = 0; tile < bitmapLength; tile++) {
      int count = Long.bitCount(bitmaps[bar * bitmapLength + tile]);
      System.arraycopy(tiles[tile], tileOffsets[tile], row, offset, count);
      tileOffsets[tile] += count;
      offset += count;
    }
  }

  /** Writes each key's value or NaN, and advances {@code tileOffsets} past the values. */
  private void gatherDenseRow(int bar, int[] tileOffsets, double[] row) {
    for (int tile = 0; tile < bitmapLength; tile++) {
      long word = bitmaps[bar * bitmapLength + tile];
      double[] values = tiles[tile];
      int offset = tileOffsets[tile];
      int firstKey = tile * Long.SIZE;
      tileOffsets[tile] += Long.bitCount(word);
      if (word == -1) {
        System.arraycopy(values, offset, row, firstKey, Long.SIZE);
        continue;
      }
      Arrays.fill(row, firstKey, firstKey + Long.SIZE, Double.NaN);
      for (; word != 0; word &= word - 1) {
        row[firstKey + Long.numberOfTrailingZeros(word)] = values[offset++];
      }
    }
  }
}
