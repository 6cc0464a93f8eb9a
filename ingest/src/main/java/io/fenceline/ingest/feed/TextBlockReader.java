package io.fenceline.ingest.feed;

import io.fenceline.client.ingest.InputFormat;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.table.SourceFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * Cuts an endless CSV or JSON Lines stream into small files, each ending where the stream has no
 * more input ready, so that a slow pipe's rows are not held back. Not thread-safe.
 */
public final class TextBlockReader {
  private static final int BLOCK_CHARACTER_COUNT = 1 << 20;

  private final String name;
  private final BufferedReader lines;
  private final Charset charset;
  private final boolean isDelimited;
  private int missingHeaderRowCount;
  private String header = "";
  private long headerLineCount;
  private long lineCount;

  /** A CSV stream's first non-blank rows are its header, which starts every block. */
  public TextBlockReader(String name, InputStream input, InputFormat format, ReadOptions options) {
    this.name = name;
    charset = options.getCharset();
    lines = new BufferedReader(new InputStreamReader(input, SourceFile.createDecoder(charset)));
    isDelimited = format == InputFormat.CSV;
    missingHeaderRowCount = isDelimited ? options.getHeaderRowCount() : 0;
  }

  /** Blocks until a row is complete. Returns null at the end of the stream. */
  public @Nullable SourceFile readBlock() throws IOException {
    var block = new StringBuilder();
    while (missingHeaderRowCount > 0 && appendRow(block)) {
      missingHeaderRowCount -= block.substring(header.length()).isBlank() ? 0 : 1;
      header = block.toString();
      headerLineCount = lineCount;
    }
    long firstLineIndex;
    do {
      firstLineIndex = lineCount;
      block.setLength(0);
      if (!appendRow(block)) {
        return null;
      }
    } while (block.toString().isBlank());
    boolean hasMore = true;
    while (hasMore && block.length() < BLOCK_CHARACTER_COUNT && lines.ready()) {
      hasMore = appendRow(block);
    }
    SourceFile file = SourceFile.of(name, (header + block).getBytes(charset));
    return new SourceFile(name, firstLineIndex - headerLineCount, file.content());
  }

  /** Appends a line, and further ones while a quoted CSV field is open. */
  private boolean appendRow(StringBuilder block) throws IOException {
    int startLength = block.length();
    long quoteCount = 0;
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      lineCount++;
      // Encoding the block again would turn the mark of malformed bytes into a question mark.
      if (!charset.newEncoder().canEncode(line)) {
        throw new FencelineException(
            ErrorCode.INVALID_INPUT,
            "%s, line %d: the bytes are not %s text".formatted(name, lineCount, charset));
      }
      block.append(line).append('\n');
      quoteCount += isDelimited ? line.chars().filter(character -> character == '"').count() : 0;
      if (quoteCount % 2 == 0) {
        break;
      }
      if (block.length() - startLength > BLOCK_CHARACTER_COUNT) {
        throw new FencelineException(
            ErrorCode.INVALID_INPUT,
            "%s: a quote before line %d is never closed".formatted(name, lineCount));
      }
    }
    return block.length() > startLength;
  }
}
