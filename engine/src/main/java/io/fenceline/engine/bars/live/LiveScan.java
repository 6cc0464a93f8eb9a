package io.fenceline.engine.bars.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.engine.bars.fold.KeyAggregator;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Node;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Computes aggregates that read the same rows, step by step from the current views. A step folds
 * the new bar, and revises earlier ones. If time advances finely enough, both happen ahead of the
 * as-of time, and only the keys that change in between delay the step. Not thread-safe.
 */
final class LiveScan {
  // The fractions of a bar that are left when the revisions, and then the new bar, are folded.
  private static final int REVISION_LEAD_DIVISOR = 5;
  private static final int NEW_BAR_LEAD_DIVISOR = 12;

  private final List<Node.Aggregate> aggregates;
  private final Schedule schedule;
  private final AggregatorKeys keys;
  private final Map<String, Long> reaches = new HashMap<>();
  private final List<LiveDataset> inputs;
  private final List<CellRow> newCells;
  private final KeyAggregator aggregator;
  private final CellReviser reviser;

  /** The slots that {@link #newCells} covers, and those of them that must be folded again. */
  private final BitSet foldedSlots = new BitSet();

  private final BitSet staleSlots = new BitSet();

  /** The slots whose changes since the last step were not marked, because of a lower demand. */
  private final BitSet unmarkedSlots = new BitSet();

  private KeySelection selection = KeySelection.NONE;
  private int lookbackBars;
  private long nextStep;
  private long releasedTime;

  LiveScan(
      List<Node.Aggregate> aggregates, Schedule schedule, long firstStep, AggregatorViews views) {
    this.aggregates = aggregates;
    this.schedule = schedule;
    keys = views.keys();
    Map<Input, Long> reachByInput = new InputUsage(aggregates).getReaches();
    reachByInput.forEach((input, reach) -> reaches.put(input.name(), reach));
    inputs = reachByInput.keySet().stream().map(views.datasets()).toList();
    newCells = aggregates.stream().map(_ -> new CellRow()).toList();
    aggregator = views.createAggregator(aggregates, newCells, schedule, staleSlots, false);
    reviser = new CellReviser(aggregates, schedule, views);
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
    return findExpiryTime(
        schedule, nextStep - lookbackBars, requireNonNull(reaches.get(datasetName)));
  }

  List<LiveDataset> getInputs() {
    return inputs;
  }

  /** Returns the index of an aggregate that gives the same updates, or -1. */
  int findAggregate(Node.Aggregate aggregate, Schedule other) {
    boolean hasSameSteps =
        other.getDelay() == schedule.getDelay()
            && other.getBarStep() == schedule.getBarStep()
            && Objects.equals(other.getCalendar(), schedule.getCalendar());
    return hasSameSteps ? aggregates.indexOf(aggregate) : -1;
  }

  /** Sets the keys to compute, and the greatest age to revise. The views are as of {@code time}. */
  void setDemand(KeySelection newSelection, int newLookbackBars, long time) {
    BitSet addedSlots = newSelection.listSlots(keys);
    if (newLookbackBars <= lookbackBars) {
      addedSlots.andNot(selection.listSlots(keys));
    }
    selection = newSelection;
    lookbackBars = newLookbackBars;
    if (!addedSlots.isEmpty()) {
      reviser.discardSummaries();
      staleSlots.or(addedSlots);
      if (time > getLastAsOfTime()) {
        unmarkedSlots.or(addedSlots);
      }
    }
  }

  /** Tells whether the next step would lack revisions that {@link #setDemand} has asked for. */
  boolean hasMissedChanges() {
    return !unmarkedSlots.isEmpty();
  }

  /** Marks a few keys' changes that arrived while they, or their older bars, were not in demand. */
  void markMissedChanges() {
    reviser.discardSummaries();
    for (int slot : unmarkedSlots.stream().limit(AggregatorLock.SLICE_KEY_COUNT).toArray()) {
      for (LiveDataset dataset : inputs) {
        dataset
            .getView()
            .listChangedTimes(slot, getLastAsOfTime(), time -> markChanged(slot, time));
      }
      unmarkedSlots.clear(slot);
    }
  }

  /** Returns the as-of time of the next step, or the maximum after the schedule's last bar. */
  long getNextAsOfTime() {
    return nextStep > schedule.getLastBar()
        ? Long.MAX_VALUE
        : BarRange.addSaturating(schedule.getBarEnd(nextStep), schedule.getDelay());
  }

  /** Returns the greatest event time at which a changed record can affect a folded cell. */
  long getFoldedTime() {
    return foldedSlots.isEmpty() ? releasedTime : schedule.getBarEnd(nextStep);
  }

  /** Notes a change before the view applies it. */
  void markChanged(int slot, long eventTime) {
    if (selection.contains(slot)) {
      staleSlots.set(slot);
      if (eventTime <= releasedTime) {
        reviser.markChanged(slot, eventTime);
      }
    }
  }

  /** Tells whether a lead time is in (oldTime, time]. */
  boolean isPreparationDue(long oldTime, long time) {
    return nextStep <= schedule.getLastBar()
        && IntStream.of(REVISION_LEAD_DIVISOR, NEW_BAR_LEAD_DIVISOR)
            .mapToLong(this::getLeadTime)
            .anyMatch(leadTime -> oldTime < leadTime && leadTime <= time);
  }

  /** Works ahead on the next step. The views are as of {@code time}. */
  void prepareStep(long time) {
    reviser.reviseChangedCells(nextStep - lookbackBars, nextStep);
    if (time >= getLeadTime(NEW_BAR_LEAD_DIVISOR)) {
      foldNewBar();
    }
  }

  /** Computes the next step, at whose as-of time the views must be. One update an aggregate. */
  List<BarUpdate> computeStep() {
    foldNewBar();
    reviser.reviseChangedCells(nextStep - lookbackBars, nextStep);
    List<BarUpdate> updates = newCells.stream().map(this::takeNewCells).toList();
    reviser.moveRevisionsTo(updates);
    foldedSlots.clear();
    unmarkedSlots.clear();
    moveToStep(nextStep + 1);
    return updates;
  }

  private long getLeadTime(int divisor) {
    return Schedule.subtractSaturating(getNextAsOfTime(), schedule.getBarDuration() / divisor);
  }

  private void foldNewBar() {
    BitSet unfoldedSlots = selection.listSlots(keys);
    unfoldedSlots.andNot(foldedSlots);
    staleSlots.and(foldedSlots);
    for (CellRow cells : newCells) {
      staleSlots.stream().forEach(cells::takeValue);
    }
    staleSlots.or(unfoldedSlots);
    aggregator.foldKeys(staleSlots, new BarRange(schedule, nextStep, 1, 0));
    foldedSlots.or(staleSlots);
    staleSlots.clear();
  }

  private BarUpdate takeNewCells(CellRow cells) {
    var update = new BarUpdate(nextStep, foldedSlots.cardinality());
    for (int slot = foldedSlots.nextSetBit(0); slot >= 0; slot = foldedSlots.nextSetBit(slot + 1)) {
      update.addCell(slot, cells.takeValue(slot));
    }
    return update;
  }

  private long getLastAsOfTime() {
    return BarRange.addSaturating(releasedTime, schedule.getDelay());
  }

  private void moveToStep(long step) {
    nextStep = step;
    boolean canRevise = step > schedule.getFirstBar() && step <= schedule.getLastBar();
    releasedTime = canRevise ? schedule.getBarEnd(step - 1) : Long.MIN_VALUE;
  }
}
