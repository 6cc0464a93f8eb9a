package io.fenceline.gateway.results;

import io.fenceline.core.record.KeyOrder;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Narrows windows to some keys, searching again only when a window's keys change. Not thread-safe.
 */
final class KeySelector {
  private final List<String> requestedKeys;
  private ResultKeys selectedKeys = ResultKeys.of(List.of());

  /** Weak, because the key table belongs to a blob, whose reservation ends with its windows. */
  private WeakReference<ResultKeys> searchedKeys = new WeakReference<>(selectedKeys);

  private int[] selectedRows = {};

  /** Selects all keys if {@code requestedKeys} is empty. */
  KeySelector(List<String> requestedKeys) {
    this.requestedKeys = RowSelection.ofKeys(requestedKeys).keys();
  }

  /** Returns the row of {@code key}, or a negative number. */
  static int findRow(WindowResult window, String key) {
    return Collections.binarySearch(window.keys().toList(), key, KeyOrder::compare);
  }

  WindowResult selectRows(WindowResult window) {
    if (requestedKeys.isEmpty()) {
      return window;
    }
    ResultKeys windowKeys = window.keys();
    if (!searchedKeys.refersTo(windowKeys)) {
      searchedKeys = new WeakReference<>(windowKeys);
      selectedRows =
          requestedKeys.stream()
              .mapToInt(key -> findRow(window, key))
              .filter(row -> row >= 0)
              .toArray();
      selectedKeys =
          ResultKeys.of(Arrays.stream(selectedRows).mapToObj(windowKeys.toList()::get).toList());
    }
    return new WindowResult(
        window.window(),
        window.windowEnd(),
        window.asOfTime(),
        window.columnNames(),
        selectedKeys,
        Arrays.stream(window.columns())
            .map(column -> Arrays.stream(selectedRows).mapToDouble(row -> column[row]).toArray())
            .toArray(double[][]::new));
  }
}
