package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Kernel;

/**
 * An operator over one group of one bar. {@code members} holds each argument's values for at least
 * one member, in key order, and may be overwritten. The engine makes infinite results null. Not
 * thread-safe.
 */
public sealed interface CrossSectionKernel extends Kernel {
  /** Gives one value to every key of the group. */
  non-sealed interface Statistic extends CrossSectionKernel {
    double computeValue(double[][] members, double[] scratch, int count);
  }

  /** Gives each member its own value. */
  non-sealed interface Transform extends CrossSectionKernel {
    void apply(double[][] members, double[] result, int count);
  }

  /**
   * A kernel of one argument, which receives its members by descending value, and in key order
   * among equal values. It must not overwrite them: the engine keeps the order, and updates it
   * after a revision.
   */
  record Sorted(CrossSectionKernel kernel) implements Kernel {}
}
