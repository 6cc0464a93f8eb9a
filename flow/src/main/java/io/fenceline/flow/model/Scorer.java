package io.fenceline.flow.model;

import io.fenceline.flow.kernel.ElementwiseKernel;

/** A {@link Model} that is prepared for scoring. Immutable. */
interface Scorer {
  int getFeatureCount();

  /** Returns a kernel for one thread, whose arguments are the features. */
  ElementwiseKernel createKernel();
}
