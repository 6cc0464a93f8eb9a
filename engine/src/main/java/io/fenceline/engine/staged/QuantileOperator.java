package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import io.fenceline.flow.kernel.series.QuantileKernel;
import io.fenceline.flow.kernel.series.QuantileSamples;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/** Keeps the samples of one range of the observations, and moves them to each bar's range. */
final class QuantileOperator extends LookbackOperator {
  /** The samples' values, by position modulo their number. */
  private final double[][] sampledRows;

  private final QuantileSamples samples;
  private final int[] positionsByInputBar;
  private final double[] added = new double[Tiles.WIDTH];
  private final int nullBar;

  // The sampled range.
  private int start;
  private int end;

  QuantileOperator(Spec spec, QuantileKernel kernel) {
    super(spec);
    sampledRows = new double[lookback.barCount()][Tiles.WIDTH];
    samples = kernel.createSamples(sampledRows);
    samples.setWidth(Tiles.WIDTH);
    nullBar = inputs[0].layout.getBarCount();
    positionsByInputBar = new int[nullBar + 1];
    Arrays.fill(positionsByInputBar, -1);
    for (int position = 0; position < observedBars.length; position++) {
      positionsByInputBar[observedBars[position]] = position;
    }
  }

  @Override
  void startTile(TileBuffers buffers) {
    start = 0;
    end = 0;
  }

  @Override
  void reviseInputs(int[] inputBars, int count) {
    for (int index = 0; index < count; index++) {
      int position = positionsByInputBar[inputBars[index]];
      if (position >= start && position < end) {
        replaceRow(position, inputBars[index]);
      }
    }
    super.reviseInputs(inputBars, count);
  }

  @Override
  void sortBars(IntArrayList bars) {
    IntArrays.unstableSort(bars.elements(), 0, bars.size());
  }

  @Override
  void computeBar(int bar, int target) {
    moveSamples(observations.starts[bar], observations.ends[bar]);
    double[] values = target < 0 ? output.revisedValues : output.values;
    int offset = (target < 0 ? ~target : target) * Tiles.WIDTH;
    for (int lane = 0; lane < Tiles.WIDTH; lane++) {
      values[offset + lane] =
          samples.getSize(lane) < lookback.minCount() ? Double.NaN : samples.computeQuantile(lane);
    }
  }

  private void moveSamples(int newStart, int newEnd) {
    int distance = Math.max(Math.abs(newStart - start), Math.abs(newEnd - end));
    if (newStart >= end || newEnd <= start || distance > samples.estimateLoadCost()) {
      for (int position = newStart; position < newStart + sampledRows.length; position++) {
        int inputBar = position < newEnd ? observedBars[position] : nullBar;
        Tiles.copyVector(replay.values[0], inputBar, getRow(position), 0);
      }
      samples.loadSamples();
    } else {
      // A row that receives a new position needs no null in between.
      for (int position = Math.max(start, newEnd - sampledRows.length);
          position < newStart;
          position++) {
        replaceRow(position, nullBar);
      }
      for (int position = newEnd;
          position < Math.min(end, newStart + sampledRows.length);
          position++) {
        replaceRow(position, nullBar);
      }
      for (int position = newStart; position < start; position++) {
        replaceRow(position, observedBars[position]);
      }
      for (int position = end; position < newEnd; position++) {
        replaceRow(position, observedBars[position]);
      }
    }
    start = newStart;
    end = newEnd;
  }

  private void replaceRow(int position, int inputBar) {
    double[] row = getRow(position);
    Tiles.copyVector(replay.values[0], inputBar, added, 0);
    samples.replaceValues(row, added);
    Tiles.copyVector(added, 0, row, 0);
  }

  private double[] getRow(int position) {
    return sampledRows[position % sampledRows.length];
  }
}
