package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits delimited text into blocks of whole rows, which other threads parse. It examines only line
 * ends and quotes. Not thread-safe.
 *
 * <p>Invariant: a row ends where {@link DelimitedParser} would end it in the whole text.
 */
final class DelimitedSplitter implements Closeable {
  private static final int READ_CHARACTER_COUNT = 1 << 14;
  private static final int BLOCK_CHARACTER_COUNT = 2_000_000;
  private static final int MAX_ROW_CHARACTER_COUNT = 16 << 20;

  /** {@code rowCount} is positive, and excludes the rows whose fields are all empty. */
  record Block(String text, long firstLineNumber, int rowCount) {}

  private final SourceFile file;
  private final Reader input;
  private final char delimiter;
  private final List<String> skipPrefixes;
  private long skippedRowCount;

  /** Starts with the current block. */
  private char[] buffer = new char[READ_CHARACTER_COUNT];

  private int limit;
  private int position;
  private long lineNumber = 1;
  private int rowStart;
  private long rowLineNumber;

  DelimitedSplitter(SourceFile file, ReadOptions options, char delimiter) throws IOException {
    skipPrefixes = options.skipPrefixes();
    this.file = file;
    this.delimiter = delimiter;
    input = file.openText(options.getCharset());
  }

  /** Returns the next 1 to {@code maxRowCount} rows, or null at the end. */
  @Nullable Block readBlock(int maxRowCount) throws IOException {
    while (startBlock()) {
      long firstLineNumber = lineNumber;
      int rowCount = 0;
      while (rowCount < maxRowCount && position < BLOCK_CHARACTER_COUNT && hasCharacter()) {
        if (skipPrefixes.isEmpty() || !erasePrefixedLine()) {
          skipRow();
        }
        rowCount += isRowBlank() ? 0 : 1;
      }
      if (rowCount > 0) {
        return new Block(new String(buffer, 0, position), firstLineNumber, rowCount);
      }
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  /** Discards the previous block. Returns false at the end of the text. */
  private boolean startBlock() throws IOException {
    limit -= position;
    System.arraycopy(buffer, position, buffer, 0, limit);
    position = 0;
    return hasCharacter();
  }

  /** Returns the number of lines so far that had a prefix to skip. */
  long getSkippedRowCount() {
    return skippedRowCount;
  }

  boolean isAtEnd() throws IOException {
    rowStart = position;
    return !hasCharacter();
  }

  /**
   * Moves past a line that has a prefix to skip, and makes it blank. Its quotes have no meaning.
   */
  private boolean erasePrefixedLine() throws IOException {
    rowStart = position;
    rowLineNumber = lineNumber;
    for (String prefix : skipPrefixes) {
      if (startsWith(prefix)) {
        while (hasCharacter() && buffer[position] != '\n' && buffer[position] != '\r') {
          buffer[position++] = ' ';
        }
        readQuoteOrLineEnd();
        skippedRowCount++;
        return true;
      }
    }
    return false;
  }

  private boolean startsWith(String prefix) throws IOException {
    int matchedCount = 0;
    while (matchedCount < prefix.length() && skipCharacter(prefix.charAt(matchedCount))) {
      matchedCount++;
    }
    position = rowStart;
    return matchedCount == prefix.length();
  }

  private void skipRow() throws IOException {
    rowStart = position;
    rowLineNumber = lineNumber;
    while (readQuoteOrLineEnd() == '"') {
      if (isAtFieldStart(position - 1)) {
        skipQuotedText();
      }
    }
  }

  private void skipQuotedText() throws IOException {
    int character;
    do {
      character = readQuoteOrLineEnd();
      if (character < 0) {
        throw file.createLineError(rowLineNumber, "malformed row: a quote is never closed");
      }
    } while (character != '"' || skipCharacter('"'));
  }

  /** A quote after text other than spaces, as in {@code 5" disk}, is an ordinary character. */
  private boolean isAtFieldStart(int quoteIndex) {
    int index = quoteIndex - 1;
    while (index >= rowStart && buffer[index] <= ' ' && buffer[index] != delimiter) {
      index--;
    }
    return index < rowStart || buffer[index] == delimiter;
  }

  private boolean isRowBlank() {
    boolean isAfterQuotes = false;
    for (int index = rowStart; index < position; index++) {
      char character = buffer[index];
      if (character == delimiter) {
        isAfterQuotes = false;
      } else if (character == '"' && isAtFieldStart(index) && buffer[index + 1] == '"') {
        isAfterQuotes = true;
        index++;
      } else if (!Character.isWhitespace(character) || (isAfterQuotes && character > ' ')) {
        return false;
      }
    }
    return true;
  }

  /**
   * Moves past the next quote, LF, CR or CRLF, and returns its first character, or -1 at the end.
   */
  private int readQuoteOrLineEnd() throws IOException {
    while (hasCharacter()) {
      int index = position;
      while (index < limit - 1 && buffer[index] > '"') {
        index++;
      }
      position = index + 1;
      char character = buffer[index];
      if (character == '"') {
        return character;
      }
      if (character == '\n' || character == '\r') {
        lineNumber++;
        if (character == '\r') {
          skipCharacter('\n');
        }
        return character;
      }
    }
    return -1;
  }

  private boolean skipCharacter(char expected) throws IOException {
    boolean isFound = hasCharacter() && buffer[position] == expected;
    position += isFound ? 1 : 0;
    return isFound;
  }

  private boolean hasCharacter() throws IOException {
    return position < limit || fillBuffer();
  }

  private boolean fillBuffer() throws IOException {
    if (limit - rowStart > MAX_ROW_CHARACTER_COUNT) {
      throw file.createLineError(
          rowLineNumber,
          "the row exceeds %d characters, or a quote is never closed"
              .formatted(MAX_ROW_CHARACTER_COUNT));
    }
    if (buffer.length - limit < READ_CHARACTER_COUNT) {
      buffer = Arrays.copyOf(buffer, 2 * buffer.length);
    }
    limit += Math.max(0, input.read(buffer, limit, READ_CHARACTER_COUNT));
    return position < limit;
  }
}
