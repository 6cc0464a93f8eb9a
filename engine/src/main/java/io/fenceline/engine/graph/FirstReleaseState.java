package io.fenceline.engine.graph;

/** Keeps each bar of its argument as it was at the bar's own step. The graph visits those steps. */
class FirstReleaseState extends NodeState {
  FirstReleaseState(NodeSpec spec) {
    super(spec);
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {}

  @Override
  void loadBars(long firstBar, long step) {
    if (firstBar != step) {
      throw new IllegalStateException(
          "first_release missed the steps from %s to %s".formatted(firstBar, step - 1));
    }
  }

  @Override
  void appendBar(long bar) {
    double[] row = arguments[0].getRow(bar);
    System.arraycopy(row, 0, getRow(bar), 0, row.length);
  }
}
