package io.fenceline.core.segment;

import io.fenceline.core.record.KeyOrder;
import io.fenceline.core.record.RecordBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A batch's rows in the order (key, event time, record id, known time, ordinal).
 *
 * <p>A counting sort groups the rows by key. Each key's rows, which usually fit in the CPU's cache,
 * are then sorted by event time, and a comparison sort orders those with equal times.
 *
 * @param keys the keys that have rows, ascending
 * @param keyStarts each key's first position in {@code rows}, and then the row count
 * @param rows the batch's row indexes in sorted order
 * @param eventTimes the event times of {@code rows}
 */
record RowOrder(String[] keys, int[] keyStarts, int[] rows, long[] eventTimes) {

  static RowOrder of(RecordBatch batch) {
    String[] dictionary = batch.keys();
    int[] rowCounts = countRowsByCode(batch.keyCodes(), batch.rowCount(), dictionary.length);
    List<String> keys = new ArrayList<>();
    var keyStarts = new IntArrayList();
    int[] ranks = new int[dictionary.length];
    int position = 0;
    for (int code : sortUsedCodes(dictionary, rowCounts)) {
      if (keys.isEmpty() || !keys.getLast().equals(dictionary[code])) {
        keys.add(dictionary[code]);
        keyStarts.add(position);
      }
      ranks[code] = keys.size() - 1;
      position += rowCounts[code];
    }
    keyStarts.add(position);
    var order =
        new RowOrder(
            keys.toArray(String[]::new),
            keyStarts.toIntArray(),
            new int[position],
            new long[position]);
    order.groupByKey(batch.keyCodes(), ranks, batch.eventTimes());
    order.sortWithinKeys(batch);
    return order;
  }

  private static int[] countRowsByCode(int[] keyCodes, int rowCount, int codeCount) {
    int[] rowCounts = new int[codeCount];
    for (int row = 0; row < rowCount; row++) {
      rowCounts[keyCodes[row]]++;
    }
    return rowCounts;
  }

  private static int[] sortUsedCodes(String[] dictionary, int[] rowCounts) {
    int[] codes =
        IntStream.range(0, rowCounts.length).filter(code -> rowCounts[code] > 0).toArray();
    long[] prefixes = new long[codes.length];
    Arrays.setAll(prefixes, index -> KeyOrder.computePrefix(dictionary[codes[index]]));
    new RowSorter(prefixes, codes)
        .sortSlice(
            0,
            codes.length,
            (left, right) -> KeyOrder.compare(dictionary[left], dictionary[right]));
    return codes;
  }

  private void groupByKey(int[] keyCodes, int[] ranks, long[] unsortedTimes) {
    int[] nextPositions = keyStarts.clone();
    for (int row = 0; row < rows.length; row++) {
      int position = nextPositions[ranks[keyCodes[row]]]++;
      rows[position] = row;
      eventTimes[position] = unsortedTimes[row];
    }
  }

  private void sortWithinKeys(RecordBatch batch) {
    var sorter = new RowSorter(eventTimes, rows);
    IntComparator comparator = (left, right) -> compareVersions(batch, left, right);
    for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
      sorter.sortSlice(keyStarts[keyIndex], keyStarts[keyIndex + 1], comparator);
    }
  }

  private static int compareVersions(RecordBatch batch, int left, int right) {
    int order = Long.compare(batch.recordIds()[left], batch.recordIds()[right]);
    if (order == 0) {
      order = Long.compare(batch.knownTimes()[left], batch.knownTimes()[right]);
    }
    if (order == 0) {
      order = Long.compare(batch.ordinals()[left], batch.ordinals()[right]);
    }
    return order != 0 ? order : Integer.compare(left, right);
  }
}
