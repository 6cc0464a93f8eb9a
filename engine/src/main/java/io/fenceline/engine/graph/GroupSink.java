package io.fenceline.engine.graph;

/** Receives the values of a cross-sectional statistic, once for each group and not for each key. */
@FunctionalInterface
public interface GroupSink {
  /** {@code group} is the value of {@code by}, or 0 without one. */
  void accept(long bar, double group, double value);
}
