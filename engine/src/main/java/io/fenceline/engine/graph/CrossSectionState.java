package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.CrossSectionKernel;
import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Applies a cross-sectional kernel to each group of one bar. */
final class CrossSectionState extends DerivedState {
  private final CrossSectionKernel kernel;
  private final int valueCount;

  // Groups such as sectors rarely change, so the last partition is kept.
  private double[] partitionedRow = {};

  private List<int[]> groups = List.of();

  CrossSectionState(NodeSpec spec, Node.CrossSection node) {
    super(spec);
    kernel = node.operator().createKernel(node.options(), CrossSectionKernel.class);
    valueCount = node.values().size();
  }

  @Override
  void selectDependentSlots(BitSet changedSlots) {
    selection.selectAll();
  }

  @Override
  void computeRow(long bar, double[] result) {
    double[][] rows = getArgumentRows(bar);
    boolean isGrouped = rows.length > valueCount;
    var members = new Members(Arrays.copyOf(rows, valueCount), selection);
    double[] transformed = selection.allocateRow();
    Arrays.fill(result, Double.NaN);
    for (int[] group :
        isGrouped ? partitionSlots(rows[valueCount]) : List.of(context.keys.getSortedSlots())) {
      int count = members.collectMembers(group);
      if (count == 0) {
        continue;
      }
      switch (kernel) {
        case CrossSectionKernel.Transform transform -> {
          transform.apply(members.values, transformed, count);
          for (int index = 0; index < count; index++) {
            result[members.slots[index]] = Nulls.toFiniteOrNull(transformed[index]);
          }
        }
        case CrossSectionKernel.Statistic statistic -> {
          double value = Nulls.toFiniteOrNull(statistic.computeValue(members.values, count));
          if (isGrouped) {
            Arrays.stream(group).forEach(slot -> result[slot] = value);
          } else {
            Arrays.fill(result, value);
          }
        }
      }
    }
  }

  /** Returns the slots of each non-null value of {@code groupRow}, in key order. */
  private List<int[]> partitionSlots(double[] groupRow) {
    if (!Arrays.equals(partitionedRow, groupRow)) {
      var slotsByGroup = new Long2ObjectOpenHashMap<IntArrayList>();
      for (int slot : context.keys.getSortedSlots()) {
        if (!Double.isNaN(groupRow[slot])) {
          slotsByGroup
              .computeIfAbsent(
                  Double.doubleToRawLongBits(groupRow[slot] + 0.0), _ -> new IntArrayList())
              .add(slot);
        }
      }
      groups = slotsByGroup.values().stream().map(IntArrayList::toIntArray).toList();
      partitionedRow = groupRow.clone();
    }
    return groups;
  }
}
