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
    ChangedCells source = arguments[0].changes;
    for (int index = 0; index < source.listFullBars().size(); index++) {
      long bar = source.listFullBars().getLong(index) + age;
      if (bar >= firstBar && bar <= previousStep) {
        changes.openBar(bar).addAllSlots();
      }
    }
    changes.openCells().addShiftedCells(source.listCells(), age, firstBar, previousStep);
  }

  @Override
  void gatherCells(CellList cells, int shift, double[] values) {
    if (scope == Scope.ALL) {
      arguments[0].gatherCells(cells, shift - age, values);
    } else {
      super.gatherCells(cells, shift, values);
    }
  }

  @Override
  double[] getRow(long bar) {
    return bar < context.schedule.getFirstBar()
        ? selection.getNullRow()
        : arguments[0].getRow(findBarOfAge(bar, age, scope));
  }
}
