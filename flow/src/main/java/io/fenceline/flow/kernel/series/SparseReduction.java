package io.fenceline.flow.kernel.series;

/** A reduction whose state a skipped null leaves as it is, so that a bar's nulls need no work. */
public interface SparseReduction extends ReductionKernel {
  /**
   * Merges the next bar into {@code state} in place, with the same bits as {@link #mergeParts}.
   *
   * @param arguments the bar's rows, with their nulls
   * @param indexes its first {@code count} elements include each index at which no argument is null
   */
  void addSparseBar(double[][] state, double[][] arguments, int[] indexes, int count);
}
