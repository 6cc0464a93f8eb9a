package io.fenceline.engine.bars.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.record.StringDictionary;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.CellSink;
import io.fenceline.engine.bars.fold.CellSummary;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.bars.fold.KeyFolder;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Computes aggregates that read the same rows, step by step from the current views. A step folds
 * the new bar, and folds again only the cells that a changed record can reach. Not thread-safe.
 */
final class LiveScan {
  /** Bounds the heap. With more changes in a step, each changed key's whole lookback is folded. */
  private static final int MAX_CHANGE_COUNT = 500_000;

  private static final int PREFETCH_KEY_COUNT = 32;

  private final List<Node.Aggregate> aggregates;
  private final Schedule schedule;
  private final IntPredicate isSelectedSlot;
  private final Supplier<int[]> selectedSlots;
  private final Map<String, Long> reaches = new HashMap<>();
  private final List<LiveDataset> inputs;
  private final List<SingleCell> cells;
  private final KeyFolder folder;
  private final SummaryCache summaries;
  private final Int2ObjectOpenHashMap<LongOpenHashSet> changedTimesBySlot =
      new Int2ObjectOpenHashMap<>();
  private int changeCount;
  private int lookbackBars;

  /** The next step's updates, one an aggregate. They have the same revised cells. */
  private BarUpdate[] updates;

  /** The index in those updates of each revised cell, by its age and slot. */
  private final Long2IntOpenHashMap revisionIndexes = new Long2IntOpenHashMap();

  private long nextStep;
  private long oldestBar;
  private long releasedTime;

  LiveScan(
      List<Node.Aggregate> aggregates,
      Schedule schedule,
      long firstStep,
      Function<Input, LiveDataset> datasets,
      FolderKeys keys,
      StringDictionary strings) {
    this.aggregates = aggregates;
    this.schedule = schedule;
    selectedSlots = keys.createSlotList(aggregates.getFirst().input().keys());
    isSelectedSlot = keys.createFilter(aggregates.getFirst().input().keys());
    Map<Input, Long> reachByInput = new InputUsage(aggregates).getReaches();
    reachByInput.forEach((input, reach) -> reaches.put(input.name(), reach));
    inputs = reachByInput.keySet().stream().map(datasets).toList();
    cells = aggregates.stream().map(_ -> new SingleCell()).toList();
    folder =
        new KeyFolder(
            aggregates,
            cells,
            schedule,
            strings,
            input -> new ViewReader(datasets.apply(input), keys.createFilter(input.keys()), false));
    summaries = new SummaryCache(schedule, folder);
    updates = createUpdates(firstStep, 0);
    moveToStep(firstStep);
  }

  /**
   * Returns the exclusive lower bound of the event times that the bars from {@code bar} on read.
   */
  static long findExpiryTime(Schedule schedule, long bar, long reach) {
    long firstBar = Math.clamp(bar, schedule.getFirstBar(), schedule.getLastBar());
    return Schedule.subtractSaturating(schedule.getBarStart(firstBar), reach);
  }

  long findExpiryTime(String datasetName) {
    return findExpiryTime(schedule, oldestBar, requireNonNull(reaches.get(datasetName)));
  }

  List<LiveDataset> getInputs() {
    return inputs;
  }

  /** Returns the index of an aggregate that gives the same updates, or -1. */
  int findAggregate(Node.Aggregate aggregate, long delay) {
    return delay == schedule.getDelay()
        ? aggregates.stream().map(Node.Aggregate::contentId).toList().indexOf(aggregate.contentId())
        : -1;
  }

  /** Sets the greatest age of the revisions to report. The views are as of {@code time}. */
  void setLookbackBars(int newLookbackBars, long time) {
    if (newLookbackBars > lookbackBars) {
      markChangesSinceLastStep(time);
    }
    lookbackBars = newLookbackBars;
    moveToStep(nextStep);
  }

  /** Finds the changes that arrived before this scan existed, or outside its earlier lookback. */
  private void markChangesSinceLastStep(long time) {
    summaries.discardBefore(Long.MAX_VALUE);
    long lastAsOfTime = BarRange.addSaturating(releasedTime, schedule.getDelay());
    if (time <= lastAsOfTime) {
      return;
    }
    for (LiveDataset dataset : inputs) {
      for (int slot : selectedSlots.get()) {
        dataset.getView().listChangedTimes(slot, lastAsOfTime, each -> markChanged(slot, each));
      }
    }
  }

  /** Returns the as-of time of the next step, or the maximum after the schedule's last bar. */
  long getNextAsOfTime() {
    return nextStep > schedule.getLastBar()
        ? Long.MAX_VALUE
        : BarRange.addSaturating(schedule.getBarEnd(nextStep), schedule.getDelay());
  }

  /** Returns the greatest event time at which a changed record can revise a released bar. */
  long getReleasedTime() {
    return releasedTime;
  }

