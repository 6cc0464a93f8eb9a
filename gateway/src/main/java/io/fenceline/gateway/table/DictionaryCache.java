package io.fenceline.gateway.table;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Encodes a column's dictionary once for the consecutive batches that share it. Not thread-safe.
 */
final class DictionaryCache<T> {
  private record Entry<T>(String[] dictionary, List<T> encoded) {}

  private final Map<Integer, Entry<T>> entryByColumn = new HashMap<>();

  @SuppressWarnings(
      "ReferenceEquality") // Comparing the strings would cost as much as encoding them.
  List<T> encodeDictionary(int columnIndex, String[] dictionary, Function<String, T> encoder) {
    Entry<T> entry = entryByColumn.get(columnIndex);
    if (entry == null || entry.dictionary() != dictionary) {
      entry = new Entry<>(dictionary, Arrays.stream(dictionary).map(encoder).toList());
      entryByColumn.put(columnIndex, entry);
    }
    return entry.encoded();
  }
}
