package io.fenceline.engine.graph;

import java.util.function.Supplier;

/** A state at the previous bar. It has no rows of its own, because that state retains them. */
final class PriorState extends NodeState {
  private final Supplier<NodeState> state;

  /** {@code state} can follow this node in the graph. */
  PriorState(NodeSpec spec, Supplier<NodeState> state) {
    super(spec);
    this.state = state;
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {}

  @Override
  double[] getRow(long bar) {
    return state.get().getRow(bar - 1);
  }
}
