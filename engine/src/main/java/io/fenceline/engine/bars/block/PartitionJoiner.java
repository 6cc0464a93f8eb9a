package io.fenceline.engine.bars.block;

import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.PresenceBits;
import io.fenceline.flow.kernel.Rows;
import java.util.Arrays;
import java.util.List;

/**
 * Reads a bar of all partitions of a block of numbers. It expands their rows one after another with
 * vectors, and then writes the result once and in order, where each partition by itself would write
 * a few cells in every cache line. Not thread-safe.
 */
final class PartitionJoiner {
  /** For each slot, the index of its cell in {@link #cells}. */
  private final int[] cellIndexes;

  /** A null for the slots without a key, and then the partitions' padded rows. */
  private double[] cells = {Double.NaN};

  // The bitmap and the values of one sparse row.
  private long[] words = {};
  private double[] values = {};

  private List<BlockPartition> partitions = List.of();

  PartitionJoiner(int slotCount) {
    cellIndexes = new int[slotCount];
  }

  /** Selects the block that {@link #readBar} reads. {@code maps} has a map for each partition. */
  void setBlock(List<BlockPartition> newPartitions, List<SlotMap> maps) {
    partitions = newPartitions;
    Arrays.fill(cellIndexes, 0);
    int start = 1;
    for (SlotMap map : maps) {
      for (int index = 0; index < map.slots.length; index++) {
        cellIndexes[map.slots[index]] = start + map.keys[index];
      }
      start += Lanes.padLength(map.slotsByKey.length);
      if (words.length < map.keyWords.length) {
        words = new long[map.keyWords.length];
        values = new double[words.length * Long.SIZE + Lanes.MAX_COUNT];
      }
    }
    cells = cells.length < start ? Arrays.copyOf(cells, start) : cells;
  }

  /** Overwrites {@code row} with the first release of {@code bar}. */
  void readBar(long bar, double[] row) {
    int start = 1;
    for (BlockPartition partition : partitions) {
      int width = Lanes.padLength(partition.getKeyCount());
      if (partition.isDense(bar)) {
        partition.copyDenseRow(bar, cells, start);
      } else {
        partition.copyWords(bar, 0, Math.ceilDiv(width, Long.SIZE), words, values);
        PresenceBits.expandValues(values, words, cells, start, width);
      }
      start += width;
    }
    Rows.gatherValues(cells, cellIndexes, row, cellIndexes.length);
  }
}
