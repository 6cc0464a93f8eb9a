package io.fenceline.core.segment;

import io.fenceline.core.record.RecordBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * A batch's rows in the order (key, event time, record id, known time, ordinal).
 *
 * <p>A counting sort groups the rows by key. Each key's rows, which usually fit in the CPU's cache,
 * are then sorted by event time, and a comparison sort orders those with equal times.
 *
 * @param keys the keys that have rows, ascending
 * @param keyStarts each key's first position in {@code rows}, and then the row count
 * @param rows the batch's row indexes in sorted order
 * @param superseded the positions whose next row is a later version of the same record
 */
record RowOrder(String[] keys, int[] keyStarts, int[] rows, BitSet superseded) {

  static RowOrder of(RecordBatch batch) {
    String[] dictionary = batch.keys();
    int[] rowCounts =
        CountingSort.countCodes(batch.keyCodes(), batch.rowCount(), dictionary.length);
    List<String> keys = new ArrayList<>();
    var keyStarts = new IntArrayList();
    int[] ranks = new int[dictionary.length];
    int position = 0;
    for (int code : CountingSort.sortUsedCodes(dictionary, rowCounts)) {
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
            keys.toArray(String[]::new), keyStarts.toIntArray(), new int[position], new BitSet());
    order.groupByKey(batch.keyCodes(), ranks);
    order.sortWithinKeys(batch);
    return order;
  }

  private void groupByKey(int[] keyCodes, int[] ranks) {
    int[] nextPositions = keyStarts.clone();
    for (int row = 0; row < rows.length; row++) {
      rows[nextPositions[ranks[keyCodes[row]]]++] = row;
    }
  }

  private void sortWithinKeys(RecordBatch batch) {
    var sorter = new RowSorter(batch.eventTimes(), rows);
    RowSorter.TieHandler tieHandler = (from, to) -> sortVersions(batch, from, to);
    for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
      sorter.sortSlice(keyStarts[keyIndex], keyStarts[keyIndex + 1], tieHandler);
    }
  }

  /** Sorts rows of one key and event time, and marks the superseded ones. */
  private void sortVersions(RecordBatch batch, int fromPosition, int toPosition) {
    IntArrays.quickSort(
        rows, fromPosition, toPosition, (left, right) -> compareVersions(batch, left, right));
    for (int position = fromPosition; position < toPosition - 1; position++) {
      if (batch.recordIds()[rows[position]] == batch.recordIds()[rows[position + 1]]) {
        superseded.set(position);
      }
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
