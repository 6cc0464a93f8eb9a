package io.fenceline.engine.graph;

import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.kernel.Rows;
import java.util.stream.LongStream;

/** Copies the bars and revisions of an aggregate or a column from the source. */
final class AggregateState extends NodeState {
  private static final int MAX_PENDING_COUNT = 128;

  /** The rows that it loads at once if they expire. Each load searches the revisions again. */
  private static final int CHUNK_BAR_COUNT = 128;

  private final int aggregateIndex;
  private long loadedStep;
  private long lastLoadedBar;

  // Revisions are applied in batches, so that their cache misses overlap.
  private final long[] pendingBars = new long[MAX_PENDING_COUNT];
  private final int[] pendingSlots = new int[MAX_PENDING_COUNT];
  private final double[] pendingValues = new double[MAX_PENDING_COUNT];
  private final double[] prefetchedValues = new double[MAX_PENDING_COUNT];
  private int pendingCount;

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
    if (pendingCount == MAX_PENDING_COUNT) {
      applyPendingRevisions();
    }
    if (selection == context.keySelection) {
      context.usedSlots.addValue(slot, value);
    }
    pendingBars[pendingCount] = bar;
    pendingSlots[pendingCount] = slot;
    pendingValues[pendingCount++] = value;
  }

  private void applyPendingRevisions() {
    // This loop only loads the cells into the cache: a batch can revise one cell twice.
    for (int index = 0; index < pendingCount; index++) {
      prefetchedValues[index] = getRow(pendingBars[index])[pendingSlots[index]];
    }
    for (int index = 0; index < pendingCount; index++) {
      double[] row = getRow(pendingBars[index]);
      int slot = pendingSlots[index];
      if (Double.doubleToRawLongBits(row[slot])
          != Double.doubleToRawLongBits(pendingValues[index])) {
        row[slot] = pendingValues[index];
        changes.openBar(pendingBars[index]).addSlot(slot);
      }
    }
    pendingCount = 0;
  }

  @Override
  void loadBars(long firstBar, long step) {
    loadedStep = step;
    // A plug-in's failure depends on the slots that are known to have values when it occurs.
    boolean isLazy = hasExpiringRows() && !context.usedSlots.isTracking();
    loadRows(firstBar, isLazy ? Math.min(step, firstBar + CHUNK_BAR_COUNT - 1) : step);
  }

  @Override
  void appendBar(long bar) {
    if (bar > lastLoadedBar) {
      loadRows(bar, Math.min(loadedStep, bar + CHUNK_BAR_COUNT - 1));
    }
  }

  private void loadRows(long firstBar, long lastBar) {
    long step = loadedStep;
    lastLoadedBar = lastBar;
    for (long bar = firstBar; bar <= lastBar && selection == context.keySelection; bar++) {
      Rows.fillValues(getRow(bar), context.keys.getKeyCount(), selection.getWidth(), Double.NaN);
    }
    if (firstBar == step) {
      context.source.readBar(aggregateIndex, step, getRow(step));
    } else {
      context.source.readRestatedBars(
          aggregateIndex,
          firstBar,
          step,
          LongStream.rangeClosed(firstBar, lastBar)
              .mapToObj(this::getRow)
              .toArray(double[][]::new));
    }
    for (long bar = firstBar; bar <= lastBar && selection == context.keySelection; bar++) {
      context.usedSlots.addRow(getRow(bar));
    }
  }
}
