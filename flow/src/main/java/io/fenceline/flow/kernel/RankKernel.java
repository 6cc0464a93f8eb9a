package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Kernel;
import java.util.Arrays;

/**
 * The average rank in a group, divided by the group's size. The engine keeps each group in
 * descending order, and a position is an index in that order. Not thread-safe.
 */
public final class RankKernel implements Kernel {
  /** Each element is its index. The JIT does not vectorize the conversion of a loop's index. */
  private double[] indexes = {};

  /** Writes the ranks of {@code count} distinct members, from {@code firstPosition} on. */
  public void computeRanks(int firstPosition, int groupSize, double[] ranks, int count) {
    if (indexes.length < count) {
      indexes = new double[ranks.length];
      Arrays.setAll(indexes, index -> index);
    }
    double firstRank = groupSize - firstPosition;
    double divisor = groupSize;
    for (int index = 0; index < count; index++) {
      ranks[index] = (firstRank - indexes[index]) / divisor;
    }
  }

  /** Gives the equal members {@code [start, end)} of {@link #computeRanks} their average rank. */
  public void averageRanks(int firstPosition, int groupSize, double[] ranks, int start, int end) {
    double meanPosition = firstPosition + 0.5 * (start + end - 1);
    Rows.fillValues(ranks, start, end, (groupSize - meanPosition) / groupSize);
  }

  /** Returns the position of a member that has {@code rank}. */
  public int findPosition(double rank, int groupSize) {
    return (int) (groupSize - rank * groupSize + 0.25);
  }
}
