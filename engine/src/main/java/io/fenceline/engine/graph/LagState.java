package io.fenceline.engine.graph;

import io.fenceline.flow.operator.Scope;

/** A lag within consecutive bars. It has no rows of its own, because its argument retains them. */
final class LagState extends NodeState {
  private final int age;
  private final Scope scope;

  LagState(NodeSpec spec, int age, Scope scope) {
    super(spec);
    this.age = age;
    this.scope = scope;
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {
    arguments[0].changes.forEachBar((slots, bar) -> {
      if (bar + age >= firstBar && bar + age <= previousStep) {
        changes.openBar(bar + age).addSlots(slots);
      }
    });
  }

  @Override
  double[] getRow(long bar) {
    return bar < context.schedule.getFirstBar()
        ? selection.getNullRow()
        : arguments[0].getRow(findBarOfAge(bar, age, scope));
  }
}
