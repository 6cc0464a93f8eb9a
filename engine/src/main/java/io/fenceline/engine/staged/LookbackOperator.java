package io.fenceline.engine.staged;

import io.fenceline.engine.graph.Sessions;
import io.fenceline.flow.kernel.series.Lookback;
import io.fenceline.flow.operator.Scope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A time-series operator. It computes the bars between two revised steps of its inputs in one run.
 * A revision marks the retained bars that it reaches, and each is computed again at the next step
 * that reads it.
 */
abstract class LookbackOperator extends TileOperator {
  /**
   * What each such operator is built from. The inputs have one axis.
   *
   * @param sessions not null if a step reads only the bars with its own number in their sessions
   */
  record Spec(
      SeriesLayout layout,
      TileOperator[] inputs,
      Lookback lookback,
      Observations observations,
      @Nullable Sessions sessions) {}

  final Lookback lookback;
  final Observations observations;
  final RevisionReplay replay;

  /** By position in the observations, the index of the inputs' vector. */
  final int[] observedBars;

  // By the inputs' bar, the range of the observations' order that reads it.
  private final int[] firstReaders;
  private final int[] endReaders;

  private final int[] earlierBarCounts;
  private final int[] oldestBars;

  // A step reads the bars of its own group.
  private final int[] groupsByBar;
  private final int[] groupsByStep;
  private final IntArrayList[] staleBarsByGroup;
  private final boolean[] isStale;
  private int staleCount;

  private int computedCount;
  private int oldestBar;

  LookbackOperator(Spec spec) {
    super(spec.layout, spec.inputs);
    lookback = spec.lookback;
    observations = spec.observations;
    replay = new RevisionReplay(inputs);
    observedBars = observations.findIndexes(inputs[0].layout.axis());
    firstReaders = new int[inputs[0].layout.getBarCount() + 1];
    endReaders = new int[firstReaders.length];
    int[] order = observations.order;
    for (int position = 0, first = 0, end = 0; position < observedBars.length; position++) {
      while (observations.ownPositions[order[first]] < position) {
        first++;
      }
      while (end < order.length && observations.starts[order[end]] <= position) {
        end++;
      }
      firstReaders[observedBars[position]] = first;
      endReaders[observedBars[position]] = end;
    }
    earlierBarCounts = layout.countEarlierBars();
    oldestBars = layout.findOldestBars();
    groupsByBar = findGroups(layout.axis(), spec.sessions);
    groupsByStep = findGroups(layout.clock(), spec.sessions);
    int maxGroup = Arrays.stream(groupsByStep).max().orElse(0);
    staleBarsByGroup = new IntArrayList[1 + Arrays.stream(groupsByBar).reduce(maxGroup, Math::max)];
    Arrays.setAll(staleBarsByGroup, _ -> new IntArrayList());
    isStale = new boolean[layout.getBarCount()];
  }

  private static int[] findGroups(BarAxis axis, @Nullable Sessions sessions) {
    return sessions == null
        ? new int[axis.getCount()]
        : Arrays.stream(axis.bars).mapToInt(sessions::getBarOfSession).toArray();
  }

  /** Forgets the previous tile. The scratch tiles below the number of inputs are taken. */
  abstract void startTile(TileBuffers buffers);

  /**
   * Computes {@code bar} from the replay's values, at the latest in {@link #finishReads}.
   *
   * @param target the bar itself for its base value, or the complement of a revision's index
   */
  abstract void computeBar(int bar, int target);

  /** Computes the base values of the bars [start, end), which follow all that it has computed. */
  void computeBars(int start, int end) {
    for (int bar = start; bar < end; bar++) {
      computeBar(bar, bar);
    }
  }

  /** Runs before the replay's values change. */
  void finishReads() {}

  /** Updates what it derived from the changed bars of the inputs, and marks their readers. */
  void reviseInputs(int[] inputBars, int count) {
    for (int index = 0; index < count && oldestBar < computedCount; index++) {
      markReaders(inputBars[index]);
    }
  }

  private void markReaders(int inputBar) {
    int[] order = observations.order;
    int first = firstReaders[inputBar];
    for (int rank = lookback.scope() == Scope.TIME_OF_DAY ? first : Math.max(first, oldestBar);
        rank < endReaders[inputBar] && order[rank] < computedCount;
        rank++) {
      markStale(order[rank]);
    }
  }

  /** Puts the stale bars of a step in the order that computes them fastest. */
  void sortBars(IntArrayList bars) {}

  /** Stores all outputs. */
  void finishTile() {}

  final void markStale(int bar) {
    if (bar >= oldestBar && bar < computedCount && !isStale[bar]) {
      isStale[bar] = true;
      staleBarsByGroup[groupsByBar[bar]].add(bar);
      staleCount++;
    }
  }

  @Override
  final void computeTile(TileBuffers buffers) {
    replay.startTile(buffers);
    startTile(buffers);
    computedCount = 0;
    for (int step = replay.getNextStep();
        step < groupsByStep.length;
        step = staleCount > 0 ? step + 1 : replay.getNextStep()) {
      runStep(step);
    }
    computeBars(computedCount, layout.getBarCount());
    finishTile();
    if (staleCount > 0) {
      Arrays.fill(isStale, false);
      Arrays.stream(staleBarsByGroup).forEach(IntArrayList::clear);
      staleCount = 0;
    }
  }

  private void runStep(int step) {
    computeBars(computedCount, earlierBarCounts[step]);
    computedCount = earlierBarCounts[step];
    oldestBar = oldestBars[step];
    if (step == replay.getNextStep()) {
      finishReads();
      int count = replay.applyStep();
      reviseInputs(replay.getChangedBars(), count);
    }
    IntArrayList staleBars = staleBarsByGroup[groupsByStep[step]];
    if (staleBars.isEmpty()) {
      return;
    }
    sortBars(staleBars);
    for (int index = 0; index < staleBars.size(); index++) {
      int bar = staleBars.getInt(index);
      isStale[bar] = false;
      if (bar >= oldestBar) {
        computeBar(bar, ~output.addRevision(step, bar));
      }
    }
    staleCount -= staleBars.size();
    staleBars.clear();
  }
}
