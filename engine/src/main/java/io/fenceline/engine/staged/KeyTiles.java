package io.fenceline.engine.staged;
import java.util.BitSet;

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
  private final boolean hasSlotOrder;

  /** Only {@code storedSlots} get a position. The others are null in a key-bound column. */
  KeyTiles(TileSource source, BitSet storedSlots) {
    partitions = source.listKeyPartitions().stream().map(slots -> Arrays.stream(slots).filter(storedSlots::get).toArray()).filter(slots -> slots.length > 0).toList();
    tileCount =
        partitions.stream().mapToInt(slots -> Math.ceilDiv(slots.length, Tiles.WIDTH)).sum();
    slotsByPosition = new int[tileCount * Tiles.WIDTH];
    Arrays.fill(slotsByPosition, -1);
    positionsBySlot = new int[source.getKeyCount()];
    Arrays.fill(positionsBySlot, slotsByPosition.length);
 hasSlotOrder = partitions.size() == 1 && partitions.getFirst().length == positionsBySlot.length;
 int position = 0;
    for (int[] slots : partitions) {
      for (int slot : slots) {
        slotsByPosition[position] = slot;
        positionsBySlot[slot] = position++;
      }
      position = Math.ceilDiv(position, Tiles.WIDTH) * Tiles.WIDTH;
    }
  }

  /** Returns a row for all tiles, and a null after them. */
  double[] acquireRow(TileBuffers buffers) {
    double[] row = buffers.acquireTile(tileCount + 1);
    row[slotsByPosition.length] = Double.NaN;
    return row;
  }

  /** Copies {@code tileRow}, which is by position, to the slots of {@code result}. */
  void copyRow(double[] tileRow, double[] result) {
    if (hasSlotOrder) {
      System.arraycopy(tileRow, 0, result, 0, positionsBySlot.length);
    } else {
      Rows.gatherValues(tileRow, positionsBySlot, result, positionsBySlot.length);
    }
  }
}
