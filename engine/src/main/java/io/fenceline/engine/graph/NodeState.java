package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.operator.Scope;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * One plan node's values: a row for each bar that is still needed, with an element for each slot,
 * or with one element if the node is global.
 *
 * <p>Invariant: after {@link #startStep} and {@link #appendBarIfNew} through that step, the rows
 * equal what an evaluation from scratch at that step gives, and the changes include each retained
 * cell whose value it altered. A node with {@link NodeSpec#barNumbers} keeps that promise only for
 * the time of day of the step. Not thread-safe.
 */
abstract class NodeState {
  final GraphContext context;
  final Selection selection;
  final NodeState[] arguments;
  final ChangedCells changes;
  final int retention;

  private final int history;
  private final long calendarFirstBar;
  private final @Nullable BitSet barNumbers;
  private final double[][] rows;

  /** The elements of {@link #rows} that are not null. */
  private int rowCount;

  /** The rows that bars which are not needed have left in the ring. */
  private final Deque<double[]> spareRows = new ArrayDeque<>();

  private long firstNewBar;
  private long lastBar = Long.MIN_VALUE;

  /**
   * The newest bar that maps to element 0 of the ring of rows, which saves a division for each
   * access.
   */
  private long barOfFirstRow;

  NodeState(NodeSpec spec) {
    context = spec.context();
    selection = spec.isGlobal() ? context.globalSelection : context.keySelection;
    arguments = spec.arguments().toArray(NodeState[]::new);
    history = spec.history();
    barNumbers = spec.barNumbers();
    retention = spec.retention();
    calendarFirstBar = context.schedule.getFirstBar();
    changes = new ChangedCells(selection, retention);
    rows = new double[retention + 1][];
  }

  /** Revises to {@code step} the bars that windows from {@code windowBar} on need. */
  final void startStep(long step, long windowBar) {
    long firstBar = Math.max(calendarFirstBar, Math.max(windowBar - history, step - retention));
    barOfFirstRow = step - Math.floorMod(step, rows.length);
    firstNewBar = Math.max(firstBar, lastBar + 1);
    changes.startStep(step);
    // An argument can change at a step at which this node has no bar to compute.
    invalidateCaches();
    if (firstBar > step) {
      return;
    }
    if (firstBar <= lastBar) {
      reviseBars(firstBar, lastBar, step);
      reviseDeferredBars(firstBar, step);
    }
    loadBars(firstNewBar, step);
    lastBar = step;
  }

  final long getFirstNewBar() {
    return firstNewBar;
  }

  final void appendBarIfNew(long bar) {
    if (bar < firstNewBar) {
      return;
    }
    if (isNeeded(bar)) {
      appendBar(bar);
    } else {
      releaseRow(bar);
    }
  }

  private void releaseRow(long bar) {
    if (rows[getRowIndex(bar)] != null) {
      spareRows.push(rows[getRowIndex(bar)]);
      rowCount--;
      Arrays.fill(rows, getRowIndex(bar), getRowIndex(bar) + 1, null);
    }
  }

  /** Tells whether any reader can read {@code bar}. The rows of other bars are undefined. */
  final boolean isNeeded(long bar) {
    return barNumbers == null || barNumbers.get(context.sessions.getBarOfSession(bar));
  }

  /** Discards or updates what the node derived from cells of its arguments that have changed. */
  void invalidateCaches() {}

  /** Brings the retained bars [firstBar, previousStep] to their values at {@code step}. */
  abstract void reviseBars(long firstBar, long previousStep, long step);

  /**
   * Brings up to date the bars that {@link #reviseBars} left stale, and that the window at {@code
   * step} reads.
   */
  void reviseDeferredBars(long firstBar, long step) {}

  /** Fills the new bars [firstBar, step] at once, in a node that reads only aggregates. */
  void loadBars(long firstBar, long step) {}

  /** Computes the next new bar for all slots, after its arguments have. */
  void appendBar(long bar) {}

  /** Extends the rows to the selection's width, with copies of their last, spare slot. */
  void widenRows() {
    spareRows.clear();
    widenRows(rows, selection.getWidth());
  }

  static void widenRows(double[][] rows, int width) {
    for (int index = 0; index < rows.length; index++) {
      double[] row = rows[index];
      if (row != null && row.length < width) {
        rows[index] = Arrays.copyOf(row, width);
        Arrays.fill(rows[index], row.length, width, row[row.length - 1]);
      }
    }
  }

  /** Returns the row of a retained bar. Before the calendar's first bar it is all null. */
  double[] getRow(long bar) {
    if (bar < calendarFirstBar) {
      return selection.getNullRow();
    }
    int index = getRowIndex(bar);
    if (rows[index] == null) {
      rows[index] = spareRows.isEmpty() ? selection.acquireRow() : spareRows.pop();
      rowCount++;
    }
    return rows[index];
  }

  private int getRowIndex(long bar) {
    return getRowIndex(rows, bar - barOfFirstRow);
  }

  /** {@code distance} is that of a retained bar from the newest one that has element 0. */
  static int getRowIndex(double[][] ring, long distance) {
    return (int) distance + (ring.length & ((int) distance >> 31));
  }

  /** Reads the cells that are {@code shift} bars after the listed ones. */
  void gatherCells(CellList cells, int shift, double[] values) {
    if (rowCount == rows.length
        && changes.getStep() - retention >= calendarFirstBar
        && selection == context.keySelection) {
      cells.gatherValues(rows, barOfFirstRow - shift, values);
    } else {
      cells.gatherValues(this, shift, values);
    }
  }

  /**
   * Returns the values of a retained bar in the slots of {@code readerSelection}, for reading only.
   */
  double[] readValues(long bar, Selection readerSelection) {
    return readerSelection.gatherRow(getRow(bar));
  }

  /** Returns the values of {@code cells} in a scratch row of the key selection. */
  double[] readCells(CellList cells) {
    double[] values = context.keySelection.allocateRow();
    gatherCells(cells, 0, values);
    return values;
  }

  /** Replaces one cell of a retained bar, and returns whether it has changed. */
  final boolean reviseCell(long bar, int slot, double value) {
    double[] row = getRow(bar);
    if (Double.doubleToLongBits(row[slot]) == Double.doubleToLongBits(value)) {
      return false;
    }
    row[slot] = value;
    changes.openCells().addCell(bar, slot);
    return true;
  }

  final long findBarOfAge(long bar, int age, Scope scope) {
    return context.sessions.findBarOfAge(bar, age, scope);
  }

  /** Replaces the selected cells of a retained bar, and records those that change. */
  final void reviseRow(long bar, double[] values) {
    double[] row = getRow(bar);
    SlotSet changed = changes.openBar(bar);
    if (selection.isDense()) {
      findDifferences(row, values, changed);
    } else {
      // A separate loop overlaps the cache misses.
      double[] oldValues = selection.gatherRow(row);
      for (int index = 0; index < selection.getCount(); index++) {
        if (Double.doubleToLongBits(oldValues[index]) != Double.doubleToLongBits(values[index])) {
          changed.addSlot(selection.getSlot(index));
        }
      }
    }
    selection.scatterRow(values, row);
  }

  /** Adds all slots as soon as the differences are too frequent for a sparse set. */
  private static void findDifferences(double[] row, double[] values, SlotSet changed) {
    for (int slot = Rows.findDifference(row, values, 0);
        slot < row.length && !changed.isFull();
        slot = Rows.findDifference(row, values, slot + 1)) {
      changed.addSlot(slot);
      if (changed.getCount() > 32 + slot / 8) {
        changed.addAllSlots();
      }
    }
  }
}
