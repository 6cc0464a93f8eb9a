package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads CSV and other delimited text.
 *
 * <p>The header is the first row that names the event time column, and the delimiter is the one
 * under which it does. So title rows and delimiters are found without guessing from the data.
 */
final class DelimitedReader implements FormatReader {
  private static final String COMMON_DELIMITERS = ",;\t|";
  private static final int MAX_TITLE_ROW_COUNT = 100;

  private final SourceFile file;
  private final Header header;
  private final DelimitedRows rows;

  /** If {@code isQuoted}, the writer quotes every field, so quotes do not mark strings. */
  private record Header(
      char delimiter, long lineNumber, List<String> names, boolean isQuoted, boolean isMatch) {}

  DelimitedReader(SourceFile file, ReadOptions options) throws IOException {
    this.file = file;
    header = findHeader(file, options);
    header.names().forEach(name -> file.checkEncoding(header.lineNumber(), name));
    rows = new DelimitedRows(file, options.getCharset(), header.delimiter());
  }

  @Override
  public List<String> getColumnNames() {
    return header.names();
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount) {
    var chunk = new TextChunkBuilder(file, header.names().size(), columnIndexes, maxRowCount);
    while (!chunk.isFull() && rows.advanceRow()) {
      if (rows.getLineNumber() > header.lineNumber()) {
        addRow(chunk);
      }
    }
    return chunk.build();
  }

  @Override
  public boolean suggestsDecimalComma() {
    return header.delimiter() == ';';
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }

  private void addRow(TextChunkBuilder chunk) {
    int fieldCount = rows.getFieldCount();
    int columnCount = header.names().size();
    if (fieldCount < columnCount || rows.getNonEmptyWidth() > columnCount) {
      String detail =
          fieldCount < columnCount
              ? "column '%s' is missing".formatted(header.names().get(fieldCount))
              : "quote values that contain '%s'".formatted(header.delimiter());
      throw file.createLineError(
          rows.getLineNumber(),
          "the row has %d fields, but the header has %d; %s"
              .formatted(fieldCount, columnCount, detail));
    }
    chunk.addRow(rows.getLineNumber());
    for (int index = 0; index < columnCount; index++) {
      CharBuffer text = rows.getField(index);
      boolean isLiteral =
          rows.isQuoted(index)
              && !header.isQuoted()
              && text.toString().indexOf(header.delimiter()) < 0;
      if (isLiteral || !text.isEmpty()) {
        chunk.setCell(index, text, isLiteral);
      }
    }
  }

  /** Without a match, returns the widest row, so that the caller's error lists its names. */
  private static Header findHeader(SourceFile file, ReadOptions options) throws IOException {
    List<Header> candidates = new ArrayList<>();
    FencelineException failure = null;
    for (char delimiter : options.findDelimiter().orElse(COMMON_DELIMITERS).toCharArray()) {
      try (var rows = new DelimitedRows(file, options.getCharset(), delimiter)) {
        for (int count = 0; count <= MAX_TITLE_ROW_COUNT && rows.advanceRow(); count++) {
          Header candidate = createHeader(rows, delimiter, options);
          if (candidate.isMatch()) {
            return candidate;
          }
          if (candidates.isEmpty()
              || candidate.names().size() > candidates.getLast().names().size()) {
            candidates.add(candidate);
          }
        }
      } catch (FencelineException e) {
        // Quoted fields are malformed under every delimiter but the file's own.
        failure = failure == null ? e : failure;
      }
    }
    if (candidates.isEmpty()) {
      throw failure == null ? file.createError("the file is empty; expected a header") : failure;
    }
    return candidates.getLast();
  }

  private static Header createHeader(DelimitedRows rows, char delimiter, ReadOptions options) {
    List<String> names =
        IntStream.range(0, rows.getNonEmptyWidth())
            .mapToObj(index -> rows.getField(index).toString().strip())
            .toList();
    return new Header(
        delimiter,
        rows.getLineNumber(),
        names,
        IntStream.range(0, names.size()).allMatch(rows::isQuoted),
        !ColumnNames.findMatches(names, options.getEventTimeName()).isEmpty());
  }
}
