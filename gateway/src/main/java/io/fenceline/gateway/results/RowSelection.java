package io.fenceline.gateway.results;

import io.fenceline.core.record.KeyOrder;
import java.util.List;

/**
 * What a reader needs of each window, so that the rest need not be fetched.
 *
 * @param keys distinct and ascending, or empty for all keys
 */
record RowSelection(boolean needsRows, List<String> keys) {
  static final RowSelection ALL_ROWS = ofKeys(List.of());
  static final RowSelection HASHES_ONLY = new RowSelection(false, List.of());

  static RowSelection ofKeys(List<String> keys) {
    return new RowSelection(true, keys.stream().distinct().sorted(KeyOrder::compare).toList());
  }
}
