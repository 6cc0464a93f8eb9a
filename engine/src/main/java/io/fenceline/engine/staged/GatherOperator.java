package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Gives each bar the versions of one bar of its input, or null. That is a lag, a change of axis, or
 * with a retention of 0 a first release.
 */
final class GatherOperator extends TileOperator {
  /** For each run of consecutive sources: its first bar, and its first source or -1. */
  private final int[] runs;

  /** By the input's bar, the one that has its versions, or -1. */
  private final int[] targets;

  private final int[] earlierBarCounts;
  private final int[] oldestBars;

  /** No two of {@code sourceBars} may be the same bar of the input. */
  GatherOperator(SeriesLayout layout, TileOperator input, long[] sourceBars) {
    super(layout, input);
    targets = new int[input.layout.getBarCount()];
    Arrays.fill(targets, BarAxis.NO_INDEX);
    var list = new IntArrayList();
    for (int bar = 0, previous = 0; bar < sourceBars.length; bar++) {
      int source = input.layout.axis().findIndex(sourceBars[bar]);
      if (bar == 0 || source != (previous < 0 ? previous : previous + 1)) {
        list.add(bar);
        list.add(source);
      }
      if (source >= 0) {
        targets[source] = bar;
      }
      previous = source;
    }
    list.add(sourceBars.length);
    runs = list.toIntArray();
    // A first release can have another clock than its input, whose steps the revisions have.
    var inputSteps = new SeriesLayout(layout.axis(), input.layout.clock(), layout.retention());
    earlierBarCounts = inputSteps.countEarlierBars();
    oldestBars = inputSteps.findOldestBars();
  }

  @Override
  void computeTile(TileBuffers buffers) {
    TileSeries input = inputs[0].output;
    for (int run = 0; run + 2 < runs.length; run += 2) {
      int start = runs[run];
      int count = runs[run + 2] - start;
      if (runs[run + 1] < 0) {
        Tiles.fillVectors(output.values, start, start + count, Double.NaN);
      } else if (count == 1) {
        Tiles.copyVector(input.values, runs[run + 1], output.values, start);
      } else {
        Tiles.copyVectors(input.values, runs[run + 1], output.values, start, count);
      }
    }
    for (int revision = 0; revision < input.revisionCount; revision++) {
      int step = input.steps[revision];
      int bar = targets[input.bars[revision]];
      if (bar >= earlierBarCounts[step]) {
        Tiles.copyVector(input.revisedValues, revision, output.values, bar);
      } else if (bar >= oldestBars[step]) {
        int index = output.addRevision(step, bar);
        Tiles.copyVector(input.revisedValues, revision, output.revisedValues, index);
      }
    }
  }
}
