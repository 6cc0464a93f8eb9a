package io.fenceline.engine.bars.fold;

import static io.fenceline.engine.bars.fold.BarRange.NEVER;

import io.fenceline.flow.kernel.aggregate.VersionedCells;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** Orders the changes of a table's irregular rows by cell and step. Not thread-safe. */
final class ChangeIndex {
  private static final int MAX_INSERTION_SORT_LENGTH = 32;

  final VersionedCells cells = new VersionedCells();

  /** The cell and the step of each revision. Revision r is the result {@code cellCount + r}. */
  int[] revisionCells = {};

  int[] revisionSteps = {};

  /** step * 2^32 + irregular index * 2 + (1 if the row appears). */
  private long[] changeKeys = {};

  void indexChanges(RecordTable table) {
    changeKeys = LongArrays.grow(changeKeys, 2 * table.irregularCount, 0);
    reserveChanges(table.irregularCount);
    cells.cellCount = table.cellCount;
    cells.cellStarts = table.cellStarts;
    int keyCount = collectChanges(table);
    sortChanges(table, keyCount);
    reserveChanges(cells.hiddenRowCount + keyCount);
    revisionCells = IntArrays.grow(revisionCells, keyCount, 0);
    revisionSteps = IntArrays.grow(revisionSteps, keyCount, 0);
    addRevisions(table, keyCount);
  }

  /** Each candidate is written, and kept by advancing the count, because a branch would miss. */
  private int collectChanges(RecordTable table) {
    int hiddenCount = 0;
    int keyCount = 0;
    for (int index = 0; index < table.irregularCount; index++) {
      int cell = table.irregularCells[index];
      if (cell < 0) {
        continue;
      }
      int fromStep = table.fromSteps[index];
      int untilStep = table.untilSteps[index];
      int everVisible = countIfLess(fromStep, untilStep);
      cells.changeRows[hiddenCount] = table.irregularRows[index];
      cells.changeCells[hiddenCount] = cell;
      cells.changeResults[hiddenCount] = cell;
      cells.changeSigns[hiddenCount] = -1;
      hiddenCount += countIfLess(0, fromStep) | (1 - everVisible);
      changeKeys[keyCount] = ((long) fromStep << 32) | (2L * index + 1);
      keyCount += everVisible & countIfLess(0, fromStep);
      changeKeys[keyCount] = ((long) untilStep << 32) | (2L * index);
      keyCount += everVisible & countIfLess(untilStep, NEVER);
    }
    cells.hiddenRowCount = hiddenCount;
    return keyCount;
  }

  /** Returns 1 if {@code left < right}, and otherwise 0. Neither may be negative. */
  private static int countIfLess(int left, int right) {
    return (left - right) >>> 31;
  }

  private void sortChanges(RecordTable table, int keyCount) {
    int end;
    for (int start = 0; start < keyCount; start = end) {
      int cell = getCell(table, start);
      end = start + 1;
      while (end < keyCount && getCell(table, end) == cell) {
        end++;
      }
      sortKeys(start, end);
    }
  }

  private void sortKeys(int from, int to) {
    if (to - from > MAX_INSERTION_SORT_LENGTH) {
      Arrays.sort(changeKeys, from, to);
      return;
    }
    for (int next = from + 1; next < to; next++) {
      long key = changeKeys[next];
      int index = next;
      for (; index > from && changeKeys[index - 1] > key; index--) {
        changeKeys[index] = changeKeys[index - 1];
      }
      changeKeys[index] = key;
    }
  }

  private int getCell(RecordTable table, int keyIndex) {
    return table.irregularCells[(int) changeKeys[keyIndex] >>> 1];
  }

  private void addRevisions(RecordTable table, int keyCount) {
    int revision = -1;
    int lastCell = 0;
    int lastStep = 0;
    for (int index = 0; index < keyCount; index++) {
      long key = changeKeys[index];
      int cell = getCell(table, index);
      int step = (int) (key >>> 32);
      revision += countIfLess(0, (cell ^ lastCell) | (step ^ lastStep));
      revisionCells[revision] = cell;
      revisionSteps[revision] = step;
      lastCell = cell;
      lastStep = step;
      int change = cells.hiddenRowCount + index;
      cells.changeRows[change] = table.irregularRows[(int) key >>> 1];
      cells.changeCells[change] = cell;
      cells.changeResults[change] = cells.cellCount + revision;
      cells.changeSigns[change] = 2 * ((int) key & 1) - 1;
    }
    cells.changeCount = cells.hiddenRowCount + keyCount;
    cells.resultCount = cells.cellCount + revision + 1;
  }

  private void reserveChanges(int changeCount) {
    if (cells.changeRows.length < changeCount) {
      cells.changeRows = IntArrays.grow(cells.changeRows, changeCount);
      cells.changeCells = Arrays.copyOf(cells.changeCells, cells.changeRows.length);
      cells.changeResults = Arrays.copyOf(cells.changeResults, cells.changeRows.length);
      cells.changeSigns = Arrays.copyOf(cells.changeSigns, cells.changeRows.length);
    }
  }
}
