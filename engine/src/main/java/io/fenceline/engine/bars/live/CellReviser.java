package io.fenceline.engine.bars.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.CellParts;
import io.fenceline.engine.bars.fold.RecordAggregator;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Folds again the released cells of a scan that changed records can reach. Not thread-safe. */
final class CellReviser {
  /** Bounds the heap. With more changes, each changed key's whole lookback is folded. */
  private static final int MAX_CHANGE_COUNT = 500_000;

  private record Cell(int slot, long bar) {}

  private final Schedule schedule;
  private final int aggregateCount;
  private final RecordAggregator aggregator;
  private final PartCache partCache = new PartCache();

  private final Int2ObjectOpenHashMap<LongArrayList> changedTimesBySlot =
      new Int2ObjectOpenHashMap<>();

  private int changeCount;

  /** The newest value of each aggregate, for the cells revised since the last step. */
  private final Map<Cell, double[]> revisions = new LinkedHashMap<>();

  /**
   * By slot, the bars after {@code boundEndTimes} depend on no record up to {@code boundTimes}. So
   * most changes within a long {@code max_age} cost one comparison.
   */
  private long[] boundTimes = {};

  private long[] boundEndTimes = {};
  private long firstBar;
  private long endBar;
  private long lookbackStart;

  CellReviser(List<Series> group, AggregatorViews views) {
    schedule = group.getFirst().schedule();
    aggregateCount = group.size();
    aggregator = views.createAggregator(group, new BitSet());
  }

  /** Sets the bars to revise: [firstBar, endBar). */
  void setLookback(long newFirstBar, long newEndBar) {
    firstBar = newFirstBar;
    endBar = newEndBar;
    lookbackStart = schedule.getBarStart(Math.min(firstBar, schedule.getLastBar()));
    partCache.discardBefore(firstBar);
  }

  /** Keeps the parts of a cell that is being released. */
  void addParts(int slot, long bar, CellParts parts) {
    partCache.addParts(slot, bar, parts);
  }

  /** Tells whether a change can affect the first bar or a later one. */
  boolean canReachLookback(int slot, long eventTime) {
    return eventTime > getExpiryTime()
        && (slot >= boundTimes.length
            || eventTime > boundTimes[slot]
            || boundEndTimes[slot] > lookbackStart);
  }

  /** Notes a change before the view applies it. */
  void markChanged(int slot, long eventTime) {
    if (slot < boundTimes.length
        && eventTime > boundTimes[slot]
        && eventTime <= boundEndTimes[slot]) {
      boundEndTimes[slot] = Long.MAX_VALUE;
    }

    LongArrayList times = changedTimesBySlot.computeIfAbsent(slot, _ -> new LongArrayList(2));
    if (changeCount < MAX_CHANGE_COUNT) {
      times.push(eventTime);
      changeCount++;
    }
  }

  /** Applies the marked changes. */
  void reviseChangedCells() {
    changedTimesBySlot.forEach((slot, times) -> reviseKey(slot, times.toLongArray()));

    changedTimesBySlot.clear();
    changeCount = 0;
  }

  /** Adds the revisions since the last call to the update of each aggregate. */
  void moveRevisionsTo(List<BarUpdateBuilder> updates) {
    revisions.forEach((cell, values) -> {
      for (int index = 0; index < values.length; index++) {
        updates.get(index).addRevision(cell.bar, cell.slot, values[index]);
      }
    });
    revisions.clear();
  }

  private long getExpiryTime() {
    return Schedule.subtractSaturating(lookbackStart, aggregator.getMaxReach());
  }

  private void reviseKey(int slot, long[] changedTimes) {
    Arrays.sort(changedTimes);

    long bar = firstBar;
    while (changeCount == MAX_CHANGE_COUNT && bar < endBar) {
      partCache.removeParts(slot, bar);
      reviseCell(slot, bar++, changedTimes, changedTimes.length);
    }
    // The bars from `bar` on depend on no record at or before this time.
    long dependencyBound = getExpiryTime();
    for (int index = 0; index < changedTimes.length; index++) {
      long time = changedTimes[index];
      while (time > dependencyBound && bar < endBar) {
        bar = Math.max(bar, schedule.findBar(time));
        dependencyBound = reviseCell(slot, bar++, changedTimes, index);
        if (time <= lookbackStart) {
          setBound(slot, dependencyBound, schedule.getBarEnd(bar - 1));
        }
      }
    }
  }

  private void setBound(int slot, long boundTime, long endTime) {
    int oldLength = boundTimes.length;
    boundTimes = LongArrays.grow(boundTimes, slot + 1);
    boundEndTimes = LongArrays.grow(boundEndTimes, slot + 1);
    Arrays.fill(boundEndTimes, oldLength, boundEndTimes.length, Long.MAX_VALUE);
    boundTimes[slot] = boundTime;
    boundEndTimes[slot] = endTime;
  }

  /**
   * Records a cell's new values, which no change before {@code firstIndex} reaches. Later bars
   * depend on no record up to the returned time.
   */
  private long reviseCell(int slot, long bar, long[] changedTimes, int firstIndex) {
    var range = new BarRange(schedule, bar, 1, 0);
    CellParts parts = partCache.removeParts(slot, bar);
    for (int index = firstIndex;
        parts != null && index < changedTimes.length && changedTimes[index] <= range.getEndTime();
        index++) {
      parts.markChanged(changedTimes[index]);
    }
    parts = aggregator.foldCell(slot, range, parts);
    if (parts != null) {
      partCache.addParts(slot, bar, parts);
    }
    double[] values = new double[aggregateCount];
    Arrays.setAll(values, index -> aggregator.takeValue(index, slot));
    revisions.put(new Cell(slot, bar), values);
    return aggregator.findDependencyBound();
  }
}
