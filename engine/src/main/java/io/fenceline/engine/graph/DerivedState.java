package io.fenceline.engine.graph;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.kernel.series.History;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.operator.Scope;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;

/** A node whose row at a bar is a function of its arguments' rows at that bar and earlier ones. */
abstract class DerivedState extends NodeState {
  private static final int MAX_UNCOMPARED_REVISION_COUNT = 15;

  private final int reach;
  private final boolean isByTimeOfDay;
  private int uncomparedRevisionCount;
  private SlotSet affectedSlots = new SlotSet(selection);
  private SlotSet recentSlots = new SlotSet(selection);

  DerivedState(NodeSpec spec) {
    super(spec);
    reach = spec.reach();
    isByTimeOfDay = spec.isByTimeOfDay();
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
    return reach == 0 ? new int[] {0} : new int[0];
  }

  /** Visits the changes, with those of the regressors moved {@code horizon} bars forward. */
  final void forEachChangedObservation(int horizon, ObjLongConsumer<SlotSet> consumer) {
    for (int index = 0; index < arguments.length; index++) {
      int age = index == 0 ? 0 : horizon;
      arguments[index].changes.forEachBar(
          retention + reach, (slots, bar) -> consumer.accept(slots, bar + age));
    }
  }

  @Override
  final void reviseBars(long firstBar, long previousStep, long step) {
    long firstChangedBar = step;
    for (NodeState argument : arguments) {
      firstChangedBar = Math.min(firstChangedBar, argument.changes.getFirstBar());
    }
    int[] ages = getAges();
    if (isByTimeOfDay) {
      recomputeTimesOfDay(Math.max(firstChangedBar, firstBar - reach), firstBar, previousStep);
      return;
    }
    if (ages.length == 0) {
      recomputeReachedBars(Math.max(firstChangedBar, firstBar - reach), firstBar, previousStep);
      return;
    }
    for (long bar = Math.max(firstChangedBar, firstBar); bar <= previousStep; bar++) {
      affectedSlots.clear();
      for (int age : ages) {
        copyChangedSlots(bar - age, affectedSlots);
      }
      recomputeAffectedSlots(bar);
    }
  }

  /**
   * Recomputes each bar for the slots that changed within its reach. The bars are taken in periods
   * of that length, and a slot stays affected until the end of the period after its change.
   */
  private void recomputeReachedBars(long firstChangedBar, long firstBar, long lastBar) {
    recentSlots.clear();
    for (long start = firstChangedBar; start <= lastBar; start += reach + 1) {
      SlotSet expired = affectedSlots;
      expired.clear();
      affectedSlots = recentSlots;
      recentSlots = expired;
      for (long bar = start; bar <= Math.min(lastBar, start + reach); bar++) {
        copyChangedSlots(bar, affectedSlots);
        copyChangedSlots(bar, recentSlots);
        if (bar >= firstBar) {
          recomputeAffectedSlots(bar);
        }
      }
    }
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
                  schedule.getSession(bar) - schedule.getSession(Math.max(0, firstChangedBar)))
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
    if (!affectedSlots.isEmpty() && isNeeded(bar)) {
      reviseBar(bar, affectedSlots);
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

  /** Like {@link #readArguments}, with a value for every key's slot even if this node is global. */
  final double[][] getKeyRows(long bar, int horizon) {
    int width = context.keys.getWidth();
    double[][] rows = new double[arguments.length][];
    for (int index = 0; index < rows.length; index++) {
      double[] row = arguments[index].getRow(index == 0 ? bar : bar - horizon);
      rows[index] = row;
      if (row.length < width) {
        rows[index] = new double[width];
        Arrays.fill(rows[index], row[0]);
      }
    }
    return rows;
  }

  /** Returns the oldest bar that a lookback of consecutive bars covers at {@code bar}. */
  final long findFirstBarInScope(long bar, Lookback lookback) {
    long scopeStart =
        lookback.scope() == Scope.SESSION
            ? bar - context.schedule.getBarOfSession(bar)
            : context.schedule.getFirstBar();
    return Math.max(scopeStart, bar - lookback.barCount() + 1);
  }
}
