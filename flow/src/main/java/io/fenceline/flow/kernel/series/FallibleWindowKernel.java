package io.fenceline.flow.kernel.series;

import io.fenceline.flow.kernel.Workspace;
import java.util.function.IntPredicate;

/** A kernel that can fail with {@code OPERATOR_FAILED} for one key's arguments. */
@FunctionalInterface
public interface FallibleWindowKernel extends WindowKernel {
  /** Computes the indexes that pass {@code isRequired}, and sets the others to null. */
  void applyToIndexes(
      History history, double[] result, Workspace workspace, IntPredicate isRequired);

  @Override
  default void apply(History history, double[] result, Workspace workspace) {
    applyToIndexes(history, result, workspace, _ -> true);
  }
}
