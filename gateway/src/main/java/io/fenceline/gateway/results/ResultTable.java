package io.fenceline.gateway.results;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.gateway.table.TableBatch;
import io.fenceline.gateway.table.TableColumn;
import io.fenceline.gateway.table.TableWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Writes windows as rows of a table, merging small windows into one batch. Not thread-safe. */
final class ResultTable {
  private static final int BATCH_CELL_COUNT = 1 << 18;
  private static final List<TableColumn> FIXED_COLUMNS =
      List.of(
          new TableColumn("window_end", TableColumn.Kind.TIMESTAMP),
          new TableColumn("as_of", TableColumn.Kind.TIMESTAMP),
          new TableColumn("key", TableColumn.Kind.STRING));

  private final TableWriter writer;
  private final List<WindowResult> windows = new ArrayList<>();
  private int rowCount;

  ResultTable(TableWriter writer) {
    this.writer = writer;
  }

  static List<TableColumn> listColumns(List<String> outputNames) {
    return Stream.concat(
            FIXED_COLUMNS.stream(),
            outputNames.stream().map(name -> new TableColumn(name, TableColumn.Kind.FLOAT64)))
        .toList();
  }

  void addWindow(WindowResult window) throws IOException {
    if (window.getRowCount() > 0) {
      windows.add(window);
      rowCount += window.getRowCount();
    }
    if (rowCount >= BATCH_CELL_COUNT / (FIXED_COLUMNS.size() + window.columns().length)) {
      flushWindows();
    }
  }

  void flushWindows() throws IOException {
    if (windows.isEmpty()) {
      return;
    }
    var columns = new ArrayList<ValueColumn>();
    columns.add(gatherTimes(WindowResult::windowEnd));
    columns.add(gatherTimes(WindowResult::asOfTime));
    columns.add(gatherKeys());
    for (int output = 0; output < windows.getFirst().columns().length; output++) {
      columns.add(gatherValues(output));
    }
    writer.writeBatch(new TableBatch(rowCount, columns));
    windows.clear();
    rowCount = 0;
  }

  private ValueColumn gatherTimes(ToLongFunction<WindowResult> getTime) {
    long[] times = new long[rowCount];
    int row = 0;
    for (WindowResult window : windows) {
      Arrays.fill(times, row, row + window.getRowCount(), getTime.applyAsLong(window));
      row += window.getRowCount();
    }
    return new ValueColumn(ColumnType.INT64, times, null);
  }

  /** Consecutive windows with the same keys share their dictionary entries. */
  private ValueColumn gatherKeys() {
    List<String> dictionary = new ArrayList<>();
    long[] codes = new long[rowCount];
    ResultKeys previousKeys = null;
    int row = 0;
    for (WindowResult window : windows) {
      if (!window.keys().equals(previousKeys)) {
        previousKeys = window.keys();
        dictionary.addAll(previousKeys.toList());
      }
      int endCode = dictionary.size();
      for (int code = endCode - window.getRowCount(); code < endCode; code++) {
        codes[row++] = code;
      }
    }
    return new ValueColumn(ColumnType.STRING, codes, null, dictionary.toArray(String[]::new));
  }

  private ValueColumn gatherValues(int output) {
    long[] bits = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    int row = 0;
    for (WindowResult window : windows) {
      for (double value : window.columns()[output]) {
        bits[row] = Double.doubleToRawLongBits(value);
        nulls[row++] = Double.isNaN(value);
      }
    }
    return new ValueColumn(ColumnType.FLOAT64, bits, nulls);
  }
}
