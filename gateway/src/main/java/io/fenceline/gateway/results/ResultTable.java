package io.fenceline.gateway.results;

import java.util.ArrayList;
import java.util.Arrays;
import io.fenceline.core.record.ColumnType;
import java.io.IOException;
import io.fenceline.core.record.KeyOrder;
import java.util.List;
import java.util.stream.Stream;
import io.fenceline.gateway.table.TableBatch;
import io.fenceline.gateway.table.TableColumn;
import io.fenceline.gateway.table.TableWriter;
import java.util.function.ToLongFunction;
import io.fenceline.core.record.ValueColumn;
/** Writes windows as rows of a table, merging small windows into one batch. Not thread-safe. */
final class ResultTable {
  private static final int BATCH_CELL_COUNT = 1 << 18;
  private static final List<TableColumn> FIXED_COLUMNS = List.of(new TableColumn("window_end", TableColumn.Kind.TIMESTAMP),
      new TableColumn("as_of", TableColumn.Kind.TIMESTAMP), new TableColumn("key", TableColumn.Kind.STRING));

  private final TableWriter writer;
  private final List<WindowResult> windows = new ArrayList<>();
  private int rowCount;

  ResultTable(TableWriter writer) {
    this.writer = writer;
  }

  static List<TableColumn> listColumns(List<String> outputNames) {
    return Stream.concat(FIXED_COLUMNS.stream(), outputNames.stream().map(name -> new TableColumn(name, TableColumn.Kind.FLOAT64))).toList();
  }

  /** Returns the rows of {@code window} whose keys are among {@code keys}, or all if it is empty. */
  static WindowResult selectKeys(WindowResult window, List<String> keys) {
    if (keys.isEmpty()) {
      return window;
    }
    int[] rows = keys.stream().mapToInt(key -> Arrays.binarySearch(window.keys(), key, KeyOrder::compare)).filter(row -> row >= 0).sorted().distinct().toArray();
    return new WindowResult(window.windowIndex(), window.windowEnd(), window.asOfTime(),
        Arrays.stream(rows).mapToObj(row -> window.keys()[row]).toArray(String[]::new),
        Arrays.stream(window.columns()).map(column -> Arrays.stream(rows).mapToDouble(row -> column[row]).toArray()).toArray(double[][]::new));
  }

  void addWindow(WindowResult window) throws IOException {
    if (window.keys().length > 0) {
      windows.add(window);
      rowCount += window.keys().length;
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
      Arrays.fill(times, row, row + window.keys().length, getTime.applyAsLong(window));
      row += window.keys().length;
    }
    return new ValueColumn(ColumnType.INT64, times, null);
  }

  private ValueColumn gatherKeys() {
    String[] keys = new String[rowCount];
    int row = 0;
    for (WindowResult window : windows) {
      System.arraycopy(window.keys(), 0, keys, row, window.keys().length);
      row += window.keys().length;
    }
    long[] codes = new long[rowCount];
    Arrays.setAll(codes, index -> index);
    return new ValueColumn(ColumnType.STRING, codes, null, keys);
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
