package io.fenceline.engine.staged;

import io.fenceline.core.schedule.Schedule;
import io.fenceline.engine.graph.Sessions;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.operator.Scope;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The bars that a time-series operator reads, in a sequence in which the lookback of each output is
 * a range of positions. With {@code scope = "time_of_day"}, each time of day is a part of that
 * sequence. Immutable.
 */
final class Observations {
  /** By position, a bar. One before the calendar stands for a bar that a session lacks. */
  final long[] bars;

  /** The indexes of the outputs, in the order of their ranges. */
  final int[] order;

  // By output, its range, and the position of its own bar, which follows the range of a refit.
  final int[] starts;
  final int[] ends;
  final int[] ownPositions;

  Observations(Schedule schedule, long[] outputBars, Lookback lookback, boolean refitsEachSession) {
    var sessions = new Sessions(schedule);
    order = new int[outputBars.length];
    Arrays.setAll(order, index -> index);
    starts = new int[order.length];
    ends = new int[order.length];
    ownPositions = new int[order.length];
    var list = new LongArrayList();
    if (lookback.scope() == Scope.TIME_OF_DAY) {
      listTimesOfDay(sessions, outputBars, lookback.barCount(), list);
    } else {
      for (int output = 0; output < order.length; output++) {
        long bar = outputBars[output];
        long end = refitsEachSession ? bar - sessions.getBarOfSession(bar) : bar + 1;
        long start =
            end <= schedule.getFirstBar() ? end : sessions.findFirstBarInScope(end - 1, lookback);
        for (long each = list.isEmpty() ? start : Math.max(start, list.topLong() + 1);
            each <= bar;
            each++) {
          list.add(each);
        }
        ownPositions[output] = list.size() - 1;
        starts[output] = ownPositions[output] - (int) (bar - start);
        ends[output] = ownPositions[output] - (int) (bar - end);
      }
    }
    bars = list.toLongArray();
  }

  private void listTimesOfDay(Sessions sessions, long[] outputBars, int count, LongArrayList list) {
    int[] numbers = Arrays.stream(outputBars).mapToInt(sessions::getBarOfSession).toArray();
    IntArrays.radixSortIndirect(order, numbers, /* stable= */ true);
    for (int rank = 0; rank < order.length; rank++) {
      int output = order[rank];
      int newCount = count;
      if (rank > 0 && numbers[order[rank - 1]] == numbers[output]) {
        int previousSession = sessions.getSession(outputBars[order[rank - 1]]);
        newCount = Math.min(count, sessions.getSession(outputBars[output]) - previousSession);
      }
      for (int age = newCount - 1; age >= 0; age--) {
        list.add(sessions.findBarOfAge(outputBars[output], age, Scope.TIME_OF_DAY));
      }
      ends[output] = list.size();
      starts[output] = ends[output] - count;
      ownPositions[output] = ends[output] - 1;
    }
  }

  /** Returns, by position, the index of its bar in {@code axis}, or else of the spare vector. */
  int[] findIndexes(BarAxis axis) {
    int[] indexes = new int[bars.length];
    for (int position = 0; position < bars.length; position++) {
      int index = axis.findIndex(bars[position]);
      indexes[position] = index < 0 ? axis.getCount() : index;
    }
    return indexes;
  }
}
