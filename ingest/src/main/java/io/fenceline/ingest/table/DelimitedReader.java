package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.FencelineException;
import java.io.IOException;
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
  private final DelimitedSplitter splitter;

  /** If {@code isQuoted}, the writer quotes every field, so quotes do not mark strings. */
  record Header(
      char delimiter, int titleRowCount, long lineNumber, List<String> names, boolean isQuoted) {}

  DelimitedReader(SourceFile file, ReadOptions options) throws IOException {
    this.file = file;
    header = findHeader(file, options);
    header.names().forEach(name -> file.checkEncoding(header.lineNumber(), name));
    splitter = new DelimitedSplitter(file, options.getCharset(), header.delimiter());
    for (int count = 0; count <= header.titleRowCount(); count++) {
      splitter.readBlock(1);
    }
  }

  @Override
  public List<String> getColumnNames() {
    return header.names();
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount)
      throws IOException {
    DelimitedSplitter.Block block = splitter.readBlock(maxRowCount);
    if (block == null) {
      return null;
    }
    var chunk = new DelimitedChunk(file, header, block);
    return new SourceChunk(block.rowCount(), chunk::decodeColumn, chunk::describeRow);
  }

  @Override
  public boolean suggestsDecimalComma() {
    return header.delimiter() == ';';
  }

  @Override
  public void close() throws IOException {
    splitter.close();
  }

  /** Without a match, returns the widest row, so that the caller's error lists its names. */
  private static Header findHeader(SourceFile file, ReadOptions options) throws IOException {
    List<Header> candidates = new ArrayList<>();
    FencelineException failure = null;
    for (char delimiter : options.findDelimiter().orElse(COMMON_DELIMITERS).toCharArray()) {
      try (var splitter = new DelimitedSplitter(file, options.getCharset(), delimiter)) {
        for (int count = 0; count <= MAX_TITLE_ROW_COUNT; count++) {
          DelimitedSplitter.Block block = splitter.readBlock(1);
          if (block == null) {
            break;
          }
          Header candidate =
              createHeader(new DelimitedRows(file, block, delimiter), delimiter, count);
          if (!ColumnNames.findMatches(candidate.names(), options.getEventTimeName()).isEmpty()) {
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

  private static Header createHeader(DelimitedRows rows, char delimiter, int titleRowCount) {
    DelimitedRows.Row row = rows.getRows().getFirst();
    List<String> names =
        IntStream.range(0, row.nonEmptyWidth())
            .mapToObj(index -> rows.getField(row, index).strip())
            .toList();
    boolean isQuoted =
        IntStream.range(0, names.size()).allMatch(index -> rows.isQuoted(row, index));
    return new Header(delimiter, titleRowCount, row.lineNumber(), names, isQuoted);
  }
}
