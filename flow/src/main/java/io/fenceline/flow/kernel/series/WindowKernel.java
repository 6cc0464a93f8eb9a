package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;

/** A time-series operator that reads its arguments directly. */
public non-sealed interface WindowKernel extends TimeSeriesKernel {
  void apply(History history, double[] result, Workspace workspace);

  /** Returns the only ages that the kernel reads, or none if it reads its whole reach. */
  default int[] getAges() {
    return new int[0];
  }
}
