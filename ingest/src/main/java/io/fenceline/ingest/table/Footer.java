package io.fenceline.ingest.table;

import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.ingest.table.DelimitedReader.Header;
import io.fenceline.ingest.table.DelimitedSplitter.Block;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/**
 * The rows of delimited text that {@code --footer-rows} leaves out.
 *
 * @param dataRowCount the number of rows between the header and the footer
 */
record Footer(
    SourceFile file, ReadOptions options, Header header, long dataRowCount, HeaderRow firstRow) {
  private static final int MAX_SUGGESTED_ROW_COUNT = 10;

  /** Counts the rows of the file. */
  static Footer find(SourceFile file, ReadOptions options, Header header) throws IOException {
    try (var splitter = DelimitedReader.openData(file, options, header)) {
      Block first = splitter.readBlock(1);
      long rowCount = 0;
      for (Block block = first; block != null; block = splitter.readBlock(Integer.MAX_VALUE)) {
        rowCount += block.rowCount();
      }
      if (first == null || rowCount < options.getFooterRowCount()) {
        throw file.createError(
            "the file has only %d rows after its header, but --footer-rows is %d"
                .formatted(rowCount, options.getFooterRowCount()));
      }
      return new Footer(
          file,
          options,
          header,
          rowCount - options.getFooterRowCount(),
          HeaderRow.parse(file, first, header.delimiter()));
    }
  }

  /** Returns the end of the error for a row that is followed by {@code laterRowCount} others. */
  static String suggestFlag(int laterRowCount) {
    return laterRowCount < MAX_SUGGESTED_ROW_COUNT
        ? ". If this row starts a footer, pass --footer-rows " + (laterRowCount + 1)
        : "";
  }

  /** Refuses a row of data in the rest of {@code splitter}, because the file lacks its footer. */
  void checkRows(DelimitedSplitter splitter, Predicate<HeaderRow> isDataRow) throws IOException {
    for (Block block = splitter.readBlock(1); block != null; block = splitter.readBlock(1)) {
      HeaderRow row = HeaderRow.parse(file, block, header.delimiter());
      if (isDataRow.test(row) || resemblesData(row)) {
        throw file.createLineError(
            row.lineNumber(),
            "this row holds data, but --footer-rows %d counts it as a footer. Lower that count, or skip a total with --skip-prefix"
                .formatted(options.getFooterRowCount()));
      }
    }
  }

  /** Also finds a damaged row, whose time cannot be converted. */
  private boolean resemblesData(HeaderRow row) {
    String name = options.getEventTimeName();
    List<Integer> timeIndexes =
        ColumnNames.findMatches(
            header.names(),
            ColumnNames.hasMatch(header.names(), name) ? name : name.split(",", 2)[0]);
    // A truncated row has a whole time, unlike a record count in that field.
    boolean hasWholeTime =
        timeIndexes.stream()
            .anyMatch(index -> row.getCell(index).length() >= firstRow.getCell(index).length());
    return (row.cells().size() >= header.names().size() || hasWholeTime)
        && timeIndexes.stream().allMatch(index -> row.hasTime(index, firstRow));
  }
}
