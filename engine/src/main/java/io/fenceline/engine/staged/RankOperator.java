package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.kernel.series.WindowKernels;

/** {@code ts_rank}: compares each bar with its whole lookback. */
final class RankOperator extends LookbackOperator {
  private final WindowKernels.Rank kernel;
  private final OutputBatch batch = new OutputBatch();
  private final double[][] rows = {
    OutputBatch.createRow(), OutputBatch.createRow(), OutputBatch.createRow()
  };

  RankOperator(Spec spec, WindowKernels.Rank kernel) {
    super(spec);
    this.kernel = kernel;
  }

  @Override
  void startTile(TileBuffers buffers) {}

  @Override
  void computeBar(int bar, int target) {
    WindowKernels.Rank.compareVectors(
        replay.values[0],
        observedBars[observations.ownPositions[bar]],
        observedBars,
        observations.starts[bar],
        observations.ends[bar],
        rows,
        batch.addOutput(target) * Tiles.WIDTH);
    if (batch.isFull()) {
      finishTile();
    }
  }

  @Override
  void finishTile() {
    double[] ranks = batch.allocateRow();
    kernel.computeRanks(rows[0], rows[1], rows[2], ranks, batch.getCount());
    batch.storeValues(ranks, output);
  }
}
