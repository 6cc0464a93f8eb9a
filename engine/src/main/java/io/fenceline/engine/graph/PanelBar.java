package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.panel.BarMoments;
import io.fenceline.flow.kernel.panel.BarSummarizer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The integer sums of one bar of a panel, and the summed values that revisions may replace. Not
 * thread-safe.
 */
final class PanelBar {
  /** Revising one slot costs about as much as summing this many. */
  private static final int SLOTS_PER_REVISION = 24;

  private final GraphContext context;
  private final BarMoments moments;
  private final IntArrayList staleSlots = new IntArrayList();

  /**
   * By argument, a copy of its row as it was summed, or null if any change makes all slots stale.
   */
  private final double[] @Nullable [] summedRows;

  private boolean areAllStale = true;

  PanelBar(GraphContext context, int argumentCount, BitSet copiedArguments) {
    this.context = context;
    moments = new BarMoments(argumentCount);
    summedRows = new double[argumentCount][];
    for (int argument = 0; argument < argumentCount; argument++) {
      summedRows[argument] =
          copiedArguments.get(argument) ? context.keySelection.acquireRow() : null;
    }
  }

  void markAllStale() {
    areAllStale = true;
  }

  void markStale(int argument, SlotSet slots) {
    areAllStale |=
        summedRows[argument] == null
            || slots.isFull()
            || staleSlots.size() + slots.getCount()
                > 4 + context.keys.getWidth() / SLOTS_PER_REVISION;
    for (int index = 0; index < slots.getCount() && !areAllStale; index++) {
      staleSlots.add(slots.getSlot(index));
    }
  }

  /** Brings the sums to {@code rows}, and writes their {@code components}. */
  void refreshSums(double[][] rows, BarSummarizer summarizer, double[] components) {
    double[][] oldRows = new double[rows.length][];
    for (int argument = 0; argument < rows.length; argument++) {
      double[] summed = summedRows[argument];
      oldRows[argument] = summed == null ? rows[argument] : summed;
    }
    if (areAllStale || !reviseSlots(oldRows, rows)) {
      moments.summarizeRows(rows, context.keys.getSortedSlots(), summarizer);
      copySlots(rows, 0, rows[0].length);
    }
    areAllStale = false;
    staleSlots.clear();
    moments.copyComponents(components);
  }

  private boolean reviseSlots(double[][] oldRows, double[][] rows) {
    for (int index = 0; index < staleSlots.size(); index++) {
      int slot = staleSlots.getInt(index);
      if (!moments.reviseSlot(slot, oldRows, rows, context.keys::compareSlots)) {
        return false;
      }
      copySlots(rows, slot, 1);
    }
    return true;
  }

  private void copySlots(double[][] rows, int firstSlot, int slotCount) {
    for (int argument = 0; argument < rows.length; argument++) {
      double[] summed = summedRows[argument];
      if (summed != null) {
        System.arraycopy(rows[argument], firstSlot, summed, firstSlot, slotCount);
      }
    }
  }
}
