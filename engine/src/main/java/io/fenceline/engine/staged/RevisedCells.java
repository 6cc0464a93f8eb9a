package io.fenceline.engine.staged;

import io.fenceline.core.memory.MemoryUse;
import io.fenceline.flow.kernel.Tiles;
import java.util.Arrays;

/** The revisions of single cells, with the indexes of their steps and bars. Not thread-safe. */
final class RevisedCells {
  /** Each thread has a list for each leaf and result, with 20 bytes for a cell. */
  static final int MAX_COUNT = Math.clamp(MemoryUse.STAGE_ROWS.getLimit() / 160, 1 << 16, 1 << 22);

  int count;
  int[] steps = {};
  int[] bars = {};

  /** The positions of their keys among some tiles. */
  int[] positions = {};

  double[] values = {};

  void clear() {
    count = 0;
  }

  void addCell(int step, int bar, int position, double value) {
    if (count == steps.length) {
      grow(step);
    }
    steps[count] = step;
    bars[count] = bar;
    positions[count] = position;
    values[count++] = value;
  }

  private void grow(int newStep) {
    if (count >= MAX_COUNT && Arrays.stream(steps).anyMatch(step -> step != newStep)) {
      throw new RevisionLimitException();
    }
    steps = Arrays.copyOf(steps, Math.max(8, 2 * count));
    bars = Arrays.copyOf(bars, steps.length);
    positions = Arrays.copyOf(positions, steps.length);
    values = Arrays.copyOf(values, steps.length);
  }

  /**
   * Returns the indexes of the first {@code count} of {@code steps}, sorted stably. {@code starts},
   * which must be zeros, then has the start of each step and the count.
   */
  static int[] sortByStep(int[] steps, int count, int[] starts) {
    int[] order = new int[count];
    for (int cell = 0; cell < count; cell++) {
      starts[steps[cell]]++;
    }
    accumulateCounts(starts);
    for (int cell = count - 1; cell >= 0; cell--) {
      order[--starts[steps[cell]]] = cell;
    }
    return order;
  }

  /** Equals {@link #sortByStep} within each tile, and gives the tiles' {@code starts}. */
  int[] sortByTileAndStep(int stepCount, int[] starts) {
    int[] byStep = sortByStep(steps, count, new int[count == 0 ? 0 : stepCount]);
    int[] order = new int[count];
    for (int cell = 0; cell < count; cell++) {
      starts[positions[cell] / Tiles.WIDTH]++;
    }
    accumulateCounts(starts);
    for (int index = count - 1; index >= 0; index--) {
      order[--starts[positions[byStep[index]] / Tiles.WIDTH]] = byStep[index];
    }
    return order;
  }

  private static void accumulateCounts(int[] counts) {
    for (int index = 1; index < counts.length; index++) {
      counts[index] += counts[index - 1];
    }
  }
}
