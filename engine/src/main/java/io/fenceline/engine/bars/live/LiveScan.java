package io.fenceline.engine.bars.live;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.bars.fold.BarRange;
import io.fenceline.engine.bars.fold.InputUsage;
import io.fenceline.flow.plan.Upstream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes series that read the same rows, step by step from the current views. A step folds the
 * new bar, and revises earlier ones. If time advances finely enough, both happen ahead of the as-of
 * time, and only the keys that change in between delay the step. Not thread-safe.
 */
final class LiveScan {
  /** The new bar is folded this long before its as-of time, or half the delay if that is more. */
  private static final long NEW_BAR_LEAD = 85 * Times.MILLISECOND;

  private static final int MIN_BARS_PER_LEAD = 12;

  /** With this much time left, all keys are folded, so that a long bar is never folded at once. */
  private static final long MIN_EARLY_FOLD_LEAD = 2 * Times.SECOND;

  private final List<Series> group;
  private final Series first;
  private final int[] horizons;
  private final int maxHorizon;
  private final AggregatorViews views;
  private final KeySelection selection;
  private final int shardIndex;
  private final int shardCount;
  private final BitSet shardSlots = new BitSet();
  private final OpenBar openBar;
  private final CellReviser reviser;
  private final long firstStep;

  /** Set if it reads a flow without joins. A bar then needs only the newest window before it. */
  private final @Nullable Schedule upstreamSchedule;

  /** The slots that changed just before the last as-of time, which are not worth folding ahead. */
  private BitSet busySlots = new BitSet();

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
    openBar = new OpenBar(group, views);
    reviser = new CellReviser(group, horizons, views);
    Upstream upstream = first.aggregate().input().upstream();
    var usage = new InputUsage(group.stream().map(Series::aggregate).toList());
    upstreamSchedule = upstream == null || usage.hasJoins() ? null : upstream.getSchedule();
    firstStep = first.findNextStep(time);
    moveToStep(firstStep);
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

  /**
   * Returns the event time through which the next step needs no row of an input with {@code reach}.
   * The views are as of {@code time}.
   */
  long findExpiryTime(long reach, long time) {
    long lookbackStart = first.getBarStart(nextStep - maxHorizon);
    long expiryTime = Schedule.subtractSaturating(lookbackStart, reach);
    // In the first step, older rows can activate the states of language versions before 4.
    if (upstreamSchedule == null || nextStep == firstStep) {
      return expiryTime;
    }
    // The first releases of the lookback's bars can be folded again.
    long knownTime =
        Math.min(time, BarRange.addSaturating(lookbackStart, first.schedule().getDelay()));
    long newestWindow =
        Math.min(
            upstreamSchedule.findWindowAtOrBefore(lookbackStart),
            upstreamSchedule.findLastSealedWindow(knownTime));
    return newestWindow < upstreamSchedule.getFirstWindow()
        ? expiryTime
        : Math.max(expiryTime, upstreamSchedule.getWindowEnd(newestWindow) - 1);
  }

  /** Returns the time from a bar's start to its first release. */
  long getOpenDuration() {
    return BarRange.addSaturating(first.schedule().getBarDuration(), first.schedule().getDelay());
  }

  /** Returns the greatest event time at which a changed record can affect a folded cell. */
  long getFoldedTime() {
    return isFoldedAhead || openBar.hasFoldedCells()
        ? first.schedule().getBarEnd(nextStep)
        : releasedTime;
  }

  /** Notes a change before the view applies it. */
  void markChanged(String datasetName, int slot, long eventTime) {
    if (slot % shardCount == shardIndex
        && selection.contains(slot)
        && reviser.canReachLookback(slot, eventTime)) {
      openBar.markChanged(slot, eventTime);
      if (eventTime <= releasedTime && maxHorizon > 0) {
        reviser.markChanged(datasetName, slot, eventTime);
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
    BitSet slots = listSlots();
    if (isNewBarDue(time)) {
      slots.andNot(busySlots);
      isFoldedAhead = true;
    } else if (isFoldedAhead) {
      // A fold now would hide which keys change at the last moment.
      return;
    } else if (remainingNanos < MIN_EARLY_FOLD_LEAD) {
      slots.and(openBar.getLargeSlots());
    }
    foldNewBar(slots);
  }

  /** Computes the next step, at whose as-of time the views must be. One update a series. */
  List<BarUpdateBuilder> computeStep() {
    busySlots = isFoldedAhead ? openBar.listChangedSmallSlots() : new BitSet();
    foldNewBar(listSlots());
    isFoldedAhead = false;
    reviser.reviseChangedCells();
    List<BarUpdateBuilder> updates = new ArrayList<>();
    for (int index = 0; index < horizons.length; index++) {
      updates.add(new BarUpdateBuilder(nextStep, nextStep - horizons[index]));
    }
    openBar.emitFirstReleaseCells(updates, reviser);
    reviser.moveRevisionsTo(updates);
    moveToStep(nextStep + 1);
    return updates;
  }

  /** Call it once the updates of {@link #computeStep} have been passed on. */
  void releaseRevisions() {
    reviser.releaseMemory();
  }

  private boolean isNewBarDue(long time) {
    Schedule schedule = first.schedule();
    long lead =
        Math.min(
            schedule.getBarDuration() / MIN_BARS_PER_LEAD,
            Math.max(NEW_BAR_LEAD, schedule.getDelay() / 2));
    return !isFoldedAhead && getNextAsOfTime() - time <= lead;
  }

  private BitSet listSlots() {
    BitSet slots = selection.listSlots(views.context().keys());
    for (int slot = shardSlots.isEmpty() ? shardIndex : shardSlots.length() - 1 + shardCount;
        slot < slots.length();
        slot += shardCount) {
      shardSlots.set(slot);
    }
    slots.and(shardSlots);
    return slots;
  }

  private void foldNewBar(BitSet slots) {
    openBar.foldCells(slots, new BarRange(first.schedule(), nextStep, 1, 0));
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
