package io.fenceline.flow.kernel.aggregate;

import java.util.OptionalDouble;

/**
 * A fold whose result can be merged from the partial states of consecutive ranges of rows. By
 * default a state is the range's result, and the states are folded like values.
 */
public interface MergeableFold extends AggregateKernel.Fold {
  /** Returns the number of doubles in a partial state. */
  default int getPartialWidth() {
    return 1;
  }

  /** Writes the state of {@code values[from, to)}, which may be empty, as part {@code part}. */
  default void writePartial(double[] values, int from, int to, double[] partials, int part) {
    partials[part] = fold(values, from, to);
  }

  /**
   * Returns what {@link #fold} gives for all the rows, or nothing if the states do not decide it.
   */
  default OptionalDouble mergePartials(double[] partials, int partCount) {
    return OptionalDouble.of(fold(partials, 0, partCount));
  }
}
