package io.fenceline.engine.graph;

import java.util.Arrays;

/**
 * Cells of several bars, in any order and possibly repeated. Most revised bars have only one or two
 * revised cells, so its loops run over cells and have no branch that depends on the data. Their
 * cache misses then overlap. Not thread-safe.
 */
final class CellList {
  private long[] bars = {};
  private int[] slots = {};
  private int count;

  void clear() {
    count = 0;
  }

  int getCount() {
    return count;
  }

  long getBar(int index) {
    return bars[index];
  }

  int getSlot(int index) {
    return slots[index];
  }

  private void reserveCells(int addedCount) {
    if (count + addedCount > slots.length) {
      slots = Arrays.copyOf(slots, 2 * count + addedCount);
      bars = Arrays.copyOf(bars, slots.length);
    }
  }

  void addCell(long bar, int slot) {
    reserveCells(1);
    bars[count] = bar;
    slots[count++] = slot;
  }

  /** Adds a set that is not full. */
  void addCells(long bar, SlotSet added) {
    reserveCells(added.getCount());
    added.copySlots(slots, count);
    Arrays.fill(bars, count, count + added.getCount(), bar);
    count += added.getCount();
  }

  /** Adds the cells [start, end) of {@code other}. */
  void addRange(CellList other, int start, int end) {
    reserveCells(end - start);
    System.arraycopy(other.bars, start, bars, count, end - start);
    System.arraycopy(other.slots, start, slots, count, end - start);
    count += end - start;
  }

  /** Adds the cells of {@code other} that lie in [minBar, maxBar] once moved by {@code shift}. */
  void addShiftedCells(CellList other, int shift, long minBar, long maxBar) {
    reserveCells(other.count);
    int end = count;
    for (int index = 0; index < other.count; index++) {
      long bar = other.bars[index] + shift;
      bars[end] = bar;
      slots[end] = other.slots[index];
      end += (int) (~((bar - minBar) | (maxBar - bar)) >>> (Long.SIZE - 1));
    }
    count = end;
  }

  /** Keeps the cells whose bar's element of {@code counts} is at most {@code maxCount}. */
  void removeDenseBars(long step, int[] counts, int maxCount) {
    int end = 0;
    for (int index = 0; index < count; index++) {
      bars[end] = bars[index];
      slots[end] = slots[index];
      end += ~(maxCount - counts[(int) (step - bars[index])]) >>> (Integer.SIZE - 1);
    }
    count = end;
  }

  /**
   * Moves each cell to the first bar of its block of 2^level bars, and drops those that repeat the
   * previous cell of their slot. {@code positionsBySlot} is scratch memory of any content.
   */
  void alignCells(int level, int[] positionsBySlot) {
    int end = 0;
    for (int index = 0; index < count; index++) {
      long bar = bars[index] >> level << level;
      int slot = slots[index];
      bars[end] = bar;
      slots[end] = slot;
      int previous = Math.min(positionsBySlot[slot], end);
      long difference = (bars[previous] ^ bar) | (slots[previous] ^ slot);
      // The mask is 0 if the earlier position has the same cell.
      int mask = (int) ((difference | -difference) >> (Long.SIZE - 1)) | (~(previous - end) >> 31);
      positionsBySlot[slot] = previous + ((end - previous) & mask);
      end -= mask;
    }
    count = end;
  }

  /** Reads the cells of {@code node} that are {@code shift} bars after the listed ones. */
  void gatherValues(NodeState node, int shift, double[] values) {
    // The only slot of a global node is 0.
    int slotMask = node.selection.getWidth() == 1 ? 0 : -1;
    for (int index = 0; index < count; index++) {
      values[index] = node.getRow(bars[index] + shift)[slots[index] & slotMask];
    }
  }

  /**
   * Reads a ring that has all its rows, and whose element 0 is {@code firstBar}. The shorter a loop
   * is, the more of its cache misses overlap.
   */
  void gatherValues(double[][] ring, long firstBar, double[] values) {
    for (int index = 0; index < count; index++) {
      values[index] = ring[NodeState.getRowIndex(ring, bars[index] - firstBar)][slots[index]];
    }
  }

  /** Writes {@code values} to {@code node} in order, and records the cells that this changes. */
  void reviseCells(NodeState node, double[] values) {
    CellList changed = node.changes.openCells();
    changed.reserveCells(count);
    int end = changed.count;
    for (int index = 0; index < count; index++) {
      double[] row = node.getRow(bars[index]);
      int slot = slots[index];
      long difference =
          Double.doubleToRawLongBits(row[slot]) ^ Double.doubleToRawLongBits(values[index]);
      row[slot] = values[index];
      changed.bars[end] = bars[index];
      changed.slots[end] = slot;
      end += (int) ((difference | -difference) >>> (Long.SIZE - 1));
    }
    changed.count = end;
  }
}
