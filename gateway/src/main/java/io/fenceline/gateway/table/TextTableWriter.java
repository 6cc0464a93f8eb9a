package io.fenceline.gateway.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.Times;
import io.fenceline.core.record.ValueColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes one line of text a row. Formatting numbers dominates, so slices of a batch run in
 * parallel.
 */
abstract class TextTableWriter implements TableWriter {
  private static final int SLICE_CELL_COUNT = 32_768;

  private final List<TableColumn> columns;
  private final OutputStream output;
  private final Syntax syntax;

  /**
   * The punctuation of a row.
   *
   * @param cellPrefixes the text before each column's cell
   */
  record Syntax(
      List<String> cellPrefixes, String rowSuffix, String nullText, String timestampQuote) {}

  TextTableWriter(List<TableColumn> columns, OutputStream output, Syntax syntax) {
    this.columns = columns;
    this.output = output;
    this.syntax = syntax;
  }

  abstract void appendString(StringBuilder text, TableColumn column, String value);

  @Override
  public final void writeBatch(TableBatch batch) throws IOException {
    int sliceRowCount = Math.ceilDiv(SLICE_CELL_COUNT, columns.size());
    List<byte[]> slices =
        IntStream.range(0, Math.ceilDiv(batch.rowCount(), sliceRowCount))
            .parallel()
            .mapToObj(slice ->
                formatRows(
                    batch,
                    slice * sliceRowCount,
                    Math.min(batch.rowCount(), (slice + 1) * sliceRowCount)))
            .toList();
    for (byte[] slice : slices) {
      output.write(slice);
    }
  }

  private byte[] formatRows(TableBatch batch, int fromRow, int toRow) {
    var text = new StringBuilder(24 * columns.size() * (toRow - fromRow));
    String[] timestampTexts = new String[columns.size()];
    for (int row = fromRow; row < toRow; row++) {
      for (int index = 0; index < columns.size(); index++) {
        text.append(syntax.cellPrefixes().get(index));
        appendCell(text, batch.columns().get(index), index, row, timestampTexts);
      }
      text.append(syntax.rowSuffix());
    }
    return text.toString().getBytes(UTF_8);
  }

  /**
   * {@code timestampTexts} holds the previous row's timestamps, which all rows of a window share.
   */
  private void appendCell(
      StringBuilder text, ValueColumn cells, int index, int row, String[] timestampTexts) {
    if (cells.isNull(row)) {
      text.append(syntax.nullText());
      return;
    }
    long value = cells.values()[row];
    switch (columns.get(index).kind()) {
      case TIMESTAMP -> {
        if (timestampTexts[index] == null || value != cells.values()[row - 1]) {
          timestampTexts[index] =
              syntax.timestampQuote() + Times.format(value) + syntax.timestampQuote();
        }
        text.append(timestampTexts[index]);
      }
      case FLOAT64 -> appendNumber(text, columns.get(index), Double.longBitsToDouble(value));
      case INT64 -> text.append(value);
      case BOOLEAN -> text.append(value != 0);
      case STRING -> appendString(text, columns.get(index), cells.dictionary()[(int) value]);
    }
  }

  /** A non-finite input value is null to every flow, and JSON cannot express it. */
  private void appendNumber(StringBuilder text, TableColumn column, double number) {
    if (column.omitsZeroFraction()
        && Math.abs(number) < 0x1p53
        && Double.compare(number, (double) (long) number) == 0) {
      text.append((long) number);
    } else if (Double.isFinite(number)) {
      text.append(number);
    } else {
      text.append(syntax.nullText());
    }
  }
}
