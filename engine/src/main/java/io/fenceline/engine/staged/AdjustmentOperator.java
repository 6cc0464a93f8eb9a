package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Nulls;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Tiles;
import java.util.Arrays;

/**
 * Multiplies the non-null ratios of the later bars, from the newest to the oldest. Only a step with
 * a new or revised ratio has other factors than the step before. The input has the same axis, which
 * has all bars from each one to the last step that reads it.
 */
final class AdjustmentOperator extends TileOperator {
  private final RevisionReplay replay;
  private final int[] earlierBarCounts;
  private final int[] oldestBars;
  private final double[] factors = new double[Tiles.WIDTH];

  AdjustmentOperator(SeriesLayout layout, TileOperator ratios) {
    super(layout, ratios);
    replay = new RevisionReplay(inputs);
    earlierBarCounts = layout.countEarlierBars();
    oldestBars = layout.findOldestBars();
  }

  @Override
  void computeTile(TileBuffers buffers) {
    Tiles.fillVectors(output.values, 0, layout.getBarCount(), 1);
    replay.startTile(buffers);
    for (int ratioStep = findRatioStep(0); ; ) {
      int step = Math.min(ratioStep, replay.getNextStep());
      if (step >= oldestBars.length) {
        return;
      }
      if (step == replay.getNextStep()) {
        replay.applyStep();
      }
      int end = layout.axis().findCeiling(layout.clock().bars[step] + 1);
      computeFactors(step, end);
      ratioStep = step == ratioStep ? findRatioStep(end) : ratioStep;
    }
  }

  /** Returns the base step of the first bar from {@code start} on that has a ratio. */
  private int findRatioStep(int start) {
    int end = layout.getBarCount() * Tiles.WIDTH;
    int index = Rows.findNumber(replay.values[0], start * Tiles.WIDTH, end);
    return index == end
        ? RevisionReplay.NO_STEP
        : layout.clock().findCeiling(layout.axis().bars[index / Tiles.WIDTH]);
  }

  private void computeFactors(int step, int end) {
    double[] ratios = replay.values[0];
    Arrays.fill(factors, 1);
    for (int bar = end - 1; bar >= oldestBars[step]; bar--) {
      if (bar >= earlierBarCounts[step]) {
        Tiles.copyVector(factors, 0, output.values, bar);
      } else {
        int revision = output.addRevision(step, bar);
        Tiles.copyVector(factors, 0, output.revisedValues, revision);
      }
      for (int lane = 0; lane < Tiles.WIDTH; lane++) {
        double ratio = ratios[bar * Tiles.WIDTH + lane];
        if (!Double.isNaN(ratio)) {
          factors[lane] = Nulls.toFiniteOrNull(factors[lane] * ratio);
        }
      }
    }
  }
}
