package io.fenceline.engine.bars.block;

import io.fenceline.engine.bars.TileSource;
import io.fenceline.flow.kernel.StoredRows;
import io.fenceline.flow.kernel.Tiles;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads one tile after another straight from the rows of blocks. A buffer for all tiles of a
 * partition would leave the level 2 cache before it is read. Not thread-safe.
 */
final class PartitionCursor implements TileSource.TileCursor {
  /** The rows of one block, which are the vectors from {@code start} on. */
  private record Span(StoredRows rows, int[] layouts, int start) {}

  private final List<Span> spans = new ArrayList<>();
  private final long[] bars;
  private int nextTile;

  PartitionCursor(long[] bars) {
    this.bars = bars;
  }

  /** Adds the bars with the indexes [start, end), which follow all earlier ones. */
  void addBlock(BlockPartition block, SelectedKeys keys, int start, int end) {
    if (keys.wordCount > 0) {
      spans.add(new Span(block.openRows(keys, bars, start, end), keys.layouts, start));
    }
  }

  @Override
  public void readNextTile(double[] tile) {
    int filledCount = 0;
    for (Span span : spans) {
      Tiles.fillVectors(tile, filledCount, span.start, Double.NaN);
      span.rows.expandNextKeys(span.layouts[nextTile], tile, span.start);
      filledCount = span.start + span.rows.getRowCount();
    }
    Tiles.fillVectors(tile, filledCount, bars.length, Double.NaN);
    nextTile++;
  }
}
