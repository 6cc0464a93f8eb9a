package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Options;

/**
 * The exact sum or mean of the members, rounded once. The engine can keep a group's {@link
 * ExactSum}, and revise it in constant time. Not thread-safe.
 */
public final class SumKernel implements CrossSectionKernel.Statistic {
  /** The engine keeps the sums and the members' values of the bars up to this age. */
  public static final int MAX_KEPT_AGE = 511;

  /** Without this option, a subnormal mean is first rounded to 53 bits, as in release 0.6.0. */
  public static final String SUBNORMAL_OPTION = "exact_subnormals";

  private final boolean isMean;
  private final boolean hasExactSubnormals;
  private final ExactSum scratch = new ExactSum();

  public SumKernel(boolean isMean, Options options) {
    this.isMean = isMean;
    hasExactSubnormals = options.contains(SUBNORMAL_OPTION);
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
        : Nulls.toFiniteOrNull(
            sum.computeQuotient(isMean ? sum.getCount() : 1, hasExactSubnormals));
  }
}
