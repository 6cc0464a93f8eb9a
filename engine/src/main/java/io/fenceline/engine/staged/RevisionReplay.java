package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;

/** Moves an operator's inputs, which have one axis, from step to step. Not thread-safe. */
final class RevisionReplay {
  static final int NO_STEP = Integer.MAX_VALUE;

  /** By input, its bars as of the last applied step. The spare vector is null. */
  final double[][] values;

  private final TileOperator[] inputs;
  private final int barCount;

  /** For each input, the index of the first that is the same operator. */
  private final int[] firstIndexes;

  private final int[] cursors;
  private int[] changedBars = new int[64];
  private int nextStep;

  RevisionReplay(TileOperator[] inputs) {
    this.inputs = inputs;
    barCount = inputs[0].layout.getBarCount();
    values = new double[inputs.length][];
    cursors = new int[inputs.length];
    List<TileOperator> list = List.of(inputs);
    firstIndexes = Arrays.stream(inputs).mapToInt(list::indexOf).toArray();
  }

  /** Starts at the base values. It uses a scratch tile of {@code buffers} for each input. */
  void startTile(TileBuffers buffers) {
    nextStep = NO_STEP;
    for (int index = 0; index < inputs.length; index++) {
      TileSeries series = inputs[index].output;
      if (firstIndexes[index] < index) {
        values[index] = values[firstIndexes[index]];
        cursors[index] = series.revisionCount;
        continue;
      }
      values[index] = series.values;
      cursors[index] = 0;
      if (series.revisionCount > 0) {
        nextStep = Math.min(nextStep, series.steps[0]);
        if (series.readerCount > 1) {
          values[index] = buffers.getScratchTile(index, barCount + 1);
          Tiles.copyVectors(series.values, 0, values[index], 0, barCount);
        }
      }
      Tiles.fillVectors(values[index], barCount, barCount + 1, Double.NaN);
    }
  }

  /** Returns the next step that has revisions, or {@link #NO_STEP}. */
  int getNextStep() {
    return nextStep;
  }

  /** Applies that step, and returns the number of changed bars, which can have repeats. */
  int applyStep() {
    int step = nextStep;
    int changedCount = 0;
    nextStep = NO_STEP;
    for (int index = 0; index < inputs.length; index++) {
      TileSeries series = inputs[index].output;
      int start = cursors[index];
      int cursor = start;
      while (cursor < series.revisionCount && series.steps[cursor] == step) {
        cursor++;
      }
      if (cursor > start) {
        changedBars = IntArrays.grow(changedBars, changedCount + cursor - start);
        changedCount = applyRevisions(series, start, cursor, values[index], changedCount);
        cursors[index] = cursor;
      }
      if (cursor < series.revisionCount) {
        nextStep = Math.min(nextStep, series.steps[cursor]);
      }
    }
    return changedCount;
  }

  private int applyRevisions(
      TileSeries series, int start, int end, double[] tile, int firstChange) {
    int count = firstChange;
    if (series.revisedScalars.length > 0) {
      Tiles.broadcastValues(series.revisedScalars, series.bars, start, end, tile);
      System.arraycopy(series.bars, start, changedBars, count, end - start);
      return count + end - start;
    }
    for (int revision = start; revision < end; revision++) {
      int bar = series.bars[revision];
      changedBars[count] = bar;
      count += -Tiles.replaceVector(series.revisedValues, revision, tile, bar) >>> 31;
    }
    return count;
  }

  /** Returns the bars that {@link #applyStep} has counted, in an array that it reuses. */
  int[] getChangedBars() {
    return changedBars;
  }
}
