package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.PresenceBits;
import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The members of one group of one bar: the slots whose arguments are all non-null, in key order.
 * The graph's nodes share one instance. Not thread-safe.
 */
final class Members {
  private final KeySlots keys;
  private final PresenceBits presence = new PresenceBits();
  private final Selection scratch;
  private double[][] rows = {};
  private int[] slots = {};
  private int count;
  private boolean hasPresence;

  Members(KeySlots keys, Selection scratch) {
    this.keys = keys;
    this.scratch = scratch;
  }

  /** Starts a bar, whose arguments have {@code argumentRows}. At least one is key-bound. */
  void setRows(double[][] argumentRows) {
    rows = argumentRows;
    hasPresence = false;
    if (slots.length != keys.getWidth()) {
      slots = new int[keys.getWidth()];
    }
  }

  /** Lists the members among {@code candidates}, and returns their values until the next call. */
  double[][] gatherValues(IntArrayList candidates) {
    double[][] values = allocateValues();
    if (rows.length == 1) {
      count =
          Rows.gatherPresentValues(
              rows[0], candidates.elements(), candidates.size(), slots, values[0]);
      return values;
    }
    count = findPresence().filterIndexes(candidates.elements(), candidates.size(), slots);
    for (int argument = 0; argument < rows.length; argument++) {
      Rows.gatherValues(rows[argument], slots, values[argument], count);
    }
    return values;
  }

  /** A faster {@link #gatherValues} of all keys, which leaves {@link #getSlots} undefined. */
  double[][] gatherAllValues() {
    return keys.isInSlotOrder()
        ? compressValues()
        : gatherValues(IntArrayList.wrap(keys.getSortedSlots()));
  }

  /** Like {@link #gatherAllValues}, but in the order of the slots. */
  double[][] compressValues() {
    double[][] values = allocateValues();
    for (int argument = 0; argument < rows.length; argument++) {
      count = findPresence().compressRow(rows[argument], values[argument]);
    }
    return values;
  }

  /**
   * Writes a value for each member of {@link #compressValues} to its slot, and null to the others.
   */
  void expandValues(double[] values, double[] row) {
    presence.expandRow(values, row);
  }

  private PresenceBits findPresence() {
    if (!hasPresence) {
      presence.findValues(rows);
      hasPresence = true;
    }
    return presence;
  }

  private double[][] allocateValues() {
    scratch.selectAll();
    return scratch.allocateRows(rows.length);
  }

  int getCount() {
    return count;
  }

  /** The first {@link #getCount} elements are the members. */
  int[] getSlots() {
    return slots;
  }
}
