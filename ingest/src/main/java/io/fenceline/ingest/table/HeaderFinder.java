package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.ingest.table.DelimitedReader.Header;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the delimiter, the column names and the first data row of delimited text. Not thread-safe.
 *
 * <p>The header has the first row that names the event time column, and the delimiter is the one
 * under which it does. So title rows and delimiters are found without guessing from the data.
 */
final class HeaderFinder {
  private static final int MAX_TITLE_ROW_COUNT = 100;
  private static final int MAX_TITLE_CHARACTER_COUNT = 16 << 20;

  private final SourceFile file;
  private final ReadOptions options;

  /** The rows that were read with the current delimiter. */
  private final List<HeaderRow> rows = new ArrayList<>();

  private long characterCount;
  private @Nullable Header widestHeader;
  private boolean isWidestRowData;

  /** The result if no row follows the rows that {@code --column-names} replaces. */
  private @Nullable Header emptyHeader;

  HeaderFinder(SourceFile file, ReadOptions options) {
    this.file = file;
    this.options = options;
  }

  /** Without a match, returns the widest row, so that the caller's error lists its names. */
  Header findHeader() throws IOException {
    boolean hasGivenNames = !options.columnNames().isEmpty();
    if (!hasGivenNames && options.getHeaderRowCount() == 0) {
      throw file.createError("a file without a header needs --column-names");
    }
    FencelineException failure = null;
    for (char delimiter : options.listCandidateDelimiters().toCharArray()) {
      rows.clear();
      characterCount = 0;
      try (var splitter = new DelimitedSplitter(file, options, delimiter)) {
        Header header =
            hasGivenNames ? applyGivenNames(splitter, delimiter) : findNames(splitter, delimiter);
        if (header != null) {
          return header;
        }
      } catch (FencelineException e) {
        if (e.getErrorCode() == ErrorCode.INVALID_ARGUMENT) {
          throw e;
        }
        // Quoted fields are malformed under every delimiter but the file's own.
        failure = failure == null ? e : failure;
      }
    }
    if (emptyHeader != null) {
      return emptyHeader;
    }
    if (widestHeader == null) {
      throw failure == null ? file.createError("the file is empty; expected a header") : failure;
    }
    if (hasGivenNames) {
      throw file.createError(
          "--column-names has %d names, but the first data row has %d fields"
              .formatted(options.columnNames().size(), widestHeader.names().size()));
    }
    if (isWidestRowData && widestHeader.names().stream().noneMatch(SourceFile::hasEncodingError)) {
      throw file.createError(
          ("no row names the column '%s', and the file starts with values, so it has no header."
                  + " Name its %d columns in order with --column-names")
              .formatted(options.getEventTimeName(), widestHeader.names().size()));
    }
    if (widestHeader.rowCount() > 1
        && !PartitionDirectories.selectValues(file.name(), options).isEmpty()) {
      throw file.createError(
          "no row names the column '%s', and line %d is wider than the first row. Name the columns with --column-names and --header-rows"
              .formatted(options.getEventTimeName(), widestHeader.lineNumber()));
    }
    return widestHeader;
  }

  /** Accepts {@code delimiter} if the first data row has a field for each given name. */
  private @Nullable Header applyGivenNames(DelimitedSplitter splitter, char delimiter)
      throws IOException {
    int rowCount = options.getHeaderRowCount();
    List<String> names = options.columnNames();
    boolean hasData = readRows(splitter, delimiter, rowCount + 1);
    List<HeaderRow> skippedRows = List.copyOf(hasData ? rows.subList(0, rowCount) : rows);
    if (!rows.isEmpty()) {
      HeaderRow row = rows.getLast();
      if (row.width() <= names.size() && names.size() <= row.cells().size()) {
        return new Header(
            delimiter, rowCount, row.lineNumber(), names, row.isQuoted(), List.of(), skippedRows);
      }
    }
    if (hasData) {
      keepWidestRow(delimiter, rowCount);
    } else if (emptyHeader == null) {
      emptyHeader = new Header(delimiter, rowCount, 1, names, false, List.of(), skippedRows);
    }
    return null;
  }

