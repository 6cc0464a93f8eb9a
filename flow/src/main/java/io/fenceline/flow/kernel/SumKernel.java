package io.fenceline.flow.kernel;

/**
 * The exact sum or mean of the members, rounded once. The engine can keep a group's {@link
 * ExactSum}, and revise it in constant time. Not thread-safe.
 */
public final class SumKernel implements CrossSectionKernel.Statistic {
  /** The engine keeps the sums and the members' values of the bars up to this age. */
  public static final int MAX_KEPT_AGE = 511;

  private final boolean isMean;
  private final ExactSum scratch = new ExactSum();

  public SumKernel(boolean isMean) {
    this.isMean = isMean;
  }

  @Override
  public double computeValue(double[][] members, int count) {
    scratch.setValues(members[0], count);
    return computeValue(scratch);
  }

  /** Returns null if there is no member, or if the value overflows. */
  public double computeValue(ExactSum sum) {
    return sum.getCount() == 0
        ? Double.NaN
        : Nulls.toFiniteOrNull(sum.computeQuotient(isMean ? sum.getCount() : 1));
  }
}
