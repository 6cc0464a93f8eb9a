package io.fenceline.flow.kernel.series;

import io.fenceline.flow.operator.Kernel;
import java.util.List;

/** A time-series operator that reads its arguments directly. */
public interface WindowKernel extends Kernel {
  void apply(History history, double[] result, int count);

  /** Returns the only ages that the kernel reads, or an empty list if it reads its whole reach. */
  default List<Integer> getAges() {
    return List.of();
  }
}
