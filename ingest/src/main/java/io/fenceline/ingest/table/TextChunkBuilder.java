package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;

import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the rows of a text format into one chunk. Cells that are not set are null. The cells
 * share one array of characters, and become strings on the thread that decodes the chunk.
 */
final class TextChunkBuilder {
  private static final int MAX_ROW_COUNT = 1 << 16;
  private static final int MAX_CHARACTER_COUNT = 16 << 20;

  /** A cell has the characters [start, end), and is null if {@code isSet} is false. */
  private record Cells(int[] starts, int[] ends, boolean[] isSet, boolean[] isLiteral) {
    static final Cells EMPTY = new Cells(new int[0], new int[0], new boolean[0], new boolean[0]);

    Cells resize(int capacity) {
      return new Cells(
          Arrays.copyOf(starts, capacity),
          Arrays.copyOf(ends, capacity),
          Arrays.copyOf(isSet, capacity),
          Arrays.copyOf(isLiteral, capacity));
    }
  }

  private final SourceFile file;
  private final List<Integer> columnIndexes;
  private final int maxRowCount;
  private final @Nullable Cells[] columns;
  private long[] lineNumbers = {};
  private int rowCount;
  private char[] characters = {};
  private int characterCount;

  TextChunkBuilder(SourceFile file, int columnCount, List<Integer> columnIndexes, int maxRowCount) {
    this.file = file;
    this.columnIndexes = columnIndexes;
    this.maxRowCount = Math.min(maxRowCount, MAX_ROW_COUNT);
    columns = new Cells[columnCount];
    for (int index : columnIndexes) {
      columns[index] = Cells.EMPTY;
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

  void setCell(int columnIndex, String text, boolean isLiteral) {
    setCell(columnIndex, CharBuffer.wrap(text.toCharArray()), isLiteral);
  }

  /** Sets a cell of the newest row, unless its column is not selected. */
  void setCell(int columnIndex, CharBuffer text, boolean isLiteral) {
    Cells column = columns[columnIndex];
    if (column == null) {
      return;
    }
    int end = Math.addExact(characterCount, text.remaining());
    if (end > characters.length) {
      characters = Arrays.copyOf(characters, Math.max(end, 2 * characters.length));
    }
    text.get(characters, characterCount, text.remaining());
    column.starts()[rowCount - 1] = characterCount;
    column.ends()[rowCount - 1] = end;
    column.isSet()[rowCount - 1] = true;
    column.isLiteral()[rowCount - 1] = isLiteral;
    characterCount = end;
  }

  @Nullable SourceChunk build() {
    return rowCount == 0
        ? null
        : new SourceChunk(rowCount, this::decodeColumn, row -> file.describeLine(lineNumbers[row]));
  }

  private SourceColumn decodeColumn(int columnIndex) {
    Cells column = requireNonNull(columns[columnIndex]);
    String[] cells = new String[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (column.isSet()[row]) {
        int start = column.starts()[row];
        cells[row] = new String(characters, start, column.ends()[row] - start);
        file.checkEncoding(lineNumbers[row], cells[row]);
      }
    }
    return new SourceColumn.Text(cells, column.isLiteral());
  }

  private void resize(int capacity) {
    lineNumbers = Arrays.copyOf(lineNumbers, capacity);
    for (int index : columnIndexes) {
      columns[index] = requireNonNull(columns[index]).resize(capacity);
    }
  }
}
