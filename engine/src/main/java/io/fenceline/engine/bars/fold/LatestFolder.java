package io.fenceline.engine.bars.fold;

import static io.fenceline.engine.bars.fold.BarRange.NEVER;

import io.fenceline.core.result.WindowResult;
import io.fenceline.flow.kernel.aggregate.AggregateKernel;

/** Computes an aggregate of the last record at or before each bar end. Not thread-safe. */
final class LatestFolder implements AggregateFolder {
  private final LatestTimeline timeline;
  private final AggregateKernel.Latest kernel;
  private final CellSink sink;

  LatestFolder(LatestTimeline timeline, AggregateKernel.Latest kernel, CellSink sink) {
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
    for (int bar = 0; bar < range.getBarCount(); bar++) {
      emitBar(slot, bar, range.getBarEnd(bar));
    }
    return true;
  }

  private void emitBar(int slot, int bar, long barEnd) {
    timeline.sweepThroughTime(barEnd);
    timeline.discardBefore(bar);
    double previousValue = computeValue(0, barEnd);
    if (!Double.isNaN(previousValue)) {
      sink.addCell(slot, bar, previousValue);
    }
    for (int interval = 0; timeline.getEndStep(interval) < NEVER; interval++) {
      double value = computeValue(interval + 1, barEnd);
      if (!AggregateFolder.isSameValue(value, previousValue)) {
        sink.addRevision(slot, bar, timeline.getEndStep(interval), value);
        previousValue = value;
      }
    }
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
