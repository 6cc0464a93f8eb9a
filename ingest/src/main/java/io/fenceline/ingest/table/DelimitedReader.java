package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads CSV and other delimited text. */
final class DelimitedReader implements FormatReader {
  private final SourceFile file;
  private final ReadOptions options;
  private final Header header;
  private final Dialect dialect;
  private final List<String> columnNames;
  private final DelimitedSplitter splitter;
  private final @Nullable Footer footer;
  private long remainingRowCount;
  private Predicate<HeaderRow> isDataRow = _ -> false;

  /**
   * The layout of the data rows.
   *
   * @param rowCount the number of rows before the data, including title rows
   * @param isQuoted whether the writer quotes every field, so that quotes do not mark strings
   * @param skippedRows the rows of {@code --header-rows} that do not name the event time
   */
  record Header(
      char delimiter,
      int rowCount,
      long lineNumber,
      List<String> names,
      boolean isQuoted,
      List<String> notes,
      List<HeaderRow> skippedRows) {}

  /** The program that wrote the file, as far as its header tells. */
  enum Dialect {
    OTHER,
    EXPORT,
    SPREADSHEET_EXPORT
  }

  DelimitedReader(SourceFile file, ReadOptions options) throws IOException {
    this.file = file;
    this.options = options;
    header = new HeaderFinder(file, options).findHeader();
    header.names().forEach(name -> file.checkEncoding(header.lineNumber(), name));
    dialect = identifyDialect();
    columnNames =
        header.names().stream()
            .map(name ->
                dialect == Dialect.SPREADSHEET_EXPORT && ExportLayout.isEscapedFormula(name)
                    ? name.substring(1)
                    : name)
            .toList();
    footer = options.getFooterRowCount() == 0 ? null : Footer.find(file, options, header);
    remainingRowCount = footer == null ? Long.MAX_VALUE : footer.dataRowCount();
    splitter = openData(file, options, header);
  }

  /** Returns a splitter that is at the first row after {@code header}. */
  static DelimitedSplitter openData(SourceFile file, ReadOptions options, Header header)
      throws IOException {
    var splitter = new DelimitedSplitter(file, options, header.delimiter());
    for (int count = 0; count < header.rowCount(); count++) {
      splitter.readBlock(1);
    }
    return splitter;
  }

  @Override
  public List<String> getColumnNames() {
    return columnNames;
  }

  @Override
  public @Nullable SourceChunk readChunk(List<Integer> columnIndexes, int maxRowCount)
      throws IOException {
    if (footer != null && remainingRowCount == 0) {
      footer.checkRows(splitter, isDataRow);
      return null;
    }
    DelimitedSplitter.Block block =
        splitter.readBlock((int) Math.min(maxRowCount, remainingRowCount));
    if (block == null) {
      return null;
    }
    remainingRowCount -= block.rowCount();
    boolean isLast = footer == null ? splitter.isAtEnd() : remainingRowCount == 0;
    int footerRowCount = footer == null ? 0 : footer.options().getFooterRowCount();
    IntFunction<String> footerRemedy =
        row ->
            isLast && row > 0
                ? Footer.suggestFlag(block.rowCount() - row - 1 + footerRowCount)
                : "";
    var chunk = new DelimitedChunk(file, header, dialect, block, columnIndexes, footerRemedy);
    return new SourceChunk(
        block.rowCount(), chunk::decodeColumn, chunk::describeRow, null, footerRemedy);
  }

  @Override
  public long getSkippedRowCount() {
    return splitter.getSkippedRowCount();
  }

  @Override
  public List<String> listNotes(List<Integer> columnIndexes) {
    return header.notes();
  }

  @Override
  public boolean suggestsDecimalComma() {
    return header.delimiter() == ';';
  }

  @Override
  public Optional<String> findDelimiter() {
    return Optional.of(String.valueOf(header.delimiter()));
  }

  @Override
  public List<String> listReplacedNames() {
    return options.columnNames().isEmpty()
        ? List.of()
        : header.skippedRows().reversed().stream()
            .filter(row -> row.canNameColumns(columnNames.size()))
            .max(Comparator.comparingLong(HeaderRow::countDistinctNames))
            .map(HeaderRow::listUndatedNames)
            .orElse(List.of());
  }

  @Override
  public void refuseSkippedData(List<Integer> timeIndexes, Predicate<String> isTime)
      throws IOException {
    if (header.skippedRows().isEmpty() && footer == null) {
      return;
    }
    Optional<HeaderRow> firstRow = readFirstRow();
    isDataRow =
        row ->
            row.cells().size() >= columnNames.size()
                && firstRow.stream()
                    .noneMatch(first -> row.hasSmallerNumber(timeIndexes.getFirst(), first))
                && isTime.test(String.join(" ", timeIndexes.stream().map(row::getCell).toList()));
    // A header that is too short ends with data, so its earlier rows need no check.
    if (!header.skippedRows().isEmpty() && isDataRow.test(header.skippedRows().getLast())) {
      throw HeaderFinder.createSkippedDataError(file, header.skippedRows().getLast(), options);
    }
  }

  private Optional<HeaderRow> readFirstRow() throws IOException {
    try (var rows = openData(file, options, header)) {
      return Optional.ofNullable(rows.readBlock(1))
          .map(block -> HeaderRow.parse(file, block, header.delimiter()));
    }
  }

  @Override
  public void close() throws IOException {
    splitter.close();
  }

  private Dialect identifyDialect() throws IOException {
    // Another writer must quote the numbers that have commas.
    boolean hasNumberFormat = options.decimalComma() || options.thousandsSeparator() != null;
    if (!ExportLayout.hasExportNames(header.names())
        || header.delimiter() != ','
        || header.isQuoted()
        || hasNumberFormat) {
      return Dialect.OTHER;
    }
    return file.hasByteOrderMark() ? Dialect.SPREADSHEET_EXPORT : Dialect.EXPORT;
  }
}
