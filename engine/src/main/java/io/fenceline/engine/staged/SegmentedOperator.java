package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Tiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Joins the series that other programs have computed for a group of tiles, each over one segment of
 * the bars and with all revisions of those bars.
 */
final class SegmentedOperator extends TileOperator {
  private final int[] earlierBarCounts;
  private final int[] oldestBars;
  private final int[] stepStarts;

  /** By tile of the group, a series whose revisions are in step order only within a segment. */
  private final List<TileSeries> tiles = new ArrayList<>();

  private int nextTile;

  SegmentedOperator(SeriesLayout layout) {
    super(layout, /* isInvariant= */ false);
    earlierBarCounts = layout.countEarlierBars();
    oldestBars = layout.findOldestBars();
    stepStarts = new int[oldestBars.length + 1];
  }

  void startGroup(int tileCount, TileBuffers buffers) {
    while (tiles.size() < tileCount) {
      tiles.add(new TileSeries());
      tiles.getLast().values = buffers.acquireTile(layout.getBarCount() + 1);
    }
    tiles.forEach(series -> series.revisionCount = 0);
    nextTile = 0;
  }

  /** Returns the writer of {@code segment}, whose axis must be a range of this one's. */
  TileWriter createWriter(TileOperator segment) {
    int firstBar = layout.axis().findIndex(segment.layout.axis().bars[0]);
    int[] steps = layout.clock().findCeilings(segment.layout.clock(), 0);
    return new TileWriter(segment) {
      @Override
      void writeTile(TileSeries series, int tile, TileBuffers buffers) {
        TileSeries target = tiles.get(tile);
        Tiles.copyVectors(series.values, 0, target.values, firstBar, segment.layout.getBarCount());
        for (int revision = 0; revision < series.revisionCount; revision++) {
          int step = steps[series.steps[revision]];
          int bar = firstBar + series.bars[revision];
          if (step < oldestBars.length
              && bar >= Math.min(oldestBars[step], earlierBarCounts[step])) {
            target.storeVector(
                series.revisedValues,
                revision,
                bar >= earlierBarCounts[step] ? bar : ~target.addRevision(step, bar));
          }
        }
      }
    };
  }

  @Override
  void computeTile(TileBuffers buffers) {
    TileSeries joined = tiles.get(nextTile++);
    output.values = joined.values;
    if (joined.revisionCount == 0) {
      return;
    }
    Arrays.fill(stepStarts, 0);
    for (int revision : RevisedCells.sortByStep(joined.steps, joined.revisionCount, stepStarts)) {
      output.storeVector(
          joined.revisedValues,
          revision,
          ~output.addRevision(joined.steps[revision], joined.bars[revision]));
    }
  }
}
