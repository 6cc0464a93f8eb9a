package io.fenceline.engine;

import io.fenceline.core.result.KeyTable;
import io.fenceline.core.result.ResultKeys;
import io.fenceline.core.result.WindowResult;
import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The slots and keys of the current window's rows. Not thread-safe. */
final class ResultRows {
  private final BarSource source;

  /** A key's code is its slot. */
  private final KeyTable.Builder keyTable = new KeyTable.Builder();

  private int[] nextSlots = {};
  private ResultKeys keys;

  /** A summary flow keeps its initial row, which has an empty key. */
  ResultRows(BarSource source, boolean isSummary) {
    this.source = source;
    keys = ResultKeys.of(isSummary ? List.of("") : List.of());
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
    if (!Arrays.equals(nextSlots, 0, count, keys.getCodes(), 0, keys.getCount())) {
      while (keyTable.getKeyCount() < source.getKeyCount()) {
        keyTable.addKey(source.getKey(keyTable.getKeyCount()));
      }
      keys = new ResultKeys(keyTable.build(), Arrays.copyOf(nextSlots, count));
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

  ResultKeys getKeys() {
    return keys;
  }

  /**
   * Returns the rows' values as {@link WindowResult#canonicalizeValue} would, without its branch.
   */
  double[] gatherColumn(double[] row) {
    double[] column = new double[keys.getCount()];
    if (row.length == 1) {
      Rows.fillValues(column, row[0]);
    } else {
      Rows.gatherValues(row, keys.getCodes(), column, column.length);
    }
    Rows.canonicalizeValues(column);
    return column;
  }

  /** The row of a global node has one element. */
  private static double getValue(double[] row, int slot) {
    return row.length == 1 ? row[0] : row[slot];
  }
}
