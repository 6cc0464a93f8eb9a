package io.fenceline.flow.kernel.aggregate;

import io.fenceline.flow.operator.Kernel;
import org.jspecify.annotations.Nullable;

/** Computes an aggregate. NaN is null, and the engine turns any non-finite result into null. */
public sealed interface AggregateKernel extends Kernel {

  /**
   * Reduces the records of one key and bar. {@code values[from, to)} is in (event time, record id)
   * order, with NaN for each record version that is skipped or not visible.
   *
   * <p>Invariant: a result depends only on the sequence of the non-NaN values, never on their
   * indexes or on earlier calls. An instance is confined to one thread.
   */
  non-sealed interface Fold extends AggregateKernel {
    double fold(double[] values, int from, int to);

    /** Notes that one element of the last folded range has changed. */
    default void replace(double oldValue, double newValue) {}

    /** Returns what {@link #fold} would now return for the last folded range. */
    default double refold(double[] values, int from, int to) {
      return fold(values, from, to);
    }

    /** Copies the state of the last fold, which gave {@code result}. Null if there is none. */
    default @Nullable FoldSummary summarize(double result) {
      return null;
    }
  }

  /** Derives a value from the last record that is less than {@code max_age} before the bar end. */
  non-sealed interface Latest extends AggregateKernel {
    double computeValue(double recordValue, long ageNanos);
  }
}
