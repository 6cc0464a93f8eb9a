package io.fenceline.flow.kernel.aggregate;

/**
 * The state of a fold, which follows revisions without the bar's other records. It applies only to
 * changes strictly between the bar's first and last non-null value.
 */
@FunctionalInterface
public interface FoldSummary {
  /** Returns exactly what a new fold of the bar would, provided that {@link #isValid} holds. */
  double getResult();

  /** Notes that a value has changed. NaN stands for an absent value. */
  default void replace(double oldValue, double newValue) {}

  default boolean isValid() {
    return true;
  }
}