  static FencelineException createSkippedDataError(
      SourceFile file, HeaderRow row, ReadOptions options) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "%s: this row holds data, but --header-rows %d counts it as a header row. Lower that count, or skip a header record with --skip-prefix"
            .formatted(file.describeLine(row.lineNumber()), options.getHeaderRowCount()));
  }

  private @Nullable Header findNames(DelimitedSplitter splitter, char delimiter)
      throws IOException {
    for (int index = 0;
        index <= MAX_TITLE_ROW_COUNT && readRows(splitter, delimiter, index + 1);
        index++) {
      if (!findEventTimeIndexes(rows.get(index)).isEmpty()) {
        return buildHeader(splitter, delimiter, index);
      }
      keepWidestRow(delimiter, index);
    }
    return null;
  }

  /** The option names one column or, separated by commas, several. */
  private List<Integer> findEventTimeIndexes(HeaderRow row) {
    String name = options.getEventTimeName();
    List<Integer> indexes = ColumnNames.findMatches(row.getNames(), name);
    if (!indexes.isEmpty()) {
      return indexes;
    }
    // If a partition directory has the date, the time of day or the key identifies the header.
    List<String> partitionNames =
        List.copyOf(PartitionDirectories.parseValues(file.name()).keySet());
    return Stream.of(List.of(name.split(",", -1)), options.key(), List.of(ReadOptions.KEY))
        .flatMap(List::stream)
        .filter(part -> !ColumnNames.hasMatch(partitionNames, part))
        .findFirst()
        .map(part -> ColumnNames.findMatches(row.getNames(), part))
        .orElse(List.of());
  }

  private void keepWidestRow(char delimiter, int index) {
    HeaderRow row = rows.get(index);
    if (widestHeader == null || row.width() > widestHeader.names().size()) {
      widestHeader =
          new Header(
              delimiter,
              index + 1,
              row.lineNumber(),
              row.getNames(),
              row.isQuoted(),
              List.of(),
              List.of());
      isWidestRowData = row.findValues().contains(true);
    } else if (widestHeader.delimiter() == delimiter && widestHeader.rowCount() == index) {
      isWidestRowData &= row.findValues().equals(rows.get(index - 1).findValues());
    }
  }

  private Header buildHeader(DelimitedSplitter splitter, char delimiter, int matchIndex)
      throws IOException {
    HeaderRow match = rows.get(matchIndex);
    Integer givenCount = options.headerRows();
    int startIndex = matchIndex;
    int minStartIndex = givenCount == null ? 0 : Math.max(0, matchIndex + 1 - givenCount);
    if (givenCount != null || namesOnlyIndexColumns(splitter, delimiter, matchIndex)) {
      while (startIndex > minStartIndex
          && rows.get(startIndex - 1).cells().size() == match.cells().size()
          && rows.get(startIndex - 1).width() > (givenCount == null ? match.width() : 1)) {
        startIndex--;
      }
    }
    int endIndex = givenCount == null ? matchIndex + 1 : startIndex + givenCount;
    HeaderRow dataRow =
        readRows(splitter, delimiter, matchIndex > 0 ? endIndex + 1 : endIndex)
                && rows.size() > endIndex
            ? rows.get(endIndex)
            : match;
    List<String> notes =
        rows.subList(0, matchIndex).stream()
            .flatMap(row -> checkTitle(row, match, dataRow).stream())
            .toList();
    List<HeaderRow> headerRows = rows.subList(startIndex, Math.min(endIndex, rows.size()));
    List<HeaderRow> skippedRows =
        List.copyOf(rows.subList(matchIndex + 1, startIndex + headerRows.size()));
    for (HeaderRow row : skippedRows) {
      if (findEventTimeIndexes(match).stream().allMatch(row::hasValue)) {
        throw createSkippedDataError(file, row, options);
      }
    }
    return new Header(
        delimiter,
        endIndex,
        match.lineNumber(),
        mergeNames(headerRows, match),
        match.isQuoted(),
        notes,
        skippedRows);
  }

  /**
   * Refuses a row of data above {@code header}. Returns a note if it can be a title or a row
   * without values.
   */
  private Optional<String> checkTitle(HeaderRow row, HeaderRow header, HeaderRow dataRow) {
    int timeIndex = findEventTimeIndexes(header).getFirst();
    boolean hasDataFields =
        (row.cells().size() >= header.width() && row.width() <= header.cells().size())
            || IntStream.range(0, row.width())
                .anyMatch(index -> index != timeIndex && row.hasNumber(index));
    if (!hasDataFields
        || !row.hasTime(timeIndex, dataRow)
        || row.width() < Math.min(2, header.width())) {
      return Optional.empty();
    }
    String line = file.describeLine(row.lineNumber());
    if (row.width() == 2 && timeIndex == 1 && header.width() > 2) {
      return Optional.of(
          line
              + ": this row above the header has only a label and a time, and was skipped as a title");
    }
    throw new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        line
            + ": this row holds data, but is above the header. Move the header to the top, or skip the rows with --column-names and --header-rows, or with --skip-prefix");
  }

  /**
   * A data frame with several levels of column names writes them above the row that names its
   * index, in which the other columns are empty.
   */
  private boolean namesOnlyIndexColumns(DelimitedSplitter splitter, char delimiter, int matchIndex)
      throws IOException {
    HeaderRow match = rows.get(matchIndex);
    return matchIndex > 0
        && match.width() < match.cells().size()
        && readRows(splitter, delimiter, matchIndex + 2)
        && rows.getLast().width() > match.width();
  }

  /**
   * A column's name is its cell in {@code match}, or else its top cell. Columns that would share a
   * name get all of their cells, joined with spaces.
   */
  private static List<String> mergeNames(List<HeaderRow> headerRows, HeaderRow match) {
    if (headerRows.size() == 1) {
      return match.getNames();
    }
    int width = headerRows.stream().mapToInt(HeaderRow::width).max().orElse(0);
    List<String> names =
        IntStream.range(0, width)
            .mapToObj(index ->
                match.getCell(index).isEmpty()
                    ? listCells(headerRows, index).findFirst().orElse("")
                    : match.getCell(index))
            .toList();
    return IntStream.range(0, width)
        .mapToObj(index ->
            Collections.frequency(names, names.get(index)) == 1
                ? names.get(index)
                : listCells(headerRows, index).collect(Collectors.joining(" ")))
        .toList();
  }

  private static Stream<String> listCells(List<HeaderRow> headerRows, int columnIndex) {
    return headerRows.stream().map(row -> row.getCell(columnIndex)).filter(cell -> !cell.isEmpty());
  }

  /** Extends {@code rows} to {@code rowCount}. Returns false if the text ends first. */
  private boolean readRows(DelimitedSplitter splitter, char delimiter, int rowCount)
      throws IOException {
    while (rows.size() < rowCount) {
      if (characterCount > MAX_TITLE_CHARACTER_COUNT) {
        throw file.createError(
            "the title and header rows exceed %d characters".formatted(MAX_TITLE_CHARACTER_COUNT));
      }
      DelimitedSplitter.Block block = splitter.readBlock(1);
      if (block == null) {
        return false;
      }
      characterCount += block.text().length();
      rows.add(HeaderRow.parse(file, block, delimiter));
    }
    return true;
  }
}
