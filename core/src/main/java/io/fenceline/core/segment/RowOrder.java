package io.fenceline.core.segment;

import static io.fenceline.core.segment.PackedLongsEncoder.getBitLength;

import io.fenceline.core.record.KeyOrder;
import io.fenceline.core.record.RecordBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A batch's rows in the order (key, event time, record id, known time, ordinal).
 *
 * <p>Each row becomes one word of (key rank, leading bits of the event time, row index). A radix
 * sort orders the words, and a comparison sort then orders the few rows with equal prefixes.
 *
 * @param keys the keys that have rows, ascending
 * @param keyStarts each key's first position in {@code rows}, and then the row count
 * @param rows the batch's row indexes in sorted order
 */
record RowOrder(String[] keys, int[] keyStarts, int[] rows) {
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  static RowOrder of(RecordBatch batch) {
    String[] dictionary = batch.keys();
    int[] rowCounts = new int[dictionary.length];
    var usedCodes = new IntArrayList();
    for (int row = 0; row < batch.rowCount(); row++) {
      if (rowCounts[batch.keyCodes()[row]]++ == 0) {
        usedCodes.add(batch.keyCodes()[row]);
      }
    }
    usedCodes.sort((left, right) -> KeyOrder.compare(dictionary[left], dictionary[right]));
    List<String> keys = new ArrayList<>();
    var keyStarts = new IntArrayList();
    int[] ranks = new int[dictionary.length];
    int position = 0;
    for (int code : usedCodes.toIntArray()) {
      if (keys.isEmpty() || !keys.getLast().equals(dictionary[code])) {
        keys.add(dictionary[code]);
        keyStarts.add(position);
      }
      ranks[code] = keys.size() - 1;
      position += rowCounts[code];
    }
    keyStarts.add(position);
    return new RowOrder(
        keys.toArray(String[]::new), keyStarts.toIntArray(), sortRows(batch, ranks, keys.size()));
  }

  private static int[] sortRows(RecordBatch batch, int[] ranks, int keyCount) {
    int rowCount = batch.rowCount();
    long[] eventTimes = batch.eventTimes();
    var range = SegmentWriter.findRange(eventTimes, rowCount);
    int rowBits = getBitLength(rowCount - 1);
    int keyBits = getBitLength(keyCount - 1);
    int timeBits = Math.clamp(rowBits, 1, Long.SIZE - rowBits - keyBits);
    int timeShift = Math.max(0, getBitLength(range.max() - range.min()) - timeBits);
    long[] words = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      long rank = ranks[batch.keyCodes()[row]];
      long prefix = (rank << timeBits) | ((eventTimes[row] - range.min()) >>> timeShift);
      words[row] = (prefix << rowBits) | row;
    }
    words = radixSort(words, rowBits, rowBits + timeBits + keyBits);
    return resolveTies(batch, words, rowBits);
  }

  /** Sorts stably by the bits [lowBit, highBit). Returns {@code words} or a new array. */
  private static long[] radixSort(long[] words, int lowBit, int highBit) {
    long[] source = words;
    long[] target = new long[words.length];
    int[] positions = new int[DIGIT_MASK + 2];
    for (int shift = lowBit; shift < highBit; shift += DIGIT_BITS) {
      Arrays.fill(positions, 0);
      for (long word : source) {
        positions[((int) (word >>> shift) & DIGIT_MASK) + 1]++;
      }
      for (int digit = 1; digit < positions.length; digit++) {
        positions[digit] += positions[digit - 1];
      }
      for (long word : source) {
        target[positions[(int) (word >>> shift) & DIGIT_MASK]++] = word;
      }
      long[] sorted = target;
      target = source;
      source = sorted;
    }
    return source;
  }

  private static int[] resolveTies(RecordBatch batch, long[] words, int rowBits) {
    int[] rows = new int[words.length];
    for (int position = 0; position < rows.length; position++) {
      rows[position] = (int) words[position] & ((1 << rowBits) - 1);
    }
    int[] mergeBuffer = rows.clone();
    IntComparator comparator = (left, right) -> compareWithinKey(batch, left, right);
    int start = 0;
    for (int end = 1; end <= rows.length; end++) {
      if (end == rows.length || (words[end] ^ words[start]) >>> rowBits != 0) {
        if (end - start > 1) {
          IntArrays.mergeSort(rows, start, end, comparator, mergeBuffer);
        }
        start = end;
      }
    }
    return rows;
  }

  private static int compareWithinKey(RecordBatch batch, int left, int right) {
    int order = Long.compare(batch.eventTimes()[left], batch.eventTimes()[right]);
    if (order == 0) {
      order = Long.compare(batch.recordIds()[left], batch.recordIds()[right]);
    }
    if (order == 0) {
      order = Long.compare(batch.knownTimes()[left], batch.knownTimes()[right]);
    }
    return order != 0 ? order : Long.compare(batch.ordinals()[left], batch.ordinals()[right]);
  }
}
