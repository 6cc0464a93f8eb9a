package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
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
    var chunk = new DelimitedChunk(file, header, block, columnIndexes);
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
          var builder = new HeaderBuilder();
          DelimitedParser.parseBlock(file, block, delimiter, builder);
          Header candidate = builder.build(delimiter, count);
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

  /** Keeps the last row of a block. */
  private static final class HeaderBuilder implements DelimitedParser.RowHandler {
    private final List<String> names = new ArrayList<>();
    private final BitSet quotedIndexes = new BitSet();
    private long lineNumber;

    @Override
    public void addField(int index, char[] buffer, int start, int end, boolean isQuoted) {
      if (index == 0) {
        names.clear();
      }
      names.add(new String(buffer, start, end - start).strip());
      quotedIndexes.set(index, isQuoted);
    }

    @Override
    public void endRow(long lineNumber, int fieldCount, int nonEmptyWidth) {
      this.lineNumber = lineNumber;
      names.subList(nonEmptyWidth, fieldCount).clear();
    }

    Header build(char delimiter, int titleRowCount) {
      boolean isQuoted = quotedIndexes.nextClearBit(0) >= names.size();
      return new Header(delimiter, titleRowCount, lineNumber, List.copyOf(names), isQuoted);
    }
  }
}