  /** Notes a change before the view applies it. */
  void markChanged(int slot, long eventTime) {
    if (eventTime > releasedTime || !isSelectedSlot.test(slot)) {
      return;
    }
    LongOpenHashSet times = changedTimesBySlot.computeIfAbsent(slot, _ -> new LongOpenHashSet(2));
    if (changeCount < MAX_CHANGE_COUNT && times.add(eventTime)) {
      summaries.applyRecords(slot, eventTime, false);
      if (++changeCount == MAX_CHANGE_COUNT) {
        summaries.discardBefore(Long.MAX_VALUE);
      }
    }
  }

  /** Computes the next step, at whose as-of time the views must be. One update an aggregate. */
  BarUpdate[] computeStep() {
    var range = new BarRange(schedule, nextStep, 1, 0);
    int[] slots = selectedSlots.get();
    for (int from = 0; from < slots.length; from += PREFETCH_KEY_COUNT) {
      int to = Math.min(slots.length, from + PREFETCH_KEY_COUNT);
      inputs.getFirst().getView().prefetchLastRows(slots, from, to, range.getStartTime(0));
      for (int index = from; index < to; index++) {
        foldNewCell(slots[index], range);
      }
    }
    reviseChangedCells();
    BarUpdate[] result = updates;
    revisionIndexes.clear();
    updates = createUpdates(nextStep + 1, result[0].slots.size() * 9 / 8);
    moveToStep(nextStep + 1);
    return result;
  }

  /** Does the part of the next step that the changes so far allow, before its as-of time. */
  void reviseChangedCells() {
    changedTimesBySlot.forEach((slot, times) -> reviseKey(slot, times.toLongArray()));
    changedTimesBySlot.clear();
    changeCount = 0;
  }

  private BarUpdate[] createUpdates(long step, int expectedCellCount) {
    return cells.stream()
        .map(_ -> new BarUpdate(step, expectedCellCount))
        .toArray(BarUpdate[]::new);
  }

  private void foldNewCell(int slot, BarRange range) {
    folder.foldKey(slot, range);
    summaries.recordFold(slot, nextStep);
    for (int index = 0; index < updates.length; index++) {
      double value = cells.get(index).takeValue();
      if (!Double.isNaN(value)) {
        updates[index].addCell(slot, value);
      }
    }
  }

  private void reviseKey(int slot, long[] changedTimes) {
    Arrays.sort(changedTimes);
    for (long time : changedTimes) {
      summaries.applyRecords(slot, time, true);
    }
    long bar = Math.max(schedule.getFirstBar(), oldestBar);
    while (changeCount == MAX_CHANGE_COUNT && bar < nextStep) {
      reviseCell(slot, bar++);
    }
    // The bars from `bar` on depend on no record at or before this time.
    long dependencyBound = findExpiryTime(schedule, bar, folder.getMaxReach());
    for (long time : changedTimes) {
      while (time > dependencyBound && bar < nextStep) {
        bar = Math.max(bar, schedule.findBar(time));
        dependencyBound = reviseCell(slot, bar++);
      }
    }
  }

  /** Reports a cell's new values. Later bars depend on no record up to the returned time. */
  private long reviseCell(int slot, long bar) {
    CellSummary summary = summaries.findValidSummary(slot, bar);
    if (summary == null) {
      folder.foldKey(slot, new BarRange(schedule, bar, 1, 0));
      summaries.recordFold(slot, bar);
    }
    int revisionIndex = findOrAddRevision(slot, bar);
    for (int index = 0; index < updates.length; index++) {
      double value = summary == null ? cells.get(index).takeValue() : summary.getValue(index);
      updates[index].revisedValues.set(revisionIndex, value);
    }
    return summary == null ? folder.findDependencyBound() : schedule.getBarEnd(bar);
  }

  private int findOrAddRevision(int slot, long bar) {
    return revisionIndexes.computeIfAbsent(
        ((nextStep - bar) << Integer.SIZE) | slot,
        (long _) -> {
          for (BarUpdate update : updates) {
            update.addRevision(bar, slot, Double.NaN);
          }
          return revisionIndexes.size();
        });
  }

  private void moveToStep(long step) {
    nextStep = step;
    oldestBar = step - lookbackBars;
    summaries.discardBefore(oldestBar);
    boolean canRevise = step > schedule.getFirstBar() && step <= schedule.getLastBar();
    releasedTime = canRevise ? schedule.getBarEnd(step - 1) : Long.MIN_VALUE;
  }

  /** Receives the one cell of a fold over one bar of the current view. */
  private static final class SingleCell implements CellSink {
    private double cellValue = Double.NaN;

    double takeValue() {
      double value = cellValue;
      cellValue = Double.NaN;
      return value;
    }

    @Override
    public void addCell(int slot, int bar, double value) {
      cellValue = value;
    }

    @Override
    public void addRevision(int slot, int bar, int step, double value) {
      throw new IllegalStateException("The current view has a revision at step offset " + step);
    }
  }
}
