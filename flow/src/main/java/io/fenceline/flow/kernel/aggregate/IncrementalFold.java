package io.fenceline.flow.kernel.aggregate;

/** A fold that follows revisions, and rescans a bar only when its state is invalid. */
abstract class IncrementalFold implements MergeableFold {
  /** Returns what a new fold of the bar would, provided that {@link #isValid} holds. */
  abstract double getResult();

  boolean isValid() {
    return true;
  }

  @Override
  public abstract void replace(double oldValue, double newValue);

  @Override
  public final double refold(double[] values, int from, int to) {
    return isValid() ? getResult() : fold(values, from, to);
  }
}
