package io.fenceline.engine.bars.fold;

import static io.fenceline.engine.bars.fold.BarRange.NEVER;

import io.fenceline.core.result.WindowResult;
import io.fenceline.core.segment.BinarySearch;
import io.fenceline.flow.kernel.aggregate.AggregateKernel;

/** Computes an aggregate of the last record at or before each bar end. Not thread-safe. */
final class LatestAggregator implements Aggregator {
  private final LatestTimeline timeline;
  private final AggregateKernel.Latest kernel;
  private final CellSink sink;

  LatestAggregator(LatestTimeline timeline, AggregateKernel.Latest kernel, CellSink sink) {
    this.timeline = timeline;
    this.kernel = kernel;
    this.sink = sink;
  }

  @Override
  public boolean tryFoldKey(int slot, BarRange range) {
    timeline.restart();
    timeline.sweepThroughTime(range.getBarEnd(0));
    // A later bar has more rows before it and reaches back less far, so the first bar decides.
    int interval = 0;
    do {
      if (timeline.needsEarlierRows(interval, range.getBarEnd(0))) {
        return false;
      }
    } while (timeline.getEndStep(interval++) < NEVER);
    for (int bar = 0; bar < range.getBarCount(); ) {
      bar = emitBars(slot, bar, range);
    }
    return true;
  }

  /** Only a cell's last part is ever read. */
  @Override
  public void writePartials(CellParts parts, double[] partials) {
    int lastPart = parts.getCount() - 1;
    partials[lastPart] = computeValue(0, parts.getEndTime(lastPart));
  }

  /** Emits {@code bar} and the following bars that must equal it, and returns the next bar. */
  private int emitBars(int slot, int bar, BarRange range) {
    long barEnd = range.getBarEnd(bar);
    timeline.sweepThroughTime(barEnd);
    timeline.discardBefore(bar);
    double previousValue = computeValue(0, barEnd);
    int endBar = findEndOfEqualBars(bar, range);
    if (!Double.isNaN(previousValue)) {
      sink.addCells(slot, bar, endBar, previousValue);
    }
    for (int interval = 0; timeline.getEndStep(interval) < NEVER; interval++) {
      double value = computeValue(interval + 1, barEnd);
      if (!Aggregator.isSameValue(value, previousValue)) {
        sink.addRevision(slot, bar, timeline.getEndStep(interval), value);
        previousValue = value;
      }
    }
    return endBar;
  }

  private int findEndOfEqualBars(int bar, BarRange range) {
    if (kernel == AggregateKernel.Latest.AGE || timeline.getEndStep(0) < NEVER) {
      return bar + 1;
    }
    long changeTime = timeline.findNextChangeTime(range.getBarEnd(bar));
    return BinarySearch.findFirstNear(
        bar + 1, range.getBarCount(), bar + 1, each -> range.getBarEnd(each) >= changeTime);
  }

  private double computeValue(int interval, long barEnd) {
    double value = timeline.getValue(interval, barEnd);
    if (Double.isNaN(value)) {
      return Double.NaN;
    }
    long ageNanos = barEnd - timeline.getEventTime(interval);
    return WindowResult.canonicalizeValue(kernel.computeValue(value, ageNanos));
  }
}
