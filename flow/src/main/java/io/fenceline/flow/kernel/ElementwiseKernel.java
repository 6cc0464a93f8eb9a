package io.fenceline.flow.kernel;

import io.fenceline.flow.operator.Kernel;

/** An element-wise operator, on records or on bars. NaN is null, and no result is infinite. */
public interface ElementwiseKernel extends Kernel {
  void apply(double[][] arguments, double[] result, int count);
}
