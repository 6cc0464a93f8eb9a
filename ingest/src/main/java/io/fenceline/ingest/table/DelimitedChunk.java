package io.fenceline.ingest.table;

import io.fenceline.ingest.table.DelimitedRows.Row;
import org.jspecify.annotations.Nullable;

/** Data rows of delimited text, which the first thread that needs them parses. Thread-safe. */
final class DelimitedChunk {
  private final SourceFile file;
  private final DelimitedReader.Header header;
  private final DelimitedSplitter.Block block;
  private @Nullable DelimitedRows parsedRows;

  DelimitedChunk(SourceFile file, DelimitedReader.Header header, DelimitedSplitter.Block block) {
    this.file = file;
    this.header = header;
    this.block = block;
  }

  SourceColumn decodeColumn(int columnIndex) {
    DelimitedRows rows = parseRows();
    String[] cells = new String[block.rowCount()];
    boolean[] isLiteral = new boolean[cells.length];
    for (int index = 0; index < cells.length; index++) {
      Row row = rows.getRows().get(index);
      String text = rows.getField(row, columnIndex);
      file.checkEncoding(row.lineNumber(), text);
      isLiteral[index] =
          !header.isQuoted()
              && rows.isQuoted(row, columnIndex)
              && text.indexOf(header.delimiter()) < 0;
      if (isLiteral[index] || !text.isEmpty()) {
        cells[index] = text;
      }
    }
    return new SourceColumn.Text(cells, isLiteral);
  }

  String describeRow(int rowIndex) {
    return file.describeLine(parseRows().getRows().get(rowIndex).lineNumber());
  }

  private synchronized DelimitedRows parseRows() {
    if (parsedRows == null) {
      var rows = new DelimitedRows(file, block, header.delimiter());
      rows.getRows().forEach(this::checkWidth);
      parsedRows = rows;
    }
    return parsedRows;
  }

  private void checkWidth(Row row) {
    int columnCount = header.names().size();
    if (row.fieldCount() < columnCount || row.nonEmptyWidth() > columnCount) {
      String detail =
          row.fieldCount() < columnCount
              ? "column '%s' is missing".formatted(header.names().get(row.fieldCount()))
              : "quote values that contain '%s'".formatted(header.delimiter());
      throw file.createLineError(
          row.lineNumber(),
          "the row has %d fields, but the header has %d; %s"
              .formatted(row.fieldCount(), columnCount, detail));
    }
  }
}
