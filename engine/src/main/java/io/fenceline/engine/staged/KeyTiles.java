package io.fenceline.engine.staged;

import io.fenceline.flow.kernel.Rows;
import io.fenceline.flow.kernel.Tiles;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Assigns keys to tiles, and tiles to the groups that are read together. Immutable. */
final class KeyTiles {
  /** Some keys of one partition, and the index of their first tile. */
  record Group(int[] slots, int firstTile) {}

  final List<Group> groups = new ArrayList<>();

  /** By position among all tiles, a slot or -1. */
  final int[] slotsByPosition;

  private final int[] positionsBySlot;
  private final boolean hasSlotOrder;

  /**
   * Only the slots of {@code partitions} get a position. The others are null in a column.
   *
   * @param labels empty, or by slot a value. Keys with equal labels then share tiles if they can
   */
  KeyTiles(List<int[]> partitions, int keyCount, int maxGroupTileCount, double[] labels) {
    int tileCount = 0;
    for (int[] slots : partitions) {
      int count = Math.ceilDiv(slots.length, Tiles.WIDTH);
      int length = Tiles.WIDTH * Math.ceilDiv(count, Math.ceilDiv(count, maxGroupTileCount));
      for (int start = 0; start < slots.length; start += length) {
        int[] groupSlots = Arrays.copyOfRange(slots, start, Math.min(slots.length, start + length));
        if (labels.length > 0) {
          IntArrays.stableSort(
              groupSlots, (left, right) -> Double.compare(labels[left], labels[right]));
        }
        groups.add(new Group(groupSlots, tileCount + start / Tiles.WIDTH));
      }
      tileCount += count;
    }
    slotsByPosition = new int[tileCount * Tiles.WIDTH];
    Arrays.fill(slotsByPosition, -1);
    positionsBySlot = new int[keyCount];
    Arrays.fill(positionsBySlot, slotsByPosition.length);
    for (Group group : groups) {
      int position = group.firstTile * Tiles.WIDTH;
      for (int slot : group.slots) {
        slotsByPosition[position] = slot;
        positionsBySlot[slot] = position++;
      }
    }
    hasSlotOrder = IntStream.range(0, keyCount).allMatch(slot -> positionsBySlot[slot] == slot);
  }

  /** Returns a row for all tiles, and a null after them. */
  double[] acquireRow(TileBuffers buffers) {
    double[] row = buffers.acquireTile(slotsByPosition.length / Tiles.WIDTH + 1);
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
