package io.fenceline.engine.graph;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.kernel.series.History;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.operator.Scope;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** A node whose row at a bar is a function of its arguments' rows at that bar and earlier ones. */
abstract class DerivedState extends NodeState {
  private static final int MAX_UNCOMPARED_REVISION_COUNT = 15;
  private static final int[] CURRENT_AGE = {0};
  private static final int[] ALL_AGES = {};

  private final int reach;
  private final boolean readsOtherKeys;
  private final @Nullable DeferredRevisions deferred;
  private final boolean isByTimeOfDay;
  private final boolean refitsEachSession;
  private int uncomparedRevisionCount;
  private final SlotSet affectedSlots = new SlotSet(selection);

  DerivedState(NodeSpec spec) {
    super(spec);
    reach = spec.reach();
    deferred =
        spec.barNumbers() == null ? null : new DeferredRevisions(context.schedule, selection);
    isByTimeOfDay = spec.node().isByTimeOfDay();
    readsOtherKeys = spec.node().readsOtherKeys();
    refitsEachSession = spec.getMaxFitAge() > 0;
  }

  @Override
  void widenRows() {
    super.widenRows();
    if (deferred != null) {
      deferred.addAllSlots();
    }
  }

  /** Runs before the slots of {@code bar} are selected, and may use the selection itself. */
  void prepareRow(long bar) {}

  /** Computes the selected slots of {@code bar}. */
  abstract void computeRow(long bar, double[] result);

  /** Selects the slots that can depend on {@code changedSlots} of the arguments. */
  void selectDependentSlots(SlotSet changedSlots) {
    selection.selectSlots(changedSlots);
  }

  /**
   * Brings a retained bar up to date. After a revision that changed most cells, the next dense ones
   * are assumed to do so too, and are made in place without a comparison.
   */
  void reviseBar(long bar, SlotSet changedSlots) {
    prepareRow(bar);
    selectDependentSlots(changedSlots);
    if (selection.isDense() && uncomparedRevisionCount > 0) {
      uncomparedRevisionCount--;
      computeRow(bar, getRow(bar));
      changes.openBar(bar).addAllSlots();
      return;
    }
    double[] values = selection.allocateRow();
    computeRow(bar, values);
    reviseRow(bar, values);
    if (selection.getWidth() > 1 && changes.openBar(bar).isFull()) {
      uncomparedRevisionCount = MAX_UNCOMPARED_REVISION_COUNT;
    }
  }

  @Override
  void appendBar(long bar) {
    prepareRow(bar);
    selection.selectAll();
    computeRow(bar, getRow(bar));
  }

  /** Returns the only ages at which arguments are read, or none for the whole reach. */
  int[] getAges() {
    return reach == 0 ? CURRENT_AGE : ALL_AGES;
  }

  /** Visits the changes, with those of the regressors moved {@code horizon} bars forward. */
  final void forEachChangedObservation(int horizon, ObjLongConsumer<SlotSet> consumer) {
    for (int index = 0; index < arguments.length; index++) {
      forEachChangedObservation(index, horizon, consumer);
    }
  }

  final void forEachChangedObservation(
      int argument, int horizon, ObjLongConsumer<SlotSet> consumer) {
    int age = argument == 0 ? 0 : horizon;
    arguments[argument].changes.forEachBar(
        retention + reach, (slots, bar) -> consumer.accept(slots, bar + age));
  }

  @Override
  void reviseDeferredBars(long firstBar, long step) {
    if (deferred != null) {
      deferred.flushBars(
          firstBar,
          step,
          (slots, bar) -> {
            if (readsOtherKeys) {
              // A cross-section's shortcuts need the changes of this step alone.
              slots.addAllSlots();
            }
            reviseBar(bar, slots);
          });
    }
  }

  @Override
  void reviseBars(long firstBar, long previousStep, long step) {
    int[] ages = getAges();
    if (isByTimeOfDay) {
      recomputeTimesOfDay(findChangedBar(firstBar - reach), firstBar, previousStep);
    } else if (ages.length == 0) {
      recomputeReachedBars(firstBar, previousStep);
    } else {
      for (long bar = findAffectedBar(firstBar, ages);
          bar <= previousStep;
          bar = findAffectedBar(bar + 1, ages)) {
        affectedSlots.clear();
        for (int age : ages) {
          copyChangedSlots(bar - age, affectedSlots);
        }
        recomputeAffectedSlots(bar);
      }
    }
  }

