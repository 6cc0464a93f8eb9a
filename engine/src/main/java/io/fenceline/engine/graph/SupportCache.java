package io.fenceline.engine.graph;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The supports of one node's retained rows, which it finds by a scan when they are first needed.
 * See {@link NodeState#getSupport}. Not thread-safe.
 */
final class SupportCache {
  private static final long NO_BAR = Long.MIN_VALUE;

  private final Selection selection;
  private final @Nullable SlotSet[] supports;
  private final long[] bars;

  SupportCache(Selection selection, int rowCount) {
    this.selection = selection;
    supports = new SlotSet[rowCount];
    bars = new long[rowCount];
    clearSupports();
  }

  void clearSupports() {
    Arrays.fill(bars, NO_BAR);
  }

  SlotSet getSupport(int rowIndex, long bar, double[] row) {
    SlotSet support = supports[rowIndex];
    if (support == null) {
      support = new SlotSet(selection);
      supports[rowIndex] = support;
    }
    if (bars[rowIndex] != bar) {
      bars[rowIndex] = bar;
      support.setNonNullSlots(row);
    }
    return support;
  }

  /** A changed cell may have been null. */
  void addChangedSlots(int rowIndex, long bar, SlotSet changedSlots) {
    SlotSet support = supports[rowIndex];
    if (support != null && bars[rowIndex] == bar) {
      support.addSlots(changedSlots);
    }
  }
}
