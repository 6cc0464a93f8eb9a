package io.fenceline.engine.graph;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One plan node's values: a row for each bar that is still needed, with an element for each slot.
 *
 * <p>Invariant: after {@link #advanceTo}, the rows equal what an evaluation from scratch at that
 * step gives, and the changes name each retained cell whose value it altered. Not thread-safe.
 */
abstract class NodeState {
  final GraphContext context;
  final Selection selection;
  final List<NodeState> arguments;

  private final int history;
  private final double[][] rows;
  private final NavigableMap<Long, BitSet> changes = new TreeMap<>();
  private long lastBar = Long.MIN_VALUE;

  NodeState(NodeSpec spec) {
    context = spec.context();
    selection = context.selection;
    arguments = spec.arguments();
    history = spec.history();
    rows = new double[history + 1][];
  }

  /** Moves to {@code step}, keeping only the bars that windows from {@code windowBar} on need. */
  final void advanceTo(long step, long windowBar) {
    long firstBar = Math.max(context.schedule.getFirstBar(), windowBar - history);
    changes.clear();
    if (firstBar > step) {
      return;
    }
    invalidateCaches();
    if (firstBar <= lastBar) {
      reviseBars(firstBar, lastBar, step);
    }
    appendBars(Math.max(firstBar, lastBar + 1), step);
    lastBar = step;
  }

  /** Discards what the node derived from cells of its arguments that have changed. */
  void invalidateCaches() {}

  /** Brings the retained bars [firstBar, previousStep] to their values at {@code step}. */
  abstract void reviseBars(long firstBar, long previousStep, long step);

  /** Computes the new bars [firstBar, step] for all slots. */
  abstract void appendBars(long firstBar, long step);

  /** Extends the rows to the context's width, with copies of their last, spare slot. */
  void widenRows() {
    for (int index = 0; index < rows.length; index++) {
      double[] row = rows[index];
      if (row != null) {
        rows[index] = Arrays.copyOf(row, context.keys.getWidth());
        Arrays.fill(rows[index], row.length, rows[index].length, row[row.length - 1]);
      }
    }
  }

  /** Returns the row of a retained bar. Before the calendar's first bar it is all null. */
  final double[] getRow(long bar) {
    if (bar < context.schedule.getFirstBar()) {
      return context.getNullRow();
    }
    int index = Math.floorMod(bar, rows.length);
    if (rows[index] == null) {
      rows[index] = context.getNullRow().clone();
    }
    return rows[index];
  }

  /** Returns the slots that the last step changed, by bar. */
  final NavigableMap<Long, BitSet> getChanges() {
    return changes;
  }

  /** Replaces the selected cells of a retained bar, and records those that change. */
  final void reviseRow(long bar, double[] values) {
    double[] row = getRow(bar);
    BitSet changed = new BitSet(row.length);
    for (int index = 0; index < selection.getCount(); index++) {
      int slot = selection.getSlot(index);
      if (Double.compare(row[slot], values[index]) != 0) {
        row[slot] = values[index];
        changed.set(slot);
      }
    }
    if (!changed.isEmpty()) {
      changes.put(bar, changed);
    }
  }

  final void reviseCell(long bar, int slot, double value) {
    double[] row = getRow(bar);
    if (Double.compare(row[slot], value) != 0) {
      row[slot] = value;
      changes.computeIfAbsent(bar, _ -> new BitSet(row.length)).set(slot);
    }
  }
}
