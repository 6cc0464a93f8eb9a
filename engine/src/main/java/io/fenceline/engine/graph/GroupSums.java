package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.ExactSum;
import io.fenceline.flow.kernel.SumKernel;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The exact sums of the groups of a cross-section's retained bars. A revised cell replaces its
 * value in one of them, so each bar also has a copy of the summed values. Not thread-safe.
 */
final class GroupSums {
  /** Smaller groups are summed again as fast, and their sums would outweigh the rows. */
  private static final int MIN_MEAN_GROUP_SIZE = 32;

  /** The sums of one bar, by their groups in one generation of the partition. */
  private static final class Bar {
    private final double[] values;
    private long index = Long.MIN_VALUE;
    private int generation;
    private ExactSum[] sums = {};
    private boolean[] isSummed = {};

    private Bar(double[] values) {
      this.values = values;
    }
  }

  private final SumKernel kernel;
  private final GroupedState node;
  private final NodeState argument;
  private final NodeState groups;

  /** By bar modulo their number. */
  private final @Nullable Bar[] bars;

  /** The node's first argument must have a value for each key. */
  GroupSums(SumKernel kernel, GroupedState node) {
    this.kernel = kernel;
    this.node = node;
    argument = node.arguments[0];
    groups = node.arguments[node.arguments.length - 1];
    bars = new Bar[Math.min(node.retention, SumKernel.MAX_KEPT_AGE) + 1];
  }

  void discardSums() {
    Arrays.fill(bars, null);
  }

  /** Applies the last step's changes. A kept bar can be older than the ring is long. */
  void reviseSums() {
    if (node.isGrouped) {
      groups.changes.forEachBar(node.retention, (_, index) -> discardBar(index));
    }
    argument.changes.forEachBar(node.retention, this::reviseBar);
  }

  private void discardBar(long index) {
    Bar bar = findBar(index);
    if (bar != null) {
      bar.index = Long.MIN_VALUE;
    }
  }

  private @Nullable Bar findBar(long index) {
    Bar bar = bars[Math.floorMod(index, bars.length)];
    return bar != null && bar.index == index && bar.generation == node.partition.getGeneration()
        ? bar
        : null;
  }

  private void reviseBar(SlotSet slots, long index) {
    Bar bar = findBar(index);
    if (bar == null || slots.isFull()) {
      discardBar(index);
      return;
    }
    double[] row = argument.getRow(index);
    double[] groupRow = groups.getRow(index);
    for (int position = 0; position < slots.getCount(); position++) {
      int slot = slots.getSlot(position);
      int group =
          node.isGrouped
              ? node.partition.findGroup(groupRow[groupRow.length == 1 ? 0 : slot])
              : GroupedState.SINGLE_GROUP;
      if (group < bar.isSummed.length && bar.isSummed[group]) {
        bar.sums[group].replaceValue(bar.values[slot], row[slot]);
      }
      bar.values[slot] = row[slot];
    }
  }

  /** Tells whether it keeps the sums of {@code index}, which the node has selected. */
  boolean keepsBar(long index) {
    Bar bar = bars[Math.floorMod(index, bars.length)];
    return (bar == null || bar.index <= index)
        && node.getGroupCount() <= Math.max(1, argument.selection.getWidth() / MIN_MEAN_GROUP_SIZE);
  }

  /** Returns the statistic of a group of a bar that it keeps. */
  double computeValue(long index, int group) {
    Bar bar = openBar(index);
    if (group >= bar.sums.length) {
      int oldLength = bar.sums.length;
      bar.sums = Arrays.copyOf(bar.sums, node.getGroupCount() + 1);
      bar.isSummed = Arrays.copyOf(bar.isSummed, bar.sums.length);
      for (int each = oldLength; each < bar.sums.length; each++) {
        bar.sums[each] = new ExactSum();
      }
    }
    if (!bar.isSummed[group]) {
      bar.isSummed[group] = true;
      bar.sums[group].setValues(node.gatherMembers(group)[0], node.members.getCount());
    }
    return kernel.computeValue(bar.sums[group]);
  }

  private Bar openBar(long index) {
    Bar bar = findBar(index);
    if (bar != null) {
      return bar;
    }
    bar = bars[Math.floorMod(index, bars.length)];
    if (bar == null) {
      bar = new Bar(argument.selection.acquireRow());
      bars[Math.floorMod(index, bars.length)] = bar;
    }
    bar.index = index;
    bar.generation = node.partition.getGeneration();
    Arrays.fill(bar.isSummed, false);
    System.arraycopy(argument.getRow(index), 0, bar.values, 0, bar.values.length);
    return bar;
  }
}
