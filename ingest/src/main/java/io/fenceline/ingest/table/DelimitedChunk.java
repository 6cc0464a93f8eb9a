package io.fenceline.ingest.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.fenceline.ingest.table.DelimitedReader.Dialect;
import java.nio.CharBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Data rows of delimited text, which the first thread that needs them parses. Thread-safe. */
final class DelimitedChunk {
  /** An export's strings can hold NULs, but a zeroed disk sector is damage. */
  private static final Pattern SHORT_NUL_RUN = Pattern.compile("(?<!\\x00)\\x00{1,511}+(?!\\x00)");

  private final SourceFile file;
  private final DelimitedReader.Header header;
  private final Dialect dialect;
  private final DelimitedSplitter.Block block;
  private final List<Integer> columnIndexes;
  private final IntFunction<String> footerRemedy;
  private @Nullable Rows parsedRows;

  DelimitedChunk(
      SourceFile file,
      DelimitedReader.Header header,
      Dialect dialect,
      DelimitedSplitter.Block block,
      List<Integer> columnIndexes,
      IntFunction<String> footerRemedy) {
    this.footerRemedy = footerRemedy;
    this.file = file;
    this.header = header;
    this.dialect = dialect;
    this.block = block;
    this.columnIndexes = columnIndexes;
  }

  SourceColumn decodeColumn(int columnIndex) {
    Rows rows = parseRows();
    SourceColumn.Text column = requireNonNull(rows.columns[columnIndex]).build(block.rowCount());
    for (int row = 0; rows.hasEncodingError && row < block.rowCount(); row++) {
      String text = requireNonNullElse(column.getText(row), "");
      boolean canHoldNuls = dialect != Dialect.OTHER && column.isLiteral()[row];
      file.checkEncoding(
          rows.lineNumbers[row], canHoldNuls ? SHORT_NUL_RUN.matcher(text).replaceAll(" ") : text);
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
    private boolean isExportRow;

    @Override
    public void addField(int index, char[] buffer, int start, int end, boolean isQuoted) {
      // Writers of comma-separated text escape their quotes, but those of other text often do not.
      hasEnclosedRows |=
          isQuoted
              && header.delimiter() != ','
              && enclosesRows(new String(buffer, start, end - start));
      if (dialect != Dialect.OTHER && index == ExportLayout.EVENT_TIME_INDEX) {
        isExportRow = ExportLayout.isExportedTime(buffer, start, end);
      } else if (isExportRow && index == ExportLayout.DELETED_INDEX) {
        isExportRow = !isQuoted && end > start && (buffer[start] == 't' || buffer[start] == 'f');
      }
      TextColumnBuilder column = index < columns.length ? columns[index] : null;
      if (column == null) {
        return;
      }
      boolean isLiteral =
          isQuoted
              && !header.isQuoted()
              && (new String(buffer, start, end - start).indexOf(header.delimiter()) < 0
                  || (dialect != Dialect.OTHER && index == 0));
      boolean isEscaped =
          dialect == Dialect.SPREADSHEET_EXPORT
              && ExportLayout.isEscapedFormula(CharBuffer.wrap(buffer, start, end - start));
      column.setCell(rowCount, buffer, isEscaped ? start + 1 : start, end, isLiteral);
      if (isExportRow && index > ExportLayout.DELETED_INDEX && (isQuoted || end > start)) {
        column.addExportedCell(isQuoted);
      }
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
        throw file.createLineError(
            lineNumber, describeWidth(fieldCount) + footerRemedy.apply(rowCount));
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
