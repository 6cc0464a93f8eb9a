package io.fenceline.gateway.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fenceline.core.record.ValueColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ForkJoinTask;

/**
 * Writes one line of text a row. Formatting numbers dominates, so slices of rows are formatted on
 * other threads while the caller reads and sends others.
 */
abstract class TextTableWriter implements TableWriter {
  private static final int SLICE_CELL_COUNT = 16_384;
  private static final int MAX_PENDING_SLICE_COUNT = 24;
  private static final int MAX_PENDING_CHAR_COUNT = 2 << 20;

  private final List<TableColumn> columns;
  private final OutputStream output;
  private final Syntax syntax;
  private final DictionaryCache<String> dictionaries = new DictionaryCache<>();
  private final Deque<ForkJoinTask<byte[]>> pendingSlices = new ArrayDeque<>();

  /** The length of the strings since the last flush, which slices do not bound. */
  private long pendingCharCount;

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

  /** Returns {@code value} with its quotes and escapes. */
  abstract String formatString(TableColumn column, String value);

  @Override
  public final void writeBatch(TableBatch batch) throws IOException {
    List<List<String>> strings = formatDictionaries(batch);
    int sliceRowCount = Math.ceilDiv(SLICE_CELL_COUNT, columns.size());
    for (int row = 0; row < batch.rowCount(); row += sliceRowCount) {
      int fromRow = row;
      int toRow = Math.min(batch.rowCount(), row + sliceRowCount);
      writeSlicesUntil(MAX_PENDING_SLICE_COUNT - 1);
      pendingSlices.add(
          ForkJoinTask.adapt(() -> formatRows(batch, strings, fromRow, toRow)).fork());
    }
    pendingCharCount += countStringChars(batch);
    if (pendingCharCount > MAX_PENDING_CHAR_COUNT) {
      flushRows();
    }
  }

  private static long countStringChars(TableBatch batch) {
    long charCount = 0;
    for (ValueColumn cells : batch.columns()) {
      for (int row = 0; cells.dictionary().length > 0 && row < batch.rowCount(); row++) {
        charCount += cells.isNull(row) ? 0 : cells.dictionary()[(int) cells.values()[row]].length();
      }
    }
    return charCount;
  }

  @Override
  public final void flushRows() throws IOException {
    writeSlicesUntil(0);
    pendingCharCount = 0;
  }

  private void writeSlicesUntil(int pendingCount) throws IOException {
    while (pendingSlices.size() > pendingCount
        || (!pendingSlices.isEmpty() && pendingSlices.getFirst().isDone())) {
      output.write(pendingSlices.removeFirst().join());
    }
  }

  private List<List<String>> formatDictionaries(TableBatch batch) {
    var strings = new ArrayList<List<String>>();
    for (int index = 0; index < columns.size(); index++) {
      TableColumn column = columns.get(index);
      strings.add(
          dictionaries.encodeDictionary(
              index,
              batch.columns().get(index).dictionary(),
              value -> formatString(column, value)));
    }
    return strings;
  }

  private byte[] formatRows(TableBatch batch, List<List<String>> strings, int fromRow, int toRow) {
    var text = new StringBuilder(32 * columns.size() * (toRow - fromRow));
    var timestamps = new TimestampFormatter[columns.size()];
    Arrays.setAll(timestamps, _ -> new TimestampFormatter());
    for (int row = fromRow; row < toRow; row++) {
      for (int index = 0; index < columns.size(); index++) {
        ValueColumn cells = batch.columns().get(index);
        text.append(syntax.cellPrefixes().get(index));
        if (cells.isNull(row)) {
          text.append(syntax.nullText());
        } else {
          appendValue(
              text, columns.get(index), cells.values()[row], strings.get(index), timestamps[index]);
        }
      }
      text.append(syntax.rowSuffix());
    }
    return text.toString().getBytes(UTF_8);
  }

  private void appendValue(
      StringBuilder text,
      TableColumn column,
      long value,
      List<String> strings,
      TimestampFormatter timestamps) {
    switch (column.kind()) {
      case TIMESTAMP ->
          text.append(syntax.timestampQuote())
              .append(timestamps.formatTime(value))
              .append(syntax.timestampQuote());
      case FLOAT64 -> appendNumber(text, column, Double.longBitsToDouble(value));
      case INT64 -> text.append(value);
      case BOOLEAN -> text.append(value != 0);
      case STRING -> text.append(strings.get((int) value));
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
