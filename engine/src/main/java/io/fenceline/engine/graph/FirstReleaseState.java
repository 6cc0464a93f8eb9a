package io.fenceline.engine.graph;

/** Keeps each bar of its argument as it was at the bar's own step. The graph visits those steps. */
final class FirstReleaseState extends NodeState {
  FirstReleaseState(NodeSpec spec) {
    super(spec);
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {}

  @Override
  void appendBars(long firstBar, long step) {
    if (firstBar != step) {
      throw new IllegalStateException(
          "first_release missed the steps from %s to %s".formatted(firstBar, step - 1));
    }
    double[] row = arguments[0].getRow(step);
    System.arraycopy(row, 0, getRow(step), 0, row.length);
  }
}
