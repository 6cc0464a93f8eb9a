package io.fenceline.ingest.table;

import it.unimi.dsi.fastutil.chars.CharArrays;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Cuts JSON Lines into blocks of whole objects, which other threads parse. An object may span
 * lines, so it follows strings and nesting. It validates nothing. Not thread-safe.
 */
final class JsonLinesSplitter implements Closeable {
  static final int MAX_OBJECT_CHARACTER_COUNT = 20_000_000;

  private static final int BLOCK_CHARACTER_COUNT = 3_500_000;
  private static final int READ_CHARACTER_COUNT = 16 << 10;

  /**
   * Consecutive objects.
   *
   * @param lineOffset the number of lines before the text
   * @param isTruncated whether the text ends inside a value that is too long or malformed
   */
  record Block(char[] text, int rowCount, long lineOffset, boolean isTruncated) {}

  private final Reader input;
  private char[] buffer = {};
  private int length;
  private long lineOffset;

  // The state of the scan of the current block.
  private int position;
  private int rowCount;
  private int rowsEnd;
  private int lineCount;
  private int depth;
  private boolean isInString;

  JsonLinesSplitter(Reader input) {
    this.input = input;
  }

  /**
   * Returns up to {@code maxRowCount} objects, or null at the end. The last block may have none.
   */
  @Nullable Block readBlock(int maxRowCount) throws IOException {
    while (true) {
      scanRows(maxRowCount);
      if (rowCount == maxRowCount || rowsEnd >= BLOCK_CHARACTER_COUNT) {
        return removeBlock(rowsEnd, false);
      }
      if (length - rowsEnd > MAX_OBJECT_CHARACTER_COUNT) {
        return removeBlock(length, true);
      }
      buffer = CharArrays.grow(buffer, length + READ_CHARACTER_COUNT);
      int count = input.read(buffer, length, READ_CHARACTER_COUNT);
      if (count < 0) {
        return length == 0 ? null : removeBlock(length, false);
      }
      length += count;
    }
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** Stops at the end of the buffer, or at the end of the block's last row. */
  private void scanRows(int maxRowCount) {
    while (position < length && rowCount < maxRowCount && rowsEnd < BLOCK_CHARACTER_COUNT) {
      if (isInString) {
        skipString();
        continue;
      }
      switch (buffer[position++]) {
        case '"' -> isInString = true;
        case '{', '[' -> depth++;
        case '}', ']' -> {
          if (--depth == 0) {
            rowCount++;
            rowsEnd = position;
          }
        }
        case '\r' -> lineCount++;
        case '\n' -> lineCount += position > 1 && buffer[position - 2] == '\r' ? 0 : 1;
        default -> {}
      }
    }
  }

  /** After a backslash at the end of the buffer, {@link #position} is past that end. */
  private void skipString() {
    int index = position;
    while (index < length && buffer[index] != '"') {
      index += buffer[index] == '\\' ? 2 : 1;
    }
    isInString = index >= length;
    position = isInString ? index : index + 1;
  }

  private Block removeBlock(int end, boolean isTruncated) {
    var block = new Block(Arrays.copyOf(buffer, end), rowCount, lineOffset, isTruncated);
    System.arraycopy(buffer, end, buffer, 0, length - end);
    length -= end;
    lineOffset += lineCount;
    position = 0;
    rowCount = 0;
    rowsEnd = 0;
    lineCount = 0;
    return block;
  }
}
