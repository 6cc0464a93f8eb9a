package io.fenceline.ingest.table;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Consecutive rows of one Parquet column, as slices of its windows. Thread-safe. */
record ParquetRange(int rowCount, List<Slice> slices) {
  record Slice(ParquetWindow window, int fromRow, int rowCount) {
    boolean isWholeWindow() {
      return rowCount == window.getRowCount();
    }
  }

  /** Returns the values in new arrays, with only the binaries that the rows use. */
  ParquetValues readValues() throws IOException {
    long[] words = new long[rowCount];
    long[] pageBuffer = new long[findMaxWholeWindowRowCount()];
    boolean[] nulls = null;
    var binaries = new UsedBinaries();
    int offset = 0;
    for (Slice slice : slices) {
      ParquetValues page =
          slice.isWholeWindow()
              ? slice.window().readValues(pageBuffer)
              : slice.window().getValues();
      if (page.nulls() != null) {
        nulls = nulls == null ? new boolean[rowCount] : nulls;
        System.arraycopy(page.nulls(), slice.fromRow(), nulls, offset, slice.rowCount());
      }
      if (page.binaries().length == 0) {
        System.arraycopy(page.words(), slice.fromRow(), words, offset, slice.rowCount());
      } else {
        binaries.copyIndexes(page, slice, words, offset);
      }
      offset += slice.rowCount();
    }
    return new ParquetValues(words, binaries.values.toArray(byte[][]::new), nulls);
  }

  private int findMaxWholeWindowRowCount() {
    return slices.stream().filter(Slice::isWholeWindow).mapToInt(Slice::rowCount).max().orElse(0);
  }

  /** Numbers binaries in order of first use. The pages of one dictionary share their numbers. */
  private static final class UsedBinaries {
    private final List<byte[]> values = new ArrayList<>();
    private byte[][] source = {};

    /**
     * One more than the index in {@code values} of each of {@code source}, or 0 if it is unused.
     */
    private int[] numbers = {};

    @SuppressWarnings("ReferenceEquality")
    void copyIndexes(ParquetValues page, Slice slice, long[] target, int offset) {
      if (page.binaries() != source) {
        source = page.binaries();
        numbers = new int[source.length];
      }
      long[] indexes = page.words();
      boolean[] nulls = page.nulls();
      int fromRow = slice.fromRow();
      int toRow = fromRow + slice.rowCount();
      for (int row = fromRow; row < toRow; row++) {
        if (nulls == null || !nulls[row]) {
          int index = (int) indexes[row];
          if (numbers[index] == 0) {
            values.add(source[index]);
            numbers[index] = values.size();
          }
          target[offset + row - fromRow] = numbers[index] - 1L;
        }
      }
    }
  }
}
