package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Data rows of delimited text, which the first thread that needs them parses. Thread-safe. */
final class DelimitedChunk {
  private final SourceFile file;
  private final DelimitedReader.Header header;
  private final DelimitedSplitter.Block block;
  private final List<Integer> columnIndexes;
  private @Nullable Rows parsedRows;

  DelimitedChunk(
      SourceFile file,
      DelimitedReader.Header header,
      DelimitedSplitter.Block block,
      List<Integer> columnIndexes) {
    this.file = file;
    this.header = header;
    this.block = block;
    this.columnIndexes = columnIndexes;
  }

  SourceColumn decodeColumn(int columnIndex) {
    Rows rows = parseRows();
    SourceColumn column = requireNonNull(rows.columns[columnIndex]).build(block.rowCount());
    for (int row = 0; rows.hasEncodingError && row < block.rowCount(); row++) {
      file.checkEncoding(rows.lineNumbers[row], requireNonNullElse(column.getText(row), ""));
    }
    return column;
  }

  String describeRow(int row) {
    return file.describeLine(parseRows().lineNumbers[row]);
  }

  private synchronized Rows parseRows() {
    if (parsedRows == null) {
      var rows = new Rows();
      DelimitedParser.parseBlock(file, block, header.delimiter(), rows);
      rows.markQuotedColumns();
      parsedRows = rows;
    }
    return parsedRows;
  }

  private final class Rows implements DelimitedParser.RowHandler {
    private final @Nullable TextColumnBuilder[] columns =
        TextColumnBuilder.createBuilders(header.names().size(), columnIndexes, block.rowCount());
    private final long[] lineNumbers = new long[block.rowCount()];
    private final boolean hasEncodingError = SourceFile.hasEncodingError(block.text());
    private final BitSet columnsWithLiteral = new BitSet();
    private final BitSet columnsWithUnquotedCell = new BitSet();
    private int rowCount;
    private boolean hasEnclosedRows;

    @Override
    public void addField(int index, char[] buffer, int start, int end, boolean isQuoted) {
      // Writers of comma-separated text escape their quotes, but those of other text often do not.
      hasEnclosedRows |=
          isQuoted
              && header.delimiter() != ','
              && enclosesRows(new String(buffer, start, end - start));
      TextColumnBuilder column = index < columns.length ? columns[index] : null;
      if (column == null) {
        return;
      }
      boolean isLiteral =
          isQuoted
              && !header.isQuoted()
              && new String(buffer, start, end - start).indexOf(header.delimiter()) < 0;
      column.setCell(rowCount, buffer, start, end, isLiteral);
      if (end > start && !isQuoted) {
        columnsWithUnquotedCell.set(index);
      } else if (end > start && isLiteral && Character.isDigit(buffer[end - 1])) {
        columnsWithLiteral.set(index);
      }
    }

    /** If all cells are quoted, even digits without a delimiter, they are all strings. */
    void markQuotedColumns() {
      columnsWithLiteral.stream()
          .filter(index -> !columnsWithUnquotedCell.get(index))
          .forEach(index -> requireNonNull(columns[index]).markAllLiteral());
    }

    @Override
    public void endRow(long lineNumber, int fieldCount, int nonEmptyWidth) {
      if (fieldCount < columns.length || nonEmptyWidth > columns.length) {
        throw file.createLineError(lineNumber, describeWidth(fieldCount));
      }
      if (hasEnclosedRows) {
        throw file.createLineError(
            lineNumber,
            "a quoted value spans lines that have the delimiters of whole rows. Quote and double a quote that is text, or write the file with commas if it is one value");
      }
      lineNumbers[rowCount++] = lineNumber;
    }

    private boolean enclosesRows(String value) {
      long lineEndCount = value.chars().filter(character -> character == '\n').count();
      long delimiterCount =
          value.chars().filter(character -> character == header.delimiter()).count();
      return delimiterCount > 0 && delimiterCount == lineEndCount * (columns.length - 1);
    }

    private String describeWidth(int fieldCount) {
      String detail =
          fieldCount < columns.length
              ? "column '%.256s' is missing".formatted(header.names().get(fieldCount))
              : "quote values that contain '%s'".formatted(header.delimiter());
      return "the row has %d fields, but the header has %d; %s"
          .formatted(fieldCount, columns.length, detail);
    }
  }
}
