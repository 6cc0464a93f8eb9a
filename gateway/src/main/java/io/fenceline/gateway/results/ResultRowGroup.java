package io.fenceline.gateway.results;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.result.KeyTable;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.gateway.parquet.ChunkEncoder;
import io.fenceline.gateway.parquet.ColumnChunk;
import io.fenceline.gateway.parquet.PaddedChunks;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/**
 * The windows with rows in one row group of a Parquet file. Its times and keys need only the blobs'
 * indexes. Thread-safe once all windows are added.
 */
final class ResultRowGroup {
  private record Window(ResultBlob blob, long index, ResultBlob.Entry entry) {}

  private final List<Window> windows = new ArrayList<>();
  private int rowCount;

  void addWindow(ResultBlob blob, long window) {
    ResultBlob.Entry entry = blob.getEntry(window);
    if (entry.rowCount() > 0) {
      windows.add(new Window(blob, window, entry));
      rowCount += entry.rowCount();
    }
  }

  int getRowCount() {
    return rowCount;
  }

  int getWindowCount() {
    return windows.size();
  }

  ColumnChunk encodeTimes(ToLongFunction<ResultBlob.Entry> getTime) {
    return ChunkEncoder.encodeRuns(
        ColumnType.INT64,
        windows.stream().map(Window::entry).mapToLong(getTime).toArray(),
        windows.stream().mapToInt(window -> window.entry().rowCount()).toArray());
  }

  /** Numbers the keys by their first row, since a roll-up changes the blobs' own codes. */
  @SuppressWarnings("ReferenceEquality") // The windows of a blob share its table.
  ColumnChunk encodeKeys() {
    var codesByKey = new Object2IntLinkedOpenHashMap<String>();
    int[] codes = new int[rowCount];
    int row = 0;
    KeyTable table = null;
    int[] codesByTableCode = {};
    for (Window window : windows) {
      ResultKeys keys = window.blob().readKeys(window.index());
      if (keys.getTable() != table) {
        table = keys.getTable();
        codesByTableCode = new int[table.getKeyCount()];
        Arrays.fill(codesByTableCode, -1);
      }
      for (int tableCode : keys.getCodes()) {
        if (codesByTableCode[tableCode] < 0) {
          codesByTableCode[tableCode] =
              codesByKey.computeIfAbsent(keys.getTable().getKey(tableCode), _ -> codesByKey.size());
        }
        codes[row++] = codesByTableCode[tableCode];
      }
    }
    return ChunkEncoder.encodeStrings(List.copyOf(codesByKey.keySet()), codes);
  }

  /** Decodes the outputs {@code names}, and returns the encoder of each by its index there. */
  IntFunction<byte[]> openOutputs(List<String> names) {
    List<WindowResult> results =
        windows.stream().map(window -> window.blob().readWindow(window.index(), names)).toList();
    return output ->
        PaddedChunks.encodeChunk(results.stream().map(rows -> rows.columns()[output]).toList());
  }
}
