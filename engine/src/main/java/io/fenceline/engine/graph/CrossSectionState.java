package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.operator.Kernel;
import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Applies a cross-sectional kernel to each group of one bar. */
final class CrossSectionState extends DerivedState {
  /** The slots of a group's keys, and its members if the kernel needs them sorted. */
  private record Group(int[] slots, @Nullable SortedMembers sorted) {}

  private final CrossSectionKernel kernel;
  private final boolean isSorted;
  private final int valueCount;
  private final Partition partition = new Partition();

  /**
   * The groups of the retained bars. A key that appears later can revise them, so it empties this.
   */
  private final NavigableMap<Long, List<Group>> groupsByBar = new TreeMap<>();

  private int groupedKeyCount;

  CrossSectionState(NodeSpec spec, Node.CrossSection node) {
    super(spec);
    Kernel created = node.operator().createKernel(node.options(), Kernel.class);
    isSorted = created instanceof CrossSectionKernel.Sorted;
    kernel =
        created instanceof CrossSectionKernel.Sorted sorted
            ? sorted.kernel()
            : (CrossSectionKernel) created;
    valueCount = node.values().size();
  }

  private boolean isGrouped() {
    return arguments.length > valueCount;
  }

  @Override
  void invalidateCaches() {
    if (groupedKeyCount != context.keys.getSortedSlots().length) {
      groupedKeyCount = context.keys.getSortedSlots().length;
      groupsByBar.clear();
    } else if (isGrouped()) {
      arguments[valueCount].changes.forEachBar(retention, (_, bar) -> groupsByBar.remove(bar));
    }
  }

  @Override
  void computeRow(long bar, double[] result) {
    groupsByBar.headMap(bar - retention).clear();
    double[][] rows = getKeyRows(bar, 0);
    Members members = context.members;
    members.setArguments(Arrays.copyOf(rows, valueCount));
    Arrays.fill(result, Double.NaN);
    for (Group group : groupsByBar.computeIfAbsent(bar, _ -> createGroups(rows))) {
      SortedMembers sorted = group.sorted;
      if (sorted == null) {
        int count = members.collectMembers(group.slots);
        applyKernel(members.getValues(), members.getSlots(), count, group, result);
      } else {
        applyKernel(new double[][] {sorted.values}, sorted.slots, sorted.getCount(), group, result);
      }
    }
  }

  @Override
  double[] recomputeRow(long bar, SlotSet changedSlots) {
    List<Group> groups = groupsByBar.get(bar);
    if (isSorted && groups != null) {
      if (changedSlots.isFull()
          || (long) groups.size() * changedSlots.getCount() > selection.getWidth()) {
        groupsByBar.remove(bar);
      } else {
        double[][] rows = getKeyRows(bar, 0);
        groups.forEach(group -> reviseOrder(group, rows, changedSlots));
      }
    }
    selection.selectAll();
    return computeScratchRow(bar);
  }

  private List<Group> createGroups(double[][] rows) {
    int[] sortedSlots = context.keys.getSortedSlots();
    List<int[]> groups =
        isGrouped()
            ? partition.partitionSlots(rows[valueCount], sortedSlots)
            : List.of(sortedSlots);
    return groups.stream()
        .map(slots -> new Group(slots, isSorted ? sortMembers(slots) : null))
        .toList();
  }

  private SortedMembers sortMembers(int[] groupSlots) {
    int count = context.members.collectMembers(groupSlots);
    return new SortedMembers(context.members, count, context.sorter, groupSlots.length);
  }

  private void reviseOrder(Group group, double[][] rows, SlotSet changedSlots) {
    var inserted = new IntArrayList();
    for (int index = 0; index < changedSlots.getCount(); index++) {
      int slot = changedSlots.getSlot(index);
      boolean isInGroup =
          !isGrouped() || rows[valueCount][slot] == rows[valueCount][group.slots[0]];
      if (isInGroup && !Double.isNaN(rows[0][slot])) {
        inserted.add(slot);
      }
    }
    SortedMembers sorted = Objects.requireNonNull(group.sorted);
    sorted.removeSlots(changedSlots);
    sorted.insertSlots(inserted, rows[0], context);
  }

  private void applyKernel(
      double[][] values, int[] slots, int count, Group group, double[] result) {
    if (count == 0) {
      return;
    }
    double[] scratch = context.members.getScratchRow();
    switch (kernel) {
      case CrossSectionKernel.Transform transform -> {
        transform.apply(values, scratch, count);
        scatterValues(scratch, slots, count, result);
      }
      case CrossSectionKernel.Statistic statistic ->
          fillGroup(
              Nulls.toFiniteOrNull(statistic.computeValue(values, scratch, count)), group, result);
    }
  }

  private static void scatterValues(double[] values, int[] slots, int count, double[] result) {
    for (int index = 0; index < count; index++) {
      result[slots[index]] = Nulls.toFiniteOrNull(values[index]);
    }
  }

  private void fillGroup(double value, Group group, double[] result) {
    if (!isGrouped()) {
      Arrays.fill(result, value);
      return;
    }
    for (int slot : group.slots) {
      result[slot] = value;
    }
  }
}
