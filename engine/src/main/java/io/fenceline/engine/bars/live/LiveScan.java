package io.fenceline.engine.bars.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.KeyAggregator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Computes series that read the same rows, step by step from the current views. A step folds the
 * new bar, and revises earlier ones. If time advances finely enough, both happen ahead of the as-of
 * time, and only the keys that change in between delay the step. Not thread-safe.
 */
final class LiveScan {
  /** The new bar is folded this long before its as-of time, or half the delay if that is more. */
  private static final long NEW_BAR_LEAD = 85 * Times.MILLISECOND;

  private static final int MIN_BARS_PER_LEAD = 12;

  private final List<Series> group;
  private final Series first;
  private final int[] horizons;
  private final int maxHorizon;
  private final AggregatorViews views;
  private final KeySelection selection;
  private final int shardIndex;
  private final int shardCount;
  private final List<CellRow> newCells;
  private final KeyAggregator aggregator;
  private final CellReviser reviser;

  /** The slots that {@link #newCells} covers, and those of them that must be folded again. */
  private final BitSet foldedSlots = new BitSet();

  private final BitSet staleSlots = new BitSet();

  /** The slots that changed just before the last as-of time, which are not worth folding ahead. */
  private final BitSet busySlots = new BitSet();

  private boolean isFoldedAhead;
  private long nextStep;
  private long releasedTime;

  /** The time that was left until the as-of time when the revisions were last folded. */
  private long remainingNanos;

  /**
   * Starts at the first step after {@code time}, for the slots whose remainder by {@code
   * shardCount} is {@code shardIndex}. The group's demands have the same keys.
   */
  LiveScan(
      List<Series> group,
      Map<Series, Demand> demands,
      int shardIndex,
      int shardCount,
      long time,
      AggregatorViews views) {
    this.shardIndex = shardIndex;
    this.shardCount = shardCount;
    this.group = group;
    this.views = views;
    first = group.getFirst();
    horizons =
        group.stream().mapToInt(each -> requireNonNull(demands.get(each)).horizon()).toArray();
    maxHorizon = Arrays.stream(horizons).max().orElseThrow();
    selection = views.context().keys().selectKeys(requireNonNull(demands.get(first)).keys());
    newCells = group.stream().map(_ -> new CellRow()).toList();
    aggregator = views.createAggregator(group, newCells, staleSlots, false);
    reviser = new CellReviser(group, views);
    moveToStep(first.findNextStep(time));
  }

  List<Series> getGroup() {
    return group;
  }

  /** Returns the as-of time of the next step, or the maximum after the schedule's last bar. */
  long getNextAsOfTime() {
    return first.getAsOfTime(nextStep);
  }

  /** Returns the time after which a change is a revision for the next step. */
  long getLastAsOfTime() {
    return releasedTime == Long.MIN_VALUE ? Long.MAX_VALUE : first.getAsOfTime(nextStep - 1);
  }

  long getNextBarStart() {
    return first.getBarStart(nextStep);
  }

  /** Returns the start of the oldest bar that the next step can revise. */
  long getLookbackStart() {
    return first.getBarStart(nextStep - maxHorizon);
  }

  /** Returns the time from a bar's start to its first release. */
  long getOpenDuration() {
    return BarRange.addSaturating(first.schedule().getBarDuration(), first.schedule().getDelay());
  }

  /** Returns the greatest event time at which a changed record can affect a folded cell. */
  long getFoldedTime() {
    return isFoldedAhead ? first.schedule().getBarEnd(nextStep) : releasedTime;
  }

  /** Notes a change before the view applies it. */
  void markChanged(int slot, long eventTime) {
    if (slot % shardCount == shardIndex
        && selection.contains(slot)
        && reviser.canReachLookback(slot, eventTime)) {
      staleSlots.set(slot);
      if (eventTime <= releasedTime && maxHorizon > 0) {
        reviser.markChanged(slot, eventTime);
      }
    }
  }

  /** Tells whether {@link #prepareStep} is worth its cost at {@code time}. */
  boolean isPreparationDue(long time) {
    return getNextAsOfTime() < Long.MAX_VALUE
        && (isNewBarDue(time) || getNextAsOfTime() - time <= remainingNanos / 2);
  }

  /** Works ahead on the next step. The views are as of {@code time}. */
  void prepareStep(long time) {
    remainingNanos = getNextAsOfTime() - time;
    reviser.reviseChangedCells();
    if (isNewBarDue(time)) {
      staleSlots.clear();
      foldNewBar(busySlots);
      isFoldedAhead = true;
    }
  }

  /**
   * Computes the next step, at whose as-of time the views must be. One unfinished update a series.
   */
  List<BarUpdate> computeStep() {
    busySlots.clear();
    if (isFoldedAhead) {
      busySlots.or(staleSlots);
    }
    foldNewBar(new BitSet());
    isFoldedAhead = false;
    reviser.reviseChangedCells();
    List<BarUpdate> updates = new ArrayList<>();
    for (int index = 0; index < horizons.length; index++) {
      var update = new BarUpdate(nextStep, nextStep - horizons[index]);
      CellRow cells = newCells.get(index);
      foldedSlots.stream().forEach(slot -> update.addCell(slot, cells.takeValue(slot)));
      updates.add(update);
    }
    reviser.moveRevisionsTo(updates);

    foldedSlots.clear();
    moveToStep(nextStep + 1);
    return updates;
  }

  private boolean isNewBarDue(long time) {
    Schedule schedule = first.schedule();
    long lead =
        Math.min(
            schedule.getBarDuration() / MIN_BARS_PER_LEAD,
            Math.max(NEW_BAR_LEAD, schedule.getDelay() / 2));
    return !isFoldedAhead && getNextAsOfTime() - time <= lead;
  }

  private void foldNewBar(BitSet skippedSlots) {
    BitSet unfoldedSlots = selection.listSlots(views.context().keys());
    for (int slot = unfoldedSlots.nextSetBit(0);
        slot >= 0;
        slot = unfoldedSlots.nextSetBit(slot + 1)) {
      unfoldedSlots.set(slot, slot % shardCount == shardIndex);
    }
    unfoldedSlots.andNot(foldedSlots);
    unfoldedSlots.andNot(skippedSlots);
    staleSlots.and(foldedSlots);
    for (CellRow cells : newCells) {
      staleSlots.stream().forEach(cells::takeValue);
    }
    staleSlots.or(unfoldedSlots);
    aggregator.foldKeys(staleSlots, new BarRange(first.schedule(), nextStep, 1, 0));
    foldedSlots.or(staleSlots);
    staleSlots.clear();
  }

  private void moveToStep(long step) {
    Schedule schedule = first.schedule();
    nextStep = step;
    boolean canRevise = step > schedule.getFirstBar() && step <= schedule.getLastBar();
    releasedTime = canRevise ? schedule.getBarEnd(step - 1) : Long.MIN_VALUE;
    remainingNanos = schedule.getBarDuration();
    reviser.setLookback(Math.max(schedule.getFirstBar(), step - maxHorizon), step);
  }
}
