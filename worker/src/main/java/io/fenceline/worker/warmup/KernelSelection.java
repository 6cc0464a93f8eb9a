package io.fenceline.worker.warmup;

import io.fenceline.flow.kernel.scalar.ScalarKernels;

/** Chooses a worker's kernels. It refers to none of them, so that linking it loads none. */
public final class KernelSelection {
  private KernelSelection() {}

  /** Must run once in a worker's process, before anything evaluates a flow. */
  public static void selectKernels() {
    ScalarKernels.installUnlessOptimized();
  }
}
