package io.fenceline.engine.graph;

import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.panel.TableKernel;
import io.fenceline.flow.plan.Node;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Passes the lookback of all keys to a {@link TableKernel}. */
final class TableState extends DerivedState {
  private final TableKernel kernel;
  private final int barCount;

  TableState(NodeSpec spec, Node.TableCall call) {
    super(spec);
    kernel = call.operator().createKernel(call.options(), TableKernel.class);
    barCount = spec.reach() + 1;
  }

  @Override
  void selectDependentSlots(SlotSet changedSlots) {
    selection.selectAll();
  }

  @Override
  void computeRow(long bar, double[] result) {
    long firstBar = Math.max(context.schedule.getFirstBar(), bar - barCount + 1);
    double[][][] rows = new double[arguments.length][][];
    Arrays.setAll(
        rows,
        index ->
            LongStream.rangeClosed(firstBar, bar)
                .mapToObj(arguments[index]::getRow)
                .toArray(double[][]::new));
    int[] slots =
        Arrays.stream(context.keys.getSortedSlots())
            .filter(
                slot -> Arrays.stream(rows[0]).anyMatch(row -> !Double.isNaN(getCell(row, slot))))
            .toArray();
    Rows.fillValues(result, Double.NaN);
    if (slots.length == 0) {
      return;
    }
    double[] values =
        kernel.computeValues(
            new TableKernel.Table(
                LongStream.rangeClosed(firstBar, bar)
                    .mapToObj(context.schedule::getBarEnd)
                    .toList(),
                Arrays.stream(slots).mapToObj(context.source::getKey).toList(),
                (argument, barIndex, keyIndex) ->
                    getCell(rows[argument][barIndex], slots[keyIndex])));
    for (int index = 0; index < slots.length; index++) {
      result[slots[index]] = values[index];
    }
  }

  /** The row of a global argument has one element. */
  private static double getCell(double[] row, int slot) {
    return row[row.length == 1 ? 0 : slot];
  }
}
