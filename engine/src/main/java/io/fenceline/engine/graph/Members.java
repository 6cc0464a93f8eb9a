package io.fenceline.engine.graph;

import java.util.Arrays;

/** The keys of a group whose arguments are all non-null, and those arguments. Not thread-safe. */
final class Members {
  private final Selection selection;
  private double[][] buffers = {};
  private int[] slots = {};
  private int argumentCount;

  Members(Selection selection) {
    this.selection = selection;
  }

  /** Collects the members among {@code groupSlots}, in that order, and returns their number. */
  int collectMembers(double[][] rows, int[] groupSlots) {
    argumentCount = rows.length;
    if (slots.length < selection.getWidth() || buffers.length <= argumentCount) {
      slots = new int[selection.getWidth()];
      buffers = new double[Math.max(buffers.length, argumentCount + 1)][slots.length];
    }
    int count = removeNulls(rows[0], groupSlots, groupSlots.length, buffers[0]);
    int outdatedCount = 0;
    for (int argument = 1; argument < argumentCount; argument++) {
      int candidateCount = count;
      count = removeNulls(rows[argument], slots, candidateCount, buffers[argument]);
      outdatedCount = count < candidateCount ? argument : outdatedCount;
    }
    for (int argument = 0; argument < outdatedCount; argument++) {
      removeNulls(rows[argument], slots, count, buffers[argument]);
    }
    return count;
  }

  private int removeNulls(double[] row, int[] candidates, int candidateCount, double[] values) {
    int count = 0;
    for (int index = 0; index < candidateCount; index++) {
      int slot = candidates[index];
      double value = row[slot];
      slots[count] = slot;
      values[count] = value;
      count += value > Double.NEGATIVE_INFINITY ? 1 : 0;
    }
    return count;
  }

  int[] getSlots() {
    return slots;
  }

  /** Returns the members' values of each argument. */
  double[][] getValues() {
    return Arrays.copyOf(buffers, argumentCount);
  }

  /** Returns a row with room for a value for each member. */
  double[] getScratchRow() {
    return buffers[argumentCount];
  }
}
