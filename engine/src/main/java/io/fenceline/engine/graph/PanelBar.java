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

  boolean areAllStale() {
    return areAllStale;
  }

  /**
   * Returns the slots that have changed, unless all have. The caller revises them, and clears the
   * list.
   */
  IntArrayList getStaleSlots() {
    return staleSlots;
  }

  /**
   * Gives {@code slot} the arguments' {@code values}, or else makes all slots stale. It overwrites
   * {@code oldValues}.
   */
  void reviseSlot(int slot, double[] values, double[] oldValues) {
    for (int argument = 0; argument < values.length; argument++) {
      double[] summed = summedRows[argument];
      oldValues[argument] = summed == null ? values[argument] : summed[slot];
      if (summed != null) {
        summed[slot] = values[argument];
      }
    }
    areAllStale =
        areAllStale || !moments.reviseSlot(slot, oldValues, values, context.keys::compareSlots);
  }

  void summarizeRows(double[][] rows, BarSummarizer summarizer) {
    moments.summarizeRows(rows, context.keys.getSortedSlots(), summarizer);
    for (int argument = 0; argument < rows.length; argument++) {
      double[] summed = summedRows[argument];
      if (summed != null) {
        System.arraycopy(rows[argument], 0, summed, 0, summed.length);
      }
    }
    areAllStale = false;
    staleSlots.clear();
  }

  void copyComponents(double[] components) {
    moments.copyComponents(components);
  }
}
