package io.fenceline.engine;

import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.kernel.NullReplacer;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The slots and keys of the current window's rows. Not thread-safe. */
final class ResultRows {
  private final BarSource source;
  private final NullReplacer nullReplacer = new NullReplacer();

  /** The encoded keys in slot order, so that the keys of consecutive slots are copied together. */
  private byte[] encodedKeys = {};

  private final IntArrayList keyOffsets = IntArrayList.of(0);
  private int[] slots;
  private int[] nextSlots = {};
  private ResultKeys keys;

  /** A summary flow keeps its initial row, which has an empty key. */
  ResultRows(BarSource source, boolean isSummary) {
    this.source = source;
    keys = ResultKeys.of(isSummary ? List.of("") : List.of());
    slots = new int[keys.getCount()];
  }

  /** Selects the slots that have a value in any of {@code keyBoundRows}, and pass the filter. */
  void selectRows(int[] sortedSlots, double[][] keyBoundRows, double @Nullable [] filter) {
    if (nextSlots.length < sortedSlots.length) {
      nextSlots = new int[sortedSlots.length];
    }
    int count = findSlotsWithValues(sortedSlots, keyBoundRows, nextSlots);
    if (filter != null) {
      count = applyFilter(filter, nextSlots, count);
    }
    if (!Arrays.equals(nextSlots, 0, count, slots, 0, keys.getCount())) {
      int[] reused = slots;
      slots = nextSlots;
      nextSlots = reused;
      keys = encodeKeys(count);
    }
  }

  private static int findSlotsWithValues(int[] sortedSlots, double[][] rows, int[] result) {
    int count = 0;
    for (int slot : sortedSlots) {
      result[count] = slot;
      count +=
          rows.length == 1 ? Nulls.countValueAsInt(getValue(rows[0], slot)) : countRow(rows, slot);
    }
    return count;
  }

  /** Returns 1 if any of {@code rows} has a value for {@code slot}, and otherwise 0. */
  private static int countRow(double[][] rows, int slot) {
    for (double[] row : rows) {
      if (!Double.isNaN(getValue(row, slot))) {
        return 1;
      }
    }
    return 0;
  }

  private static int applyFilter(double[] filter, int[] candidates, int candidateCount) {
    int count = 0;
    for (int index = 0; index < candidateCount; index++) {
      int slot = candidates[index];
      candidates[count] = slot;
      count += Math.abs(getValue(filter, slot)) > 0 ? 1 : 0;
    }
    return count;
  }

  private ResultKeys encodeKeys(int count) {
    appendNewKeys();
    var ranges = new IntArrayList();
    int byteCount = 0;
    for (int start = 0, end; start < count; start = end) {
      end = findRunEnd(slots, start, count);
      int offset = keyOffsets.getInt(slots[start]);
      ranges.add(offset);
      ranges.add(keyOffsets.getInt(slots[end - 1] + 1) - offset);
      byteCount += ranges.topInt();
    }
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    for (int index = 0; index < ranges.size(); index += 2) {
      bytes.put(encodedKeys, ranges.getInt(index), ranges.getInt(index + 1));
    }
    return new ResultKeys(bytes.array(), count);
  }

  private void appendNewKeys() {
    for (int slot = keyOffsets.size() - 1; slot < source.getKeyCount(); slot++) {
      byte[] key = ResultKeys.encodeKey(source.getKey(slot));
      int end = keyOffsets.topInt() + key.length;
      if (end > encodedKeys.length) {
        encodedKeys = Arrays.copyOf(encodedKeys, 2 * end);
      }
      System.arraycopy(key, 0, encodedKeys, keyOffsets.topInt(), key.length);
      keyOffsets.add(end);
    }
  }

  /** Returns the end of the consecutive slots from {@code start} on. */
  private static int findRunEnd(int[] slots, int start, int count) {
    int distance = slots[start] - start;
    for (int end = start + 1; end < count; end++) {
      if (slots[end] - end != distance) {
        return end;
      }
    }
    return count;
  }

  ResultKeys getKeys() {
    return keys;
  }

  /**
   * Returns the rows' values as {@link WindowResult#canonicalizeValue} would, without its branch.
   */
  double[] gatherColumn(double[] row) {
    double[] column = new double[keys.getCount()];
    if (row.length == 1) {
      Arrays.fill(column, row[0]);
    } else {
      Rows.gatherValues(row, slots, column, column.length);
    }
    nullReplacer.replaceNulls(column, Double.NaN, column, column.length);
    return column;
  }

  /** The row of a global node has one element. */
  private static double getValue(double[] row, int slot) {
    return row.length == 1 ? row[0] : row[slot];
  }
}
