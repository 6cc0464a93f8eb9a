package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.ArithmeticKernels;
import io.fenceline.flow.kernel.Nulls;
import java.util.Arrays;

/** The keys of a group whose arguments are all non-null, and those arguments. Not thread-safe. */
final class Members {
  private final Selection selection;
  private double[][] buffers = {};
  private int[] slots = {};
  private double[][] rows = {};
  private double[] tested = {};

  Members(Selection selection) {
    this.selection = selection;
  }

  void setArguments(double[][] rows) {
    int argumentCount = rows.length;
    if (slots.length < selection.getWidth() || buffers.length < argumentCount + 2) {
      slots = new int[selection.getWidth()];
      buffers = new double[Math.max(buffers.length, argumentCount + 2)][slots.length];
    }
    tested = rows[0];
    for (int argument = 1; argument < argumentCount; argument++) {
      // The least of the arguments is null if any of them is.
      ArithmeticKernels.selectLeast(
          new double[][] {tested, rows[argument]}, buffers[argumentCount + 1], slots.length);
      tested = buffers[argumentCount + 1];
    }
    this.rows = rows;
  }

  /** Collects the members among {@code groupSlots}, in that order, and returns their number. */
  int collectMembers(int[] groupSlots) {
    int count = removeNulls(tested, groupSlots, slots);
    for (int argument = 0; argument < rows.length; argument++) {
      Selection.gatherValues(rows[argument], slots, buffers[argument], count);
    }
    return count;
  }

  private static int removeNulls(double[] row, int[] candidates, int[] result) {
    int count = 0;
    for (int slot : candidates) {
      result[count] = slot;
      count += Nulls.countValueAsInt(row[slot]);
    }
    return count;
  }

  int[] getSlots() {
    return slots;
  }

  /** Returns the members' values of each argument. */
  double[][] getValues() {
    return Arrays.copyOf(buffers, rows.length);
  }

  /** Returns a row with room for a value for each member. */
  double[] getScratchRow() {
    return buffers[rows.length];
  }
}