  /** Returns the first bar from {@code bar} on in which an argument changed, or {@code NO_BAR}. */
  private long findChangedBar(long bar) {
    long first = ChangedCells.NO_BAR;
    for (NodeState argument : arguments) {
      first = Math.min(first, argument.changes.findNextBar(bar));
    }
    return first;
  }

  private long findAffectedBar(long bar, int[] ages) {
    long first = ChangedCells.NO_BAR;
    for (int age : ages) {
      long changedBar = findChangedBar(bar - age);
      first = changedBar == ChangedCells.NO_BAR ? first : Math.min(first, changedBar + age);
    }
    return first;
  }

  /** Recomputes each bar for the slots that changed within its reach. */
  private void recomputeReachedBars(long firstBar, long lastBar) {
    ActiveSlots active = context.activeSlots;
    active.clear(selection.getWidth());
    for (long bar = findChangedBar(firstBar - reach);
        bar <= lastBar;
        bar = active.reachesBar(bar + 1) ? bar + 1 : findChangedBar(bar + 1)) {
      for (NodeState argument : arguments) {
        SlotSet changed = argument.changes.findSlots(bar);
        if (changed != null && !changed.isEmpty()) {
          active.addSlots(changed, findLastReachedBar(bar));
        }
      }
      if (bar >= firstBar && isNeeded(bar)) {
        affectedSlots.clear();
        active.copySlots(bar, affectedSlots);
        recomputeAffectedSlots(bar);
      }
    }
  }

  Scope getScope() {
    return Scope.ALL;
  }

  /** Returns the newest bar whose lookback of consecutive bars covers {@code bar}. */
  final long findLastReachedBar(long bar) {
    return getScope() == Scope.SESSION
        ? Math.min(bar + reach, context.sessions.getLastBar(bar))
        : bar + reach;
  }

  /** A change reaches only the bars with its number in their sessions. */
  private void recomputeTimesOfDay(long firstChangedBar, long firstBar, long lastBar) {
    Schedule schedule = context.schedule;
    int sessionCount = reach / schedule.getMaxBarsPerSession();
    for (long bar = Math.max(firstChangedBar, firstBar); bar <= lastBar; bar++) {
      affectedSlots.clear();
      int maxAge =
          isNeeded(bar)
              ? Math.min(
                  sessionCount,
                  context.sessions.getSession(bar)
                      - schedule.getSession(Math.max(0, firstChangedBar)))
              : -1;
      for (int age = 0; age <= maxAge; age++) {
        copyChangedSlots(findBarOfAge(bar, age, Scope.TIME_OF_DAY), affectedSlots);
      }
      recomputeAffectedSlots(bar);
    }
  }

  private void copyChangedSlots(long bar, SlotSet target) {
    for (NodeState argument : arguments) {
      argument.changes.copySlots(bar, target);
    }
  }

  private void recomputeAffectedSlots(long bar) {
    if (affectedSlots.isEmpty() || !isNeeded(bar)) {
      return;
    }
    if (deferred == null) {
      reviseBar(bar, affectedSlots);
    } else {
      deferred.addSlots(bar, affectedSlots);
    }
  }

  /**
   * Returns the selected slots of the first argument at {@code bar}, and of the others before it.
   */
  final double[][] readArguments(long bar, int horizon) {
    double[][] rows = new double[arguments.length][];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = arguments[index].readValues(index == 0 ? bar : bar - horizon, selection);
    }
    return rows;
  }

  /** Returns the selected slots of the arguments, by their age from {@code bar}. */
  final History getHistory(long bar, Scope scope) {
    return new History() {
      @Override
      public int getArgumentCount() {
        return arguments.length;
      }

      @Override
      public double[] getRow(int argument, int age) {
        return selection.gatherRow(arguments[argument].getRow(findBarOfAge(bar, age, scope)));
      }
    };
  }

  /**
   * Returns the newest bar of the lookback at {@code bar}: with a refit, the last of the previous
   * session.
   */
  final long findLastFittedBar(long bar) {
    return refitsEachSession ? bar - context.sessions.getBarOfSession(bar) - 1 : bar;
  }

  final long findFirstBarInScope(long bar, Lookback lookback) {
    return context.sessions.findFirstBarInScope(bar, lookback);
  }
}
