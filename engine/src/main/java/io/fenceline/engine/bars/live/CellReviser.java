package io.fenceline.engine.bars.live;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.segment.BinarySearch;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.CellParts;
import io.fenceline.engine.bars.fold.RecordAggregator;
import io.fenceline.flow.plan.Input;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMaps;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Folds again the released cells of a scan that changed records can reach. Not thread-safe. */
final class CellReviser {
  /** Bounds the heap. With more changes, each changed key's whole lookback is folded. */
  private static final int MAX_CHANGE_COUNT = 500_000;

  /** A revised cell in a hash table that grows, and its copies while its step is built. */
  private static final int REVISION_BYTE_COUNT = 64;

  /** A hash table that has grown beyond this is freed after its step. */
  private static final int RETAINED_REVISION_COUNT = 2048;

  private final RevisionReservation reservation;
  private final Schedule schedule;

  private final RecordAggregator aggregator;
  private final PartCache partCache = new PartCache();

  private final List<String> datasetNames;

  /** For each aggregate, the greatest age of a bar whose revisions are kept. */
  private final int[] horizons;

  /** How long before a bar's start each aggregate reads each dataset, or -1. */
  private final long[][] reaches;

  /** A key's changed event times in each dataset. */
  private final Int2ObjectOpenHashMap<LongArrayList[]> changedTimesBySlot =
      new Int2ObjectOpenHashMap<>();

  /** The last change in each dataset up to the end of the cell that is being revised. */
  private final long[] lastChangedTimes;

  private int changeCount;

  /** Whether the next step's revisions were refused their memory, and are no longer computed. */
  private boolean isOverflowed;

  /**
   * For each aggregate, the newest value of the cells revised since the last step, by {@link
   * #packCell}.
   */
  private final List<Long2DoubleOpenHashMap> revisions;

  /**
   * By slot, the bars after {@code boundEndTimes} depend on no record up to {@code boundTimes}. So
   * most changes within a long {@code max_age} cost one comparison.
   */
  private long[] boundTimes = {};

  private long[] boundEndTimes = {};
  private long firstBar;
  private long endBar;
  private long lookbackStart;

