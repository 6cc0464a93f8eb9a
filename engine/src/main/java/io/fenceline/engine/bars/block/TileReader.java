package io.fenceline.engine.bars.block;

import io.fenceline.engine.bars.TileSource.TileRevisionSink;
import io.fenceline.engine.bars.fold.StringCodes;
import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.PresenceBits;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;

/** Transposes some keys of the blocks of one aggregate or column into tiles. Not thread-safe. */
final class TileReader {
  /** A partition of a block, as a source reads it. */
  record Partition(BlockPartition block, SlotMap map, StringCodes codes) {
    boolean hasStrings() {
      return block.getStrings().size() > 0;
    }

    /** Tiles are read on several threads, which share the source's strings. */
    double translateString(double value) {
      synchronized (codes) {
        return codes.translate(value);
      }
    }
  }

  private final int[] slots;
  private final int[] order;
  private final IdentityHashMap<SlotMap, SelectedKeys> keysByMap = new IdentityHashMap<>();
  private final long[] bars;
  private final double[][] tiles;

  // One row of the selected words: its bitmap, its stored values, and its values by offset.
  private long[] words = {};
  private double[] values = {};
  private double[] row = {};

  /** Creates a reader of the first release of {@code bars[i]} into the vector i of each tile. */
  TileReader(int[] slots, long[] bars, double[][] tiles) {
    this.slots = slots;
    order = IntStream.range(0, slots.length).toArray();
    IntArrays.stableSort(order, (left, right) -> Integer.compare(slots[left], slots[right]));
    this.bars = bars;
    this.tiles = tiles;
  }

  /** {@code series} has the partitions that can have the keys, by bucket and then by bar. */
  void readBars(List<List<Partition>> series) {
    boolean isOnlyBucket = series.size() == 1;
    int filledCount = 0;
    if (!isOnlyBucket) {
      filledCount = fillNulls(0, bars.length);
    }
    for (List<Partition> partitions : series) {
      for (Partition partition : partitions) {
        int start = findCeiling(partition.block.getFirstBar());
        int end = findCeiling(partition.block.getLastBar() + 1);
        if (start < end) {
          fillNulls(filledCount, start);
          readBlock(partition, start, end, isOnlyBucket);
          filledCount = Math.max(filledCount, end);
        }
      }
    }
    fillNulls(filledCount, bars.length);
  }

  void readRevisions(List<List<Partition>> series, long lastStep, TileRevisionSink sink) {
    int[] buffer = new int[1024];
    for (List<Partition> partitions : series) {
      for (Partition partition : partitions) {
        BlockPartition block = partition.block;
        if (findCeiling(block.getFirstRevisedBar()) < findCeiling(block.getLastBar() + 1)) {
          block.readRevisions(
              lastStep,
              selectKeys(partition),
              buffer,
              partition.hasStrings()
                  ? (step, bar, position, value) ->
                      sink.accept(step, bar, position, partition.translateString(value))
                  : sink);
        }
      }
    }
  }

  private int findCeiling(long bar) {
    int index = Arrays.binarySearch(bars, bar);
    return index < 0 ? ~index : index;
  }

  private int fillNulls(int start, int end) {
    for (double[] tile : tiles) {
      Tiles.fillVectors(tile, start, end, Double.NaN);
    }
    return end;
  }

  private SelectedKeys selectKeys(Partition partition) {
    return keysByMap.computeIfAbsent(partition.map, map -> new SelectedKeys(map, slots, order));
  }

  /** Without {@code isOnlyBucket}, it keeps the values of the keys that the block lacks. */
  private void readBlock(Partition partition, int start, int end, boolean isOnlyBucket) {
    SelectedKeys keys = selectKeys(partition);
    BlockPartition block = partition.block;
    int width = keys.wordCount * Long.SIZE;
    if (row.length <= width) {
      words = new long[keys.wordCount + 2];
      values = new double[width + Tiles.WIDTH];
      row = new double[width + 1];
    }
    if (isOnlyBucket && keys.layouts.length > 0 && !block.isCumulative() && Lanes.IS_WIDE) {
      for (int index = start; index < end; index++) {
        copyValues(partition, keys, bars[index]);
        Tiles.expandVectors(values, words, keys.layouts, tiles, index);
      }
      return;
    }
    Rows.fillValues(row, 0, width + 1, Double.NaN);
    long nextBar = block.getFirstBar();
    for (int index = start; index < end; index++) {
      if (block.isCumulative()) {
        for (; nextBar <= bars[index]; nextBar++) {
          copyValues(partition, keys, nextBar);
          overwriteCells(keys.wordCount);
        }
      } else {
        copyValues(partition, keys, bars[index]);
        PresenceBits.expandValues(values, words, row, 0, width);
      }
      if (isOnlyBucket) {
        gatherCells(keys.offsets, index);
      } else {
        addCells(keys.offsets, width, index);
      }
    }
  }

  private void copyValues(Partition partition, SelectedKeys keys, long bar) {
    int count = partition.block.copyWords(bar, keys.firstWord, keys.wordCount, words, values);
    for (int index = partition.hasStrings() ? 0 : count; index < count; index++) {
      values[index] = partition.translateString(values[index]);
    }
  }

  private void overwriteCells(int wordCount) {
    for (int wordIndex = 0, index = 0; wordIndex < wordCount; wordIndex++) {
      for (long word = words[wordIndex]; word != 0; word &= word - 1) {
        row[wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word)] = values[index++];
      }
    }
  }

  private void gatherCells(int[] offsets, int index) {
    for (int tile = 0; tile < tiles.length; tile++) {
      double[] target = tiles[tile];
      for (int lane = 0; lane < Tiles.WIDTH; lane++) {
        target[index * Tiles.WIDTH + lane] = row[offsets[tile * Tiles.WIDTH + lane]];
      }
    }
  }

  private void addCells(int[] offsets, int width, int index) {
    for (int position = 0; position < offsets.length; position++) {
      if (offsets[position] < width) {
        tiles[position / Tiles.WIDTH][index * Tiles.WIDTH + position % Tiles.WIDTH] =
            row[offsets[position]];
      }
    }
  }
}
