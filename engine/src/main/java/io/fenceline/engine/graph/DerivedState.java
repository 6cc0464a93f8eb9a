package io.fenceline.engine.graph;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.kernel.series.History;
import io.fenceline.flow.operator.Scope;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/** A node whose row at a bar is a function of its arguments' rows at that bar and earlier ones. */
abstract class DerivedState extends NodeState {
  private final int reach;

  DerivedState(NodeSpec spec) {
    super(spec);
    reach = spec.reach();
  }

  /** Runs before the slots of {@code bar} are selected, and may use the selection itself. */
  void prepareRow(long bar) {}

  /** Visits the changes, with those of the regressors moved {@code horizon} bars forward. */
  final void forEachChangedObservation(int horizon, ObjLongConsumer<BitSet> consumer) {
    for (int index = 0; index < arguments.size(); index++) {
      int age = index == 0 ? 0 : horizon;
      arguments.get(index).getChanges().forEach((bar, slots) -> consumer.accept(slots, bar + age));
    }
  }

  /** Computes the selected slots of {@code bar}. */
  abstract void computeRow(long bar, double[] result);

  /** Selects the slots whose values can depend on {@code changedSlots} of the arguments. */
  void selectDependentSlots(BitSet changedSlots) {
    selection.selectSlots(changedSlots);
  }

  /** Returns the only ages at which arguments are read, or an empty list for the whole reach. */
  List<Integer> getAges() {
    return reach == 0 ? List.of(0) : List.of();
  }

  @Override
  final void reviseBars(long firstBar, long previousStep, long step) {
    NavigableMap<Long, BitSet> affected = new TreeMap<>();
    List<Integer> ages = getAges();
    for (int age : ages.isEmpty() ? List.of(0) : ages) {
      for (NodeState argument : arguments) {
        argument
            .getChanges()
            .tailMap(firstBar - reach)
            .forEach(
                (bar, slots) -> affected.computeIfAbsent(bar + age, _ -> new BitSet()).or(slots));
      }
    }
    if (!ages.isEmpty()) {
      affected.subMap(firstBar, previousStep + 1).forEach(this::recomputeRow);
    } else if (!affected.isEmpty()) {
      recomputeReachedBars(affected, firstBar, previousStep);
    }
  }

  /** Recomputes each bar for the slots that changed within its reach, and possibly others. */
  private void recomputeReachedBars(
      NavigableMap<Long, BitSet> changed, long firstBar, long lastBar) {
    BitSet slots = new BitSet();
    changed.headMap(firstBar).values().forEach(slots::or);
    for (long bar = Math.max(firstBar, changed.firstKey()); bar <= lastBar; bar++) {
      Map.Entry<Long, BitSet> newest = Objects.requireNonNull(changed.floorEntry(bar));
      if (bar - newest.getKey() > reach) {
        slots.clear();
      } else {
        slots.or(newest.getValue());
        recomputeRow(bar, slots);
      }
    }
  }

  private void recomputeRow(long bar, BitSet changedSlots) {
    prepareRow(bar);
    selectDependentSlots(changedSlots);
    double[] values = selection.allocateRow();
    computeRow(bar, values);
    reviseRow(bar, values);
  }

  @Override
  final void appendBars(long firstBar, long step) {
    for (long bar = firstBar; bar <= step; bar++) {
      prepareRow(bar);
      selection.selectAll();
      computeRow(bar, getRow(bar));
    }
  }

  /** Returns the selected slots of the arguments, by their age from {@code bar}. */
  final History getHistory(long bar, Scope scope) {
    return new History() {
      @Override
      public int getArgumentCount() {
        return arguments.size();
      }

      @Override
      public double[] getRow(int argument, int age) {
        return selection.gatherRow(arguments.get(argument).getRow(findBarOfAge(bar, age, scope)));
      }
    };
  }

  final double[][] getArgumentRows(long bar) {
    return getHistory(bar, Scope.ALL).getRows(0);
  }

  /** Returns -1, which precedes a calendar's first bar, if the scope has no bar of that age. */
  final long findBarOfAge(long bar, int age, Scope scope) {
    if (scope == Scope.ALL) {
      return bar - age;
    }
    Schedule schedule = context.schedule;
    int number = schedule.getBarOfSession(bar);
    if (scope == Scope.SESSION) {
      return age > number ? -1 : bar - age;
    }
    int session = schedule.getSession(bar) - age;
    return session < 0 || number >= schedule.getBarCount(session)
        ? -1
        : schedule.getFirstBarOfSession(session) + number;
  }
}
