package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Gives each key the value of its group in a {@link StatisticTable}. The input is the group. */
final class StatisticOperator extends TileOperator {
  private final StatisticTable table;
  private final RevisionReplay replay;
  private final StepRevisions revised;

  /** The groups that the tile's keys have in any version, and their next unread revisions. */
  private final IntArrayList groups = new IntArrayList();

  private int[] cursors = {};
  private double[] current = {};

  StatisticOperator(SeriesLayout layout, StatisticTable table, TileOperator groupInput) {
    super(layout, groupInput);
    this.table = table;
    replay = new RevisionReplay(inputs);
    revised = new StepRevisions(layout);
  }

  @Override
  void computeTile(TileBuffers buffers) {
    TileSeries input = inputs[0].output;
    int barCount = layout.getBarCount();
    groups.clear();
    addGroups(input.values, barCount);
    addGroups(input.revisedValues, input.revisionCount);
    cursors = new int[groups.size()];
    for (int index = 0; index < barCount * Tiles.WIDTH; index++) {
      output.values[index] = table.getBaseValue(index / Tiles.WIDTH, input.values[index]);
    }
    replay.startTile(buffers);
    current = buffers.getScratchTile(1, barCount);
    Tiles.copyVectors(output.values, 0, current, 0, barCount);
    for (int step = findNextStep(); step != RevisionReplay.NO_STEP; step = findNextStep()) {
      reviseStep(step);
    }
  }

  private void addGroups(double[] codes, int vectorCount) {
    for (int index = 0; index < vectorCount * Tiles.WIDTH; index++) {
      boolean isRepeat = index >= Tiles.WIDTH && codes[index] == codes[index - Tiles.WIDTH];
      if (!isRepeat && !Double.isNaN(codes[index]) && !groups.contains((int) codes[index])) {
        groups.add((int) codes[index]);
      }
    }
  }

  private int findNextStep() {
    int step = replay.getNextStep();
    for (int index = 0; index < cursors.length; index++) {
      IntArrayList revisions = table.getRevisions(groups.getInt(index));
      if (cursors[index] < revisions.size()) {
        step = Math.min(step, table.revisions.steps[revisions.getInt(cursors[index])]);
      }
    }
    return step;
  }

  private void reviseStep(int step) {
    int firstRevision = output.revisionCount;
    revised.startStep(output, step);
    double[] codes = replay.values[0];
    for (int index = 0, count = step == replay.getNextStep() ? replay.applyStep() : 0;
        index < count;
        index++) {
      int bar = replay.getChangedBars()[index];
      for (int cell = bar * Tiles.WIDTH; cell < (bar + 1) * Tiles.WIDTH; cell++) {
        current[cell] = table.findValue(bar, codes[cell], step);
      }
      revised.addBar(output, bar);
    }
    RevisedCells cells = table.revisions;
    for (int index = 0; index < cursors.length; index++) {
      IntArrayList revisions = table.getRevisions(groups.getInt(index));
      int cursor = cursors[index];
      for (; cursor < revisions.size() && cells.steps[revisions.getInt(cursor)] == step; cursor++) {
        int cell = revisions.getInt(cursor);
        Tiles.fillLanes(
            current, cells.bars[cell], codes, cells.positions[cell], cells.values[cell]);
        revised.addBar(output, cells.bars[cell]);
      }
      cursors[index] = cursor;
    }
    for (int revision = firstRevision; revision < output.revisionCount; revision++) {
      Tiles.copyVector(current, output.bars[revision], output.revisedValues, revision);
    }
  }
}
