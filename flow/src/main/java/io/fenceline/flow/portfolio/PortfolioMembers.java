package io.fenceline.flow.portfolio;

import io.fenceline.flow.kernel.Rows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The keys of one portfolio: groups in the order of their first keys, and each group in key order.
 * So nothing depends on slots or on the codes of strings.
 */
record PortfolioMembers(int[] slots, int[] groupEnds) {
  /** The rounding of a return gives a constant one a variance of about 1e-32. */
  private static final double MAX_NOISE_VARIANCE = 1e-20;

  /** Returns the greatest variance that is noise, both by itself and beside the others. */
  static double findNoiseVariance(double[][] rows, int[] sortedSlots) {
    double[] variances = rows[PortfolioKernel.SPECIFIC_VARIANCE];
    double maxVariance = 0;
    for (int slot : sortedSlots) {
      if (getValue(variances, slot) > maxVariance && isMember(rows, slot, 0)) {
        maxVariance = getValue(variances, slot);
      }
    }
    return MAX_NOISE_VARIANCE * Math.min(1, maxVariance);
  }

  /** {@code rows} has each argument's value by slot, or its one value. */
  static PortfolioMembers find(double[][] rows, int[] sortedSlots, double noiseVariance) {
    Map<Double, IntArrayList> slotsByGroup = new LinkedHashMap<>();
    for (int slot : sortedSlots) {
      if (isMember(rows, slot, noiseVariance)) {
        slotsByGroup
            .computeIfAbsent(
                getValue(rows[PortfolioKernel.GROUP], slot) + 0.0, _ -> new IntArrayList())
            .add(slot);
      }
    }
    var slots = new IntArrayList(sortedSlots.length);
    var groupEnds = new IntArrayList();
    for (IntArrayList groupSlots : slotsByGroup.values()) {
      slots.addAll(groupSlots);
      groupEnds.add(slots.size());
    }
    return new PortfolioMembers(slots.toIntArray(), groupEnds.toIntArray());
  }

  double[][] gatherValues(double[][] rows) {
    double[][] values = new double[rows.length][slots.length];
    for (int index = 0; index < rows.length; index++) {
      if (rows[index].length == 1) {
        Arrays.fill(values[index], rows[index][0]);
      } else {
        Rows.gatherValues(rows[index], slots, values[index], slots.length);
      }
    }
    return values;
  }

  private static boolean isMember(double[][] rows, int slot, double noiseVariance) {
    for (double[] row : rows) {
      if (Double.isNaN(getValue(row, slot))) {
        return false;
      }
    }
    return getValue(rows[PortfolioKernel.SPECIFIC_VARIANCE], slot) > noiseVariance
        && getValue(rows[PortfolioKernel.COST], slot) >= 0;
  }

  private static double getValue(double[] row, int slot) {
    return row[row.length == 1 ? 0 : slot];
  }
}
