package io.fenceline.engine.graph;

/** A number. Its readers share one filled row, instead of filling one for each bar. */
final class ConstantState extends ScalarState {
  private final double value;

  ConstantState(NodeSpec spec, double value) {
    super(spec, _ -> value);
    this.value = value;
  }

  @Override
  double[] readValues(long bar, Selection readerSelection) {
    return bar < context.schedule.getFirstBar()
        ? super.readValues(bar, readerSelection)
        : readerSelection.getConstantRow(value);
  }

  @Override
  double[] readCells(CellList cells) {
    return context.keySelection.getConstantRow(value);
  }
}
