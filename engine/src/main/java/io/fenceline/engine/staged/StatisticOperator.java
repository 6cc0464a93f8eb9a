package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Gives each key the value of its group in a {@link StatisticTable}. The input is the group. A step
 * revises a bar once for each of the tile's groups that it changes.
 */
final class StatisticOperator extends TileOperator {
  private final StatisticTable table;
  private final RevisionReplay replay;
  private final int[] oldestBars;

  /** The groups that the tile's keys have in any version, and their next unread revisions. */
  private final IntArrayList groups = new IntArrayList();

  private int[] cursors = {};
  private double[] current = {};

  StatisticOperator(SeriesLayout layout, StatisticTable table, TileOperator groupInput) {
    super(layout, groupInput);
    this.table = table;
    replay = new RevisionReplay(inputs);
    oldestBars = layout.findOldestBars();
  }

  @Override
  void computeTile(TileBuffers buffers) {
    TileSeries input = inputs[0].output;
    int barCount = layout.getBarCount();
    groups.clear();
    addGroups(input.values, barCount);
    addGroups(input.revisedValues, input.revisionCount);
    cursors = new int[groups.size()];
    Tiles.fillVectors(output.values, 0, barCount, Double.NaN);
    for (int group : groups) {
      for (int bar = 0; bar < barCount; bar++) {
        Tiles.fillLanes(output.values, bar, input.values, group, table.getBaseValue(bar, group));
      }
    }
    replay.startTile(buffers);
    current = buffers.getScratchTile(1, barCount);
    Tiles.copyVectors(output.values, 0, current, 0, barCount);
    for (int step = findNextStep(); step != RevisionReplay.NO_STEP; step = findNextStep()) {
      if (step == replay.getNextStep()) {
        reviseGroups(step);
      }
      for (int index = 0; index < cursors.length; index++) {
        cursors[index] = reviseValues(groups.getInt(index), cursors[index], step);
      }
    }
  }

  private void addGroups(double[] codes, int vectorCount) {
    int end = vectorCount * Tiles.WIDTH;
    for (int index = 0; index < end; index = findNewCode(codes, index + 1, end)) {
      if (!Double.isNaN(codes[index]) && !groups.contains((int) codes[index])) {
        groups.add((int) codes[index]);
      }
    }
  }

  /** Returns the first index from {@code start} on whose lane had another code one bar before. */
  private static int findNewCode(double[] codes, int start, int end) {
    if (start < Tiles.WIDTH) {
      return start;
    }
    int offset = Arrays.mismatch(codes, start, end, codes, start - Tiles.WIDTH, end - Tiles.WIDTH);
    return offset < 0 ? end : start + offset;
  }

  private int findNextStep() {
    int step = replay.getNextStep();
    for (int index = 0; index < cursors.length; index++) {
      RevisedCells revisions = table.getRevisions(groups.getInt(index));
      if (cursors[index] < revisions.count) {
        step = Math.min(step, revisions.steps[cursors[index]]);
      }
    }
    return step;
  }

  private void reviseGroups(int step) {
    for (int index = 0, count = replay.applyStep(); index < count; index++) {
      int bar = replay.getChangedBars()[index];
      for (int cell = bar * Tiles.WIDTH; cell < (bar + 1) * Tiles.WIDTH; cell++) {
        current[cell] = table.findValue(bar, replay.values[0][cell], step);
      }
      if (bar >= oldestBars[step]) {
        output.storeVector(current, bar, ~output.addRevision(step, bar));
      }
    }
  }

  /** Applies a group's revisions at {@code step} from {@code start} on, and returns their end. */
  private int reviseValues(int group, int start, int step) {
    RevisedCells revisions = table.getRevisions(group);
    int end = start;
    while (end < revisions.count && revisions.steps[end] == step) {
      end++;
    }
    int first = output.addRevisions(step, revisions.bars, start, end);
    Tiles.reviseLanes(
        current,
        replay.values[0],
        group,
        revisions.bars,
        revisions.values,
        start,
        end,
        output.revisedValues,
        first);
    return end;
  }
}
