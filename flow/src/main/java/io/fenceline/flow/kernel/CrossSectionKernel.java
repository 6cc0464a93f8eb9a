package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Kernel;

/**
 * An operator over one group of one bar. {@code members} holds each argument's values for at least
 * one member, in key order, and may be overwritten. Not thread-safe.
 */
public sealed interface CrossSectionKernel extends Kernel {
  /** Gives one value to every key of the group. The engine makes an infinite one null. */
  non-sealed interface Statistic extends CrossSectionKernel {
    double computeValue(double[][] members, int count);
  }

  /** Gives each member its own value, which is not infinite. */
  non-sealed interface Transform extends CrossSectionKernel {
    void apply(double[][] members, double[] result, int count);
  }

  /** A transform whose value for a member is a fitted function of that member's own arguments. */
  non-sealed interface Fit extends CrossSectionKernel {
    /** The function must propagate nulls, so that the engine can apply it to whole rows. */
    ElementwiseKernel fitFunction(double[][] members, int count);
  }
}