  CellReviser(List<Series> group, int[] horizons, AggregatorViews views) {
    this.horizons = horizons;
    reservation = new RevisionReservation(views.context().revisionHeap(), REVISION_BYTE_COUNT);
    schedule = group.getFirst().schedule();
    datasetNames = group.getFirst().findReaches().keySet().stream().map(Input::name).toList();
    reaches =
        group.stream()
            .map(series -> datasetNames.stream().mapToLong(series::findReach).toArray())
            .toArray(long[][]::new);
    lastChangedTimes = new long[datasetNames.size()];
    revisions = group.stream().map(_ -> new Long2DoubleOpenHashMap()).toList();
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
  void markChanged(String datasetName, int slot, long eventTime) {
    if (slot < boundTimes.length
        && eventTime > boundTimes[slot]
        && eventTime <= boundEndTimes[slot]) {
      boundEndTimes[slot] = Long.MAX_VALUE;
    }

    LongArrayList[] times = changedTimesBySlot.get(slot);
    if (times == null) {
      times = new LongArrayList[datasetNames.size()];
      Arrays.setAll(times, _ -> new LongArrayList(0));
      changedTimesBySlot.put(slot, times);
    }
    if (changeCount < MAX_CHANGE_COUNT) {
      times[datasetNames.indexOf(datasetName)].push(eventTime);
      changeCount++;
    }
  }

  /** Applies the marked changes. */
  void reviseChangedCells() {
    // Ascending slots read the segments' key indexes and rows in order.
    int[] slots = changedTimesBySlot.keySet().toIntArray();
    Arrays.sort(slots);
    for (int index = 0; index < slots.length && !isOverflowed; index++) {
      reviseKey(slots[index], changedTimesBySlot.get(slots[index]));
      isOverflowed = !tryReserveRevisions();
    }
    if (isOverflowed) {
      // The parts lack the changes that were skipped.
      partCache.discardBefore(Long.MAX_VALUE);
      revisions.forEach(CellReviser::clearCells);
      reservation.close();
    }

    changedTimesBySlot.clear();
    changeCount = 0;
  }

  /**
   * Adds the revisions since the last call to the update of each aggregate. Their memory stays
   * reserved until {@link #releaseMemory}.
   */
  void moveRevisionsTo(List<BarUpdateBuilder> updates) {
    for (int index = 0; index < updates.size(); index++) {
      updates.get(index).ensureRevisionCapacity(revisions.get(index).size());
      for (Long2DoubleMap.Entry entry : Long2DoubleMaps.fastIterable(revisions.get(index))) {
        long cell = entry.getLongKey();
        updates
            .get(index)
            .addRevision(firstBar + (cell >>> Integer.SIZE), (int) cell, entry.getDoubleValue());
      }
      clearCells(revisions.get(index));
    }
    if (isOverflowed) {
      updates.forEach(BarUpdateBuilder::dropRevisions);
      isOverflowed = false;
    }
  }

  void releaseMemory() {
    reservation.close();
  }

  private static void clearCells(Long2DoubleOpenHashMap cells) {
    cells.clear();
    cells.trim(RETAINED_REVISION_COUNT);
  }

  private boolean tryReserveRevisions() {
    long revisionCount = 0;
    for (Long2DoubleOpenHashMap cells : revisions) {
      revisionCount += cells.size();
    }
    return reservation.tryResize(revisionCount);
  }

  private long packCell(int slot, long bar) {
    return ((bar - firstBar) << Integer.SIZE) | slot;
  }

  private long getExpiryTime() {
    return Schedule.subtractSaturating(lookbackStart, aggregator.getMaxReach());
  }

  private void reviseKey(int slot, LongArrayList[] timesByDataset) {
    var allTimes = new LongArrayList();
    for (LongArrayList times : timesByDataset) {
      times.unstableSort(null);
      allTimes.addAll(times);
    }
    long[] changedTimes = allTimes.toLongArray();
    Arrays.sort(changedTimes);

    long bar = firstBar;
    while (changeCount == MAX_CHANGE_COUNT && bar < endBar) {
      partCache.removeParts(slot, bar);
      Arrays.fill(lastChangedTimes, Long.MAX_VALUE);
      reviseCell(slot, bar++, changedTimes, changedTimes.length);
    }
    // The bars from `bar` on depend on no record at or before this time.
    long dependencyBound = getExpiryTime();
    for (int index = 0; index < changedTimes.length; index++) {
      long time = changedTimes[index];
      while (time > dependencyBound && bar < endBar) {
        bar = Math.max(bar, schedule.findBar(time));
        findLastChanges(timesByDataset, schedule.getBarEnd(bar));
        dependencyBound = reviseCell(slot, bar++, changedTimes, index);
        if (time <= lookbackStart) {
          setBound(slot, dependencyBound, schedule.getBarEnd(bar - 1));
        }
      }
    }
  }

  private void findLastChanges(LongArrayList[] timesByDataset, long endTime) {
    for (int dataset = 0; dataset < timesByDataset.length; dataset++) {
      LongArrayList times = timesByDataset[dataset];
      int count =
          BinarySearch.findFirstNear(0, times.size(), 0, index -> times.getLong(index) > endTime);
      lastChangedTimes[dataset] = count == 0 ? Long.MIN_VALUE : times.getLong(count - 1);
    }
  }

  /** A scan's aggregates can read different datasets, so a change need not concern all of them. */
  private boolean readsChange(int aggregateIndex, BarRange range) {
    for (int dataset = 0; dataset < lastChangedTimes.length; dataset++) {
      long reach = reaches[aggregateIndex][dataset];
      if (reach >= 0 && lastChangedTimes[dataset] > range.getStartTime(reach)) {
        return true;
      }
    }
    return false;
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
    for (int index = 0; index < revisions.size(); index++) {
      double value = aggregator.takeValue(index, slot);
      if (bar >= endBar - horizons[index]
          && !aggregator.isAlwaysNull(index)
          && readsChange(index, range)) {
        revisions.get(index).put(packCell(slot, bar), value);
      }
    }
    return aggregator.findDependencyBound();
  }
}
