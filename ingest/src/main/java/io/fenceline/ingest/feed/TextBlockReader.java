package io.fenceline.ingest.feed;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.table.SourceFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Cuts an endless CSV or JSON Lines stream into small files, each ending where the stream has no
 * more input ready, so that a slow pipe's rows are not held back. Not thread-safe.
 */
public final class TextBlockReader {
  private static final int BLOCK_CHARACTER_COUNT = 1 << 20;

  private final String name;
  private final Reader input;
  private final Charset charset;
  private final List<String> skipPrefixes;
  private final char[] buffer = new char[BLOCK_CHARACTER_COUNT];

  /** Null in JSON Lines, where a quote never spans lines. */
  private @Nullable String delimiters;

  private final StringBuilder header = new StringBuilder();
  private int missingHeaderRowCount;
  private long headerLineCount;

  /** The complete rows that were not returned yet. */
  private final StringBuilder block = new StringBuilder();

  private long blockLineIndex;
  private boolean hasReturnedBlock;

  /** The incomplete row. */
  private final StringBuilder row = new StringBuilder();

  private long rowLineIndex;
  private long lineCount;
  private char previousCharacter;
  private boolean isQuoted;
  private boolean isAtFieldStart = true;
  private boolean isEnded;

  /** A CSV stream's first non-blank rows are its header, which starts every block. */
  public TextBlockReader(String name, InputStream input, InputFormat format, ReadOptions options) {
    this.name = name;
    charset = options.getCharset();
    this.input = new InputStreamReader(input, SourceFile.createDecoder(charset));
    if (options.getFooterRowCount() > 0) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          name + " has no last rows for --footer-rows; use --skip-prefix");
    }
    skipPrefixes = options.skipPrefixes();
    if (format == InputFormat.CSV) {
      delimiters = options.listCandidateDelimiters();
      missingHeaderRowCount = options.getHeaderRowCount();
    }
  }

  /** Blocks until a row is complete. Returns null at the end of the stream. */
  public @Nullable SourceFile readBlock() throws IOException {
    while (block.isEmpty() && !isEnded) {
      // One read returns the available characters, and blocks only if there are none.
      int characterCount = input.read(buffer);
      isEnded = characterCount < 0;
      for (int index = 0; index < characterCount; index++) {
        addCharacter(buffer[index]);
      }
      if (isEnded) {
        endRow();
      }
    }
    // A header without rows is decoded too, because it can be a row that lacks its header.
    if (block.isEmpty() && (hasReturnedBlock || header.toString().isBlank())) {
      return null;
    }
    SourceFile file = SourceFile.of(name, (header.toString() + block).getBytes(charset));
    block.setLength(0);
    hasReturnedBlock = true;
    return new SourceFile(name, Math.max(0, blockLineIndex - headerLineCount), file.content());
  }

  private void addCharacter(char character) {
    // Encoding the block again would turn the mark of malformed bytes into a question mark.
    if (SourceFile.isMalformedMark(previousCharacter, character)) {
      throw new FencelineException(
          ErrorCode.INVALID_INPUT,
          "%s, line %d: the bytes are not %s text".formatted(name, lineCount + 1, charset));
    }
    boolean isLineEnd = character == '\r' || (character == '\n' && previousCharacter != '\r');
    previousCharacter = character;
    lineCount += isLineEnd ? 1 : 0;
    if (isQuoted || (character != '\r' && character != '\n')) {
      row.append(character);
      trackQuotes(character);
    } else if (isLineEnd) {
      endRow();
    }
  }

  /**
   * As in a file, a quote after a field's text, as in {@code 5" disk}, is an ordinary character.
   */
  private void trackQuotes(char character) {
    if (delimiters == null) {
      return;
    }
    if (character == '"') {
      // A closing quote leaves isAtFieldStart set, so that a doubled quote opens the text again.
      isQuoted = !isQuoted && isAtFieldStart;
    } else if (isQuoted) {
      if (row.length() > BLOCK_CHARACTER_COUNT) {
        throw new FencelineException(
            ErrorCode.INVALID_INPUT,
            "%s: a quote before line %d is never closed".formatted(name, lineCount + 1));
      }
    } else if (delimiters.indexOf(character) >= 0) {
      isAtFieldStart = true;
    } else if (character > ' ' && character != '\uFEFF') {
      isAtFieldStart = false;
    }
  }

  private void endRow() {
    String text = row.append('\n').toString();
    if (missingHeaderRowCount > 0) {
      missingHeaderRowCount -=
          text.isBlank() || skipPrefixes.stream().anyMatch(text::startsWith) ? 0 : 1;
      header.append(text);
      headerLineCount = lineCount;
      if (delimiters != null && missingHeaderRowCount == 0) {
        delimiters = selectHeaderDelimiters(delimiters);
      }
    } else if (!block.isEmpty() || !text.isBlank()) {
      blockLineIndex = block.isEmpty() ? rowLineIndex : blockLineIndex;
      block.append(text);
    }
    row.setLength(0);
    rowLineIndex = lineCount;
    isAtFieldStart = true;
  }

  private String selectHeaderDelimiters(String candidates) {
    return candidates
        .chars()
        .mapToObj(Character::toString)
        .filter(candidate -> header.indexOf(candidate) >= 0)
        .collect(Collectors.joining());
  }
}
