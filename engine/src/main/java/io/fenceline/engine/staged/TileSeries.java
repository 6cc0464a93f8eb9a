package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import java.util.Arrays;

/**
 * All versions of one expression for one tile of keys: a vector for each bar at its base step, and
 * a vector for each revision. Steps and bars are indexes into a {@link SeriesLayout}. Revisions are
 * in step order, follow their bar's base step, and may change nothing. Not thread-safe.
 */
final class TileSeries {
  /** Bounds a series at 18 MiB more than its bars. */
  static final int MAX_REVISION_COUNT = 1 << 18;

  /** A vector for each bar, and a spare one. */
  double[] values = {};

  int revisionCount;
  int[] steps = {};
  int[] bars = {};
  double[] revisedValues = {};

  /** In a series whose lanes are all equal, one lane of each revision. It is otherwise empty. */
  double[] revisedScalars = {};

  /** The operators that have not read this tile yet. The last one may overwrite the values. */
  int readerCount;

  /** Adds a revision, and returns the index of its vector, which the caller sets. */
  int addRevision(int step, int bar) {
    if (revisionCount == steps.length) {
      growRevisions();
    }
    steps[revisionCount] = step;
    bars[revisionCount] = bar;
    return revisionCount++;
  }

  /**
   * Adds a revision of each of {@code revisedBars[start..end)}, and returns the first one's index.
   */
  int addRevisions(int step, int[] revisedBars, int start, int end) {
    int first = revisionCount;
    for (int index = start; index < end; index++) {
      addRevision(step, revisedBars[index]);
    }
    return first;
  }

  /** {@code target} is a bar's index for its base value, or the complement of a revision's. */
  void storeVector(double[] source, int sourceIndex, int target) {
    Tiles.copyVector(
        source, sourceIndex, target < 0 ? revisedValues : values, target ^ (target >> 31));
  }

  /**
   * Prepares a series whose lanes are all equal for many replays: it drops the revisions that
   * change nothing, and copies one lane of the others.
   */
  void extractScalars() {
    double[] current = new double[values.length / Tiles.WIDTH];
    Arrays.setAll(current, bar -> values[bar * Tiles.WIDTH]);
    revisedScalars = new double[revisionCount];
    int count = 0;
    for (int revision = 0; revision < revisionCount; revision++) {
      double value = revisedValues[revision * Tiles.WIDTH];
      if (Double.compare(current[bars[revision]], value) != 0) {
        current[bars[revision]] = value;
        steps[count] = steps[revision];
        bars[count] = bars[revision];
        Tiles.copyVector(revisedValues, revision, revisedValues, count);
        revisedScalars[count++] = value;
      }
    }
    revisionCount = count;
  }

  private void growRevisions() {
    if (revisionCount >= MAX_REVISION_COUNT && steps[0] < steps[revisionCount - 1]) {
      throw new RevisionLimitException();
    }
    steps = Arrays.copyOf(steps, Math.max(256, 2 * revisionCount));
    bars = Arrays.copyOf(bars, steps.length);
    revisedValues = Arrays.copyOf(revisedValues, steps.length * Tiles.WIDTH);
  }
}
