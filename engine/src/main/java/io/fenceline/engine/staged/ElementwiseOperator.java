package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.ElementwiseKernel;
import io.fenceline.flow.kernel.Tiles;
import java.util.Arrays;

/** Applies a kernel to all bars at once, and then to batches of the revised ones. */
final class ElementwiseOperator extends TileOperator {
  private final ElementwiseKernel kernel;
  private final RevisionReplay replay;
  private final OutputBatch batch = new OutputBatch();
  private final double[][] arguments;
  private final StepRevisions revised;

  /** The inputs must have the axis of {@code layout}. */
  ElementwiseOperator(SeriesLayout layout, ElementwiseKernel kernel, TileOperator... inputs) {
    super(layout, inputs);
    this.kernel = kernel;
    replay = new RevisionReplay(inputs);
    arguments = new double[inputs.length][];
    Arrays.setAll(arguments, _ -> OutputBatch.createRow());
    revised = new StepRevisions(layout);
  }

  @Override
  void computeTile(TileBuffers buffers) {
    Arrays.setAll(replay.values, index -> inputs[index].output.values);
    kernel.apply(replay.values, output.values, layout.getBarCount() * Tiles.WIDTH);
    if (layout.retention() == 0) {
      return;
    }
    replay.startTile(buffers);
    while (replay.getNextStep() != RevisionReplay.NO_STEP) {
      reviseStep(replay.getNextStep());
    }
    finishBatch();
  }

  private void reviseStep(int step) {
    revised.startStep(output, step);
    for (int index = 0, count = replay.applyStep(); index < count; index++) {
      int bar = replay.getChangedBars()[index];
      if (!revised.addBar(output, bar)) {
        continue;
      }
      int position = batch.addOutput(~(output.revisionCount - 1));
      for (int argument = 0; argument < arguments.length; argument++) {
        Tiles.copyVector(replay.values[argument], bar, arguments[argument], position);
      }
      if (batch.isFull()) {
        finishBatch();
      }
    }
  }

  private void finishBatch() {
    double[] values = batch.allocateRow();
    kernel.apply(arguments, values, batch.getCount());
    batch.storeValues(values, output);
  }
}
