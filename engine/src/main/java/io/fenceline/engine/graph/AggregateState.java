package io.fenceline.engine.graph;

import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.kernel.Rows;
import java.util.stream.LongStream;

/** Copies the bars and revisions of an aggregate or a column from the source. */
final class AggregateState extends NodeState {
  private static final int MAX_PENDING_COUNT = 128;

  private final int aggregateIndex;

  // Revisions are applied in batches, so that their cache misses overlap.
  private final CellList pendingCells = new CellList();
  private final double[] pendingValues = new double[MAX_PENDING_COUNT];
  private final double[] prefetchedValues = new double[MAX_PENDING_COUNT];

  AggregateState(NodeSpec spec, int aggregateIndex) {
    super(spec);
    this.aggregateIndex = aggregateIndex;
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {
    BarSource.RevisionSink sink =
        (bar, slot, value) -> {
          if (bar <= previousStep) {
            addRevision(bar, slot, value);
          }
        };
    context.source.readRevisions(aggregateIndex, previousStep + 1, step, firstBar, sink);
    applyPendingRevisions();
  }

  private void addRevision(long bar, int slot, double value) {
    if (pendingCells.getCount() == MAX_PENDING_COUNT) {
      applyPendingRevisions();
    }
    if (selection == context.keySelection) {
      context.usedSlots.addValue(slot, value);
    }
    pendingValues[pendingCells.getCount()] = value;
    pendingCells.addCell(bar, slot);
  }

  private void applyPendingRevisions() {
    // This only loads the cells into the cache: a batch can revise one cell twice.
    gatherCells(pendingCells, 0, prefetchedValues);
    pendingCells.reviseCells(this, pendingValues);
    pendingCells.clear();
  }

  @Override
  void loadBars(long firstBar, long step) {
    for (long bar = firstBar; bar <= step && selection == context.keySelection; bar++) {
      Rows.fillValues(getRow(bar), context.keys.getKeyCount(), selection.getWidth(), Double.NaN);
    }
    if (firstBar == step) {
      context.source.readBar(aggregateIndex, step, getRow(step));
    } else {
      context.source.readRestatedBars(
          aggregateIndex,
          firstBar,
          step,
          LongStream.rangeClosed(firstBar, step).mapToObj(this::getRow).toArray(double[][]::new));
    }
    for (long bar = firstBar; bar <= step && selection == context.keySelection; bar++) {
      context.usedSlots.addRow(getRow(bar));
    }
  }
}
