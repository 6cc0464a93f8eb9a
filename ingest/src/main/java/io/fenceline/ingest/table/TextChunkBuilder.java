package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the rows of a text format into one chunk. Cells that are not set are null. */
final class TextChunkBuilder {
  private static final int MAX_ROW_COUNT = 1 << 16;
  private static final int MAX_CHARACTER_COUNT = 16 << 20;

  private final SourceFile file;
  private final List<Integer> columnIndexes;
  private final int maxRowCount;
  private final SourceColumn.@Nullable Text[] columns;
  private long[] lineNumbers = {};
  private int rowCount;
  private long characterCount;

  TextChunkBuilder(SourceFile file, int columnCount, List<Integer> columnIndexes, int maxRowCount) {
    this.file = file;
    this.columnIndexes = columnIndexes;
    this.maxRowCount = Math.min(maxRowCount, MAX_ROW_COUNT);
    columns = new SourceColumn.Text[columnCount];
    for (int index : columnIndexes) {
      columns[index] = new SourceColumn.Text(new String[0], new boolean[0]);
    }
  }

  boolean isFull() {
    return rowCount == maxRowCount || characterCount >= MAX_CHARACTER_COUNT;
  }

  void addRow(long lineNumber) {
    if (rowCount == lineNumbers.length) {
      resize(Math.min(maxRowCount, Math.max(256, rowCount * 4)));
    }
    lineNumbers[rowCount++] = lineNumber;
  }

  /** Sets a cell of the newest row, unless its column is not selected. */
  void setCell(int columnIndex, String text, boolean isLiteral) {
    SourceColumn.Text column = columns[columnIndex];
    if (column == null) {
      return;
    }
    file.checkEncoding(lineNumbers[rowCount - 1], text);
    column.cells()[rowCount - 1] = text;
    column.isLiteral()[rowCount - 1] = isLiteral;
    characterCount += text.length();
  }

  @Nullable SourceChunk build() {
    return rowCount == 0
        ? null
        : new SourceChunk(
            rowCount,
            index -> requireNonNull(columns[index]),
            row -> file.describeLine(lineNumbers[row]));
  }

  private void resize(int capacity) {
    lineNumbers = Arrays.copyOf(lineNumbers, capacity);
    for (int index : columnIndexes) {
      SourceColumn.Text column = requireNonNull(columns[index]);
      columns[index] =
          new SourceColumn.Text(
              Arrays.copyOf(column.cells(), capacity), Arrays.copyOf(column.isLiteral(), capacity));
    }
  }
}
