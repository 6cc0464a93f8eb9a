package io.fenceline.engine.staged;

import io.fenceline.engine.bars.BarSource;
import io.fenceline.flow.kernel.Tiles;
import java.util.ArrayList;
import java.util.List;

/**
 * One result of a stage over one chunk of steps, by rows. Keys are in the order of the tiles.
 * Several threads may write it, and then one may read it.
 */
final class StagedColumn {
  /** The revisions that one thread has found, with their order by step. */
  private record SortedCells(RevisedCells cells, int[] order, int[] starts) {}

  private static final int PREFETCHED_BAR_COUNT = 128;

  final SeriesLayout layout;

  /** The bars before it were read in the previous chunk, so that only their revisions are kept. */
  private final int firstStoredBar;

  private final KeyTiles keys;
  private final double[][] rows;
  private final List<Writer> writers = new ArrayList<>();
  private final List<SortedCells> revisions = new ArrayList<>();

  StagedColumn(SeriesLayout layout, long previousStep, KeyTiles keys, TileBuffers buffers) {
    this.keys = keys;
    this.layout = layout;
    firstStoredBar = layout.axis().findCeiling(previousStep + 1);
    rows = new double[layout.getBarCount()][];
    for (int bar = firstStoredBar; bar < rows.length; bar++) {
      rows[bar] = keys.acquireRow(buffers);
    }
  }

  /** Writes the tiles of one thread. */
  final class Writer extends TileWriter {
    private final RevisionReplay replay = new RevisionReplay(inputs);
    private final int[] oldestBars = StagedColumn.this.layout.findOldestBars();
    private final RevisedCells cells = new RevisedCells();

    @SuppressWarnings("UnusedVariable") // Keeps the JIT from removing the loads.
    private long prefetchedBits;

    /** {@code input} must have the column's axis. */
    Writer(TileOperator input) {
      super(input);
      synchronized (writers) {
        writers.add(this);
      }
    }

    @Override
    void writeTile(TileSeries input, int tile, TileBuffers buffers) {
      for (int start = firstStoredBar; start < rows.length; start += PREFETCHED_BAR_COUNT) {
        int end = Math.min(rows.length, start + PREFETCHED_BAR_COUNT);
        prefetchedBits = prefetchVectors(start, end, tile);
        for (int bar = start; bar < end; bar++) {
          Tiles.copyVector(input.values, bar, rows[bar], tile);
        }
      }
      if (StagedColumn.this.layout.retention() == 0) {
        return;
      }
      replay.startTile(buffers);
      for (int revision = 0; revision < input.revisionCount; revision++) {
        int step = input.steps[revision];
        int bar = input.bars[revision];
        for (int lanes = Tiles.replaceVector(input.revisedValues, revision, replay.values[0], bar);
            lanes != 0 && bar >= oldestBars[step];
            lanes &= lanes - 1) {
          int lane = Integer.numberOfTrailingZeros(lanes);
          cells.addCell(
              step,
              bar,
              tile * Tiles.WIDTH + lane,
              input.revisedValues[revision * Tiles.WIDTH + lane]);
        }
      }
    }
  }

  /** The cache misses of loads overlap, and those of stores hardly do. */
  private long prefetchVectors(int startBar, int endBar, int tile) {
    long bits = 0;
    for (int bar = startBar; bar < endBar; bar++) {
      double[] row = rows[bar];
      bits ^=
          Double.doubleToRawLongBits(row[tile * Tiles.WIDTH])
              ^ Double.doubleToRawLongBits(row[(tile + 1) * Tiles.WIDTH - 1]);
    }
    return bits;
  }

  /** Runs after the last tile. */
  void finishColumn() {
    for (Writer writer : writers) {
      RevisedCells cells = writer.cells;
      int[] starts = new int[layout.clock().getCount() + 1];
      revisions.add(
          new SortedCells(
              cells, RevisedCells.sortByStep(cells.steps, cells.count, starts), starts));
    }
    writers.clear();
  }

  /** Copies the values of {@code bar} at its base step. */
  void readBar(long bar, double[] row) {
    int index = layout.axis().findIndex(bar);
    if (index < firstStoredBar) {
      throw new IllegalStateException("A stage has not computed bar=" + bar);
    }
    keys.copyRow(rows[index], row);
  }

  /** See {@link BarSource#readRevisions}. */
  void readRevisions(long firstStep, long lastStep, long minBar, BarSource.RevisionSink sink) {

    int first = layout.clock().findCeiling(firstStep);
    int end = layout.clock().findCeiling(lastStep + 1);
    long[] bars = layout.axis().bars;
    for (SortedCells sorted : revisions) {
      RevisedCells cells = sorted.cells;
      for (int index = sorted.starts[first]; index < sorted.starts[end]; index++) {
        int cell = sorted.order[index];
        int slot = keys.slotsByPosition[cells.positions[cell]];
        if (bars[cells.bars[cell]] >= minBar && slot >= 0) {
          sink.accept(bars[cells.bars[cell]], slot, cells.values[cell]);
        }
      }
    }
  }
}
