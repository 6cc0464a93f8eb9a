package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.kernel.series.ForwardFillKernel;
import java.util.Arrays;

/**
 * {@code ffill} over consecutive bars. It fills each bar of its input from the one before, and
 * after a revision goes on until a bar is unchanged.
 */
final class ForwardFillOperator extends LookbackOperator {
  /** By the input's bar, the oldest one from which it can take a value. */
  private final int[] firstSources;

  /** By the input's bar, the index of that bar in the output, or -1. */
  private final int[] outputBars;

  private final boolean hasConsecutiveBars;
  private final double[] previous = new double[2 * Tiles.WIDTH];
  private double[] sources = {};
  private double[] filled = {};
  private int filledCount;

  /** {@code firstSourceBars} has the oldest bar in scope for each bar of the input. */
  ForwardFillOperator(Spec spec, long[] firstSourceBars) {
    super(spec);
    BarAxis inputAxis = inputs[0].layout.axis();
    firstSources = Arrays.stream(firstSourceBars).mapToInt(inputAxis::findCeiling).toArray();
    outputBars = Arrays.stream(inputAxis.bars).mapToInt(layout.axis()::findIndex).toArray();
    int last = layout.getBarCount() - 1;
    hasConsecutiveBars = last < 0 || getInputBar(last) - getInputBar(0) == last;
  }

  private int getInputBar(int bar) {
    return observedBars[observations.ownPositions[bar]];
  }

  @Override
  void startTile(TileBuffers buffers) {
    sources = buffers.getScratchTile(1, firstSources.length + 1);
    filled = buffers.getScratchTile(2, firstSources.length + 1);
    filledCount = 0;
  }

  private void fillBars(int start, int end) {
    if (start == 0) {
      Tiles.fillVectors(sources, 0, 1, -1);
      Tiles.fillVectors(filled, 0, 1, Double.NaN);
    }
    ForwardFillKernel.fillVectors(replay.values[0], start, end, firstSources, sources, filled);
  }

  @Override
  void computeBars(int start, int end) {
    if (start == end) {
      return;
    }
    fillBars(filledCount, getInputBar(end - 1) + 1);
    filledCount = getInputBar(end - 1) + 1;
    if (hasConsecutiveBars) {
      Tiles.copyVectors(filled, getInputBar(start), output.values, start, end - start);
    } else {
      super.computeBars(start, end);
    }
  }

  @Override
  void computeBar(int bar, int target) {
    output.storeVector(filled, getInputBar(bar), target);
  }

  @Override
  void reviseInputs(int[] inputBars, int count) {
    for (int index = 0; index < count; index++) {
      refillBars(inputBars[index]);
    }
  }

  private void refillBars(int inputBar) {
    for (int bar = inputBar; bar < filledCount; bar++) {
      Tiles.copyVector(filled, bar, previous, 0);
      Tiles.copyVector(sources, bar, previous, 1);
      fillBars(bar, bar + 1);
      if (Tiles.replaceVector(filled, bar, previous, 0) != 0) {
        markStale(outputBars[bar]);
      } else if (Tiles.replaceVector(sources, bar, previous, 1) == 0) {
        return;
      }
    }
  }
}
