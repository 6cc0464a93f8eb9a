package io.fenceline.engine.graph;

import java.util.Arrays;
import java.util.List;

/**
 * A flow's {@code state}: the bars of a checkpoint, and then its argument at each bar's own step.
 */
final class CarriedState extends NodeState {
  private final long checkpointBar;

  /** By age from {@link #checkpointBar}. */
  private double[][] checkpointRows;

  /** The keys of {@code rows} are the source's first slots. */
  CarriedState(NodeSpec spec, long checkpointBar, List<double[]> rows) {
    super(spec);
    this.checkpointBar = checkpointBar;
    checkpointRows = rows.toArray(double[][]::new);
    for (int age = 0; age < checkpointRows.length && !spec.isGlobal(); age++) {
      // The last slot is a spare one, from which the row is widened.
      int keyCount = checkpointRows[age].length;
      context.usedSlots.addFirstSlots(keyCount);
      checkpointRows[age] = Arrays.copyOf(checkpointRows[age], keyCount + 1);
      checkpointRows[age][keyCount] = Double.NaN;
    }
  }

  @Override
  void widenRows() {
    super.widenRows();
    widenRows(checkpointRows, selection.getWidth());
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {}

  @Override
  void loadBars(long firstBar, long step) {
    if (Math.max(firstBar, checkpointBar + 1) < step) {
      throw new IllegalStateException(
          "A state missed the steps from %s to %s".formatted(firstBar, step - 1));
    }
    if (step - retention > checkpointBar && checkpointRows.length > 0) {
      checkpointRows = new double[0][];
    }
  }

  @Override
  void appendBar(long bar) {
    if (bar > checkpointBar) {
      double[] row = arguments[0].getRow(bar);
      System.arraycopy(row, 0, getRow(bar), 0, row.length);
    }
  }

  @Override
  double[] getRow(long bar) {
    if (bar > checkpointBar) {
      return super.getRow(bar);
    }
    long age = checkpointBar - bar;
    return age < checkpointRows.length ? checkpointRows[(int) age] : selection.getNullRow();
  }
}
