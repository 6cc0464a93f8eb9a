package io.fenceline.engine.bars.block;

import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import java.util.List;

/**
 * Transposes cells from the order of key and bar into the rows of a {@link BarBlock}. It does so in
 * tiles of 64 keys, which stay in the CPU's cache. Not thread-safe.
 */
final class RowEncoder {
  /** Keeps the rows of {@link #openValues} out of each other's cache sets. */
  private static final int ROW_PADDING = 8;

  private final KeyPartitions partitions;
  private final int barCount;
  private final boolean allowsDenseRows;
  private final int bitmapLength;

  /** Each bar's bitmap of keys. A tile has one word of each. */
  private final long[] bitmaps;

  /** Each closed tile's values, by bar and then by key. */
  private final double[][] tiles;

  private int openTile;
  private final long[] openWords;

  /** The open tile's values of each bar start at a multiple of {@link #openStride}. */
  private final double[] openValues;

  private final int openStride;

  RowEncoder(KeyPartitions partitions, int barCount, boolean allowsDenseRows) {
    this.partitions = partitions;
    int keyCount = partitions.positions.length;
    this.barCount = barCount;
    this.allowsDenseRows = allowsDenseRows;
    bitmapLength = Math.ceilDiv(keyCount, Long.SIZE);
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

  /** Ends the cells. Returns for each partition each bar's first word, and then the word count. */
  int[][] computeRowStarts() {
    closeTile();
    int[][] starts = new int[partitions.getCount()][barCount + 1];
    for (int index = 0; index < starts.length; index++) {
      int keyCount = partitions.getKeys(index).table().size();
      for (int bar = 0; bar < barCount; bar++) {
        int cellCount = countCells(bar, partitions.keyWords[index]);
        int length = cellCount == 0 ? 0 : Math.ceilDiv(keyCount, Long.SIZE) + cellCount;
        boolean isDense = allowsDenseRows && prefersDenseRow(length, keyCount);
        starts[index][bar + 1] = Math.addExact(starts[index][bar], isDense ? keyCount : length);
      }
    }
    return starts;
  }

  /** Fills the section of rows of each partition. */
  void writeRows(int[][] rowStarts, List<BlockSection> sections) {
    int[] tileOffsets = new int[bitmapLength];
    double[] row = new double[partitions.starts[partitions.getCount()]];
    long[] bitmap = new long[row.length / Long.SIZE];
    for (int bar = 0; bar < barCount; bar++) {
      int denseCount = 0;
      for (int index = 0; index < rowStarts.length; index++) {
        denseCount += isDense(index, rowStarts[index], bar) ? 1 : 0;
      }
      if (denseCount > 0) {
        Rows.fillValues(row, Double.NaN);
      }
      if (denseCount < rowStarts.length) {
        arrangeBitmap(bar, bitmap);
      }
      arrangeValues(bar, tileOffsets, row);
      for (int index = 0; index < rowStarts.length; index++) {
        int start = rowStarts[index][bar];
        int length = rowStarts[index][bar + 1] - start;
        if (isDense(index, rowStarts[index], bar)) {
          sections.get(index).writeDoubles(start, row, partitions.starts[index], length);
        } else if (length > 0) {
          writeSparseRow(index, bitmap, row, sections.get(index), start);
        }
      }
    }
  }

  /** A dense row is faster to read, and at most a seventh longer than the sparse one. */
  static boolean prefersDenseRow(int sparseLength, int keyCount) {
    return sparseLength >= keyCount - keyCount / 8;
  }

  private boolean isDense(int partitionIndex, int[] rowStarts, int bar) {
    return allowsDenseRows
        && rowStarts[bar + 1] - rowStarts[bar] == partitions.getKeys(partitionIndex).table().size();
  }

  private int countCells(int bar, long[] keyWords) {
    int count = 0;
    for (int tile = 0; tile < bitmapLength; tile++) {
      count += Long.bitCount(bitmaps[bar * bitmapLength + tile] & keyWords[tile]);
    }
    return count;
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
      bitmaps[bar * bitmapLength + openTile] = openWords[bar];
      openWords[bar] = 0;
    }
    tiles[openTile] = values;
  }

  /** Sets the bit of each of the bar's cells at its key's position. */
  private void arrangeBitmap(int bar, long[] bitmap) {
    if (partitions.getCount() == 1) {
      System.arraycopy(bitmaps, bar * bitmapLength, bitmap, 0, bitmapLength);
      return;
    }
    Arrays.fill(bitmap, 0);
    for (int tile = 0; tile < bitmapLength; tile++) {
      for (long word = bitmaps[bar * bitmapLength + tile]; word != 0; word &= word - 1) {
        int position = partitions.positions[tile * Long.SIZE + Long.numberOfTrailingZeros(word)];
        bitmap[position >>> 6] |= 1L << position;
      }
    }
  }

  /** Writes each of the bar's values at its key's position, and advances {@code tileOffsets}. */
  private void arrangeValues(int bar, int[] tileOffsets, double[] row) {
    int[] positions = partitions.positions;
    for (int tile = 0; tile < bitmapLength; tile++) {
      long word = bitmaps[bar * bitmapLength + tile];
      double[] values = tiles[tile];
      int offset = tileOffsets[tile];
      int firstKey = tile * Long.SIZE;
      tileOffsets[tile] += Long.bitCount(word);
      if (word == -1 && partitions.getCount() == 1) {
        System.arraycopy(values, offset, row, firstKey, Long.SIZE);
        continue;
      }
      for (; word != 0; word &= word - 1) {
        row[positions[firstKey + Long.numberOfTrailingZeros(word)]] = values[offset++];
      }
    }
  }

  /** Moves the partition's values to the start of its part of {@code row}, and writes them. */
  private void writeSparseRow(
      int partitionIndex, long[] bitmap, double[] row, BlockSection section, int start) {
    int firstPosition = partitions.starts[partitionIndex];
    int end = firstPosition;
    int wordIndex = start;
    for (int position = firstPosition;
        position < partitions.starts[partitionIndex + 1];
        position += Long.SIZE) {
      section.setLong(wordIndex++, bitmap[position >>> 6]);
      for (long word = bitmap[position >>> 6]; word != 0; word &= word - 1) {
        row[end++] = row[position + Long.numberOfTrailingZeros(word)];
      }
    }
    section.writeDoubles(wordIndex, row, firstPosition, end - firstPosition);
  }
}
