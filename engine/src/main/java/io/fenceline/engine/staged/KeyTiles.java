package io.fenceline.engine.staged;

import io.fenceline.engine.bars.TileSource;
import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Tiles;
import java.util.Arrays;
import java.util.List;

/** Assigns the keys of a source to tiles. Each partition starts a new tile. Immutable. */
final class KeyTiles {
  final List<int[]> partitions;
  final int tileCount;

  /** By position among all tiles, a slot or -1. */
  final int[] slotsByPosition;

  private final int[] positionsBySlot;

  KeyTiles(TileSource source) {
    partitions = source.listKeyPartitions().stream().filter(slots -> slots.length > 0).toList();
    tileCount =
        partitions.stream().mapToInt(slots -> Math.ceilDiv(slots.length, Tiles.WIDTH)).sum();
    slotsByPosition = new int[tileCount * Tiles.WIDTH];
    Arrays.fill(slotsByPosition, -1);
    positionsBySlot = new int[source.getKeyCount()];
    int position = 0;
    for (int[] slots : partitions) {
      for (int slot : slots) {
        slotsByPosition[position] = slot;
        positionsBySlot[slot] = position++;
      }
      position = Math.ceilDiv(position, Tiles.WIDTH) * Tiles.WIDTH;
    }
  }

  /** Copies {@code tileRow}, which is by position, to the slots of {@code result}. */
  void copyRow(double[] tileRow, double[] result) {
    if (partitions.size() == 1) {
      System.arraycopy(tileRow, 0, result, 0, positionsBySlot.length);
    } else {
      Rows.gatherValues(tileRow, positionsBySlot, result, positionsBySlot.length);
    }
  }
}
