package io.fenceline.engine.graph;

/** The keys of a group whose arguments are all non-null, and those arguments. Not thread-safe. */
final class Members {
  final double[][] values;
  final int[] slots;
  private final double[][] rows;

  Members(double[][] rows, Selection selection) {
    this.rows = rows;
    values = selection.allocateRows(rows.length);
    slots = new int[selection.getCount()];
  }

  /** Collects the members among {@code groupSlots}, in that order, and returns their number. */
  int collectMembers(int[] groupSlots) {
    int count = groupSlots.length;
    int[] candidates = groupSlots;
    for (double[] row : rows) {
      int candidateCount = count;
      count = 0;
      for (int index = 0; index < candidateCount; index++) {
        int slot = candidates[index];
        slots[count] = slot;
        count += Double.isNaN(row[slot]) ? 0 : 1;
      }
      candidates = slots;
    }
    for (int argument = 0; argument < rows.length; argument++) {
      for (int index = 0; index < count; index++) {
        values[argument][index] = rows[argument][slots[index]];
      }
    }
    return count;
  }
}
