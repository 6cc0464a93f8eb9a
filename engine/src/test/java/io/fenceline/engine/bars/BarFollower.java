package io.fenceline.engine.bars;

import io.fenceline.flow.plan.Plan;
import java.util.HashMap;
import java.util.Map;

/** Tracks the non-null cells of one aggregate in its lookback, as stage 2 does. */
final class BarFollower {
  record Cell(String key, long bar) {}

  private final BarSource source;
  private final int aggregateIndex;
  private final int lookback;
  private final Map<Cell, Double> cells = new HashMap<>();
  private boolean isStarted;

  BarFollower(Plan plan, BarSource source) {
    this(source, 0, plan.getLookbackBars());
  }

  BarFollower(BarSource source, int aggregateIndex, int lookback) {
    this.source = source;
    this.aggregateIndex = aggregateIndex;
    this.lookback = lookback;
  }

  /** Returns the cells at {@code step}, which follows the step of the last call, if any. */
  Map<Cell, Double> readStep(long step) {
    double[][] rows = new double[isStarted ? 1 : lookback + 1][source.getKeyCount()];
    if (isStarted) {
      source.readBar(aggregateIndex, step, rows[0]);
      source.readRevisions(aggregateIndex, step, step - lookback, this::setCell);
    } else {
      source.readRestatedBars(aggregateIndex, step - lookback, step, rows);
    }
    isStarted = true;
    for (int index = 0; index < rows.length; index++) {
      for (int slot = 0; slot < source.getKeyCount(); slot++) {
        setCell(step - rows.length + 1 + index, slot, rows[index][slot]);
      }
    }
    cells
        .entrySet()
        .removeIf(cell -> cell.getKey().bar < step - lookback || cell.getValue().isNaN());
    return cells;
  }

  private void setCell(long bar, int slot, double value) {
    cells.put(new Cell(source.getKey(slot), bar), value);
  }
}
