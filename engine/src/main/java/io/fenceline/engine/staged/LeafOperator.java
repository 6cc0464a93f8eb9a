package io.fenceline.engine.staged;

import io.fenceline.engine.bars.TileSource;
import io.fenceline.flow.kernel.Tiles;

/** Reads an aggregate or a column for a group of tiles, and then gives one tile after another. */
final class LeafOperator extends TileOperator implements TileSource.TileRevisionSink {

  private final TileSource source;
  private final int sourceIndex;
  private final int[] earlierBarCounts;
  private final int[] oldestBars;
  private final RevisedCells cells = new RevisedCells();
  private double[][] tiles = {};
  private int nextTile;

  /** The indexes of the cells, by tile and step. */
  private int[] order = {};

  private int[] tileStarts = {};

  LeafOperator(SeriesLayout layout, TileSource source, int sourceIndex, boolean isGlobal) {
    super(layout, isGlobal);
    this.source = source;
    this.sourceIndex = sourceIndex;
    earlierBarCounts = layout.countEarlierBars();
    oldestBars = layout.findOldestBars();
  }

  /** A global column has the one slot 0. */
  void loadGroup(int[] slots, double[][] groupTiles) {
    tiles = groupTiles;
    cells.clear();
    long[] steps = layout.clock().bars;
    if (layout.getBarCount() > 0) {
      source.readTiles(
          sourceIndex, layout.axis().bars, steps[steps.length - 1], slots, tiles, this);
    }
    tileStarts = new int[tiles.length + 1];
    order = cells.sortByTileAndStep(steps.length, tileStarts);
    nextTile = 0;
  }

  @Override
  public void accept(long step, long bar, int position, double value) {
    int index = layout.axis().findIndex(bar);
    int stepIndex = layout.clock().findCeiling(step);
    if (index >= earlierBarCounts[stepIndex]) {
      tiles[position / Tiles.WIDTH][index * Tiles.WIDTH + position % Tiles.WIDTH] = value;
    } else if (index >= oldestBars[stepIndex]) {
      cells.addCell(stepIndex, index, position, value);
    }
  }

  @Override
  void computeTile(TileBuffers buffers) {
    double[] values = tiles[nextTile];
    output.values = values;
    int start = tileStarts[nextTile++];
    int end = tileStarts[nextTile];
    for (int index = start; index < end; index++) {
      int cell = order[index];
      swapCell(cell, values);
      int revision = output.addRevision(cells.steps[cell], cells.bars[cell]);
      Tiles.copyVector(values, cells.bars[cell], output.revisedValues, revision);
    }
    // Swapping again, in reverse order, restores the base values.
    for (int index = end - 1; index >= start; index--) {
      swapCell(order[index], values);
    }
    if (isInvariant) {
      broadcastFirstLanes(values, layout.getBarCount());
      broadcastFirstLanes(output.revisedValues, output.revisionCount);
    }
  }

  private void swapCell(int cell, double[] values) {
    int index = cells.bars[cell] * Tiles.WIDTH + cells.positions[cell] % Tiles.WIDTH;
    double old = values[index];
    values[index] = cells.values[cell];
    cells.values[cell] = old;
  }

  private static void broadcastFirstLanes(double[] tile, int count) {
    for (int index = 0; index < count; index++) {
      Tiles.fillVectors(tile, index, index + 1, tile[index * Tiles.WIDTH]);
    }
  }
}
