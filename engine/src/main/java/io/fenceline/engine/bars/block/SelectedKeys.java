package io.fenceline.engine.bars.block;

import io.fenceline.flow.kernel.Lanes;
import io.fenceline.flow.kernel.Tiles;
import java.util.Arrays;

/**
 * The keys of a block that have one of a few slots, and their positions among those. A key's
 * <em>offset</em> is counted from the first word of a row's bitmap that has such a key. Immutable.
 */
final class SelectedKeys {
  static final int NO_POSITION = -1;

  final int firstWord;
  final int wordCount;

  /** By position, padded to whole tiles, its key's offset, or else the offset after the words. */
  final int[] offsets;

  /** For {@link Tiles#expandVectors}. It is empty if the block has other keys between these. */
  final int[] layouts;

  /** By offset, a position or {@link #NO_POSITION}. The last element stands for all other keys. */
  private final int[] positions;

  /** {@code order} has the positions in the order of their slots. */
  SelectedKeys(SlotMap map, int[] slots, int[] order) {
    int start = findCeiling(map.slots, slots[order[0]]);
    int end = findCeiling(map.slots, slots[order[order.length - 1]] + 1);
    firstWord = start < end ? map.keys[start] / Long.SIZE : 0;
    wordCount = start < end ? map.keys[end - 1] / Long.SIZE + 1 - firstWord : 0;
    positions = new int[wordCount * Long.SIZE + 1];
    Arrays.fill(positions, NO_POSITION);
    offsets = new int[Lanes.padLength(slots.length)];
    Arrays.fill(offsets, wordCount * Long.SIZE);
    for (int index = start, rank = 0; index < end; index++) {
      while (slots[order[rank]] < map.slots[index]) {
        rank++;
      }
      int position = order[rank];
      if (slots[position] == map.slots[index]) {
        offsets[position] = map.keys[index] - firstWord * Long.SIZE;
        positions[offsets[position]] = position;
      }
    }
    layouts = findLayouts();
  }

  private int[] findLayouts() {
    int[] found = new int[offsets.length / Tiles.WIDTH];
    int width = wordCount * Long.SIZE;
    int nextOffset = Arrays.stream(offsets).filter(offset -> offset < width).findFirst().orElse(0);
    if (nextOffset >= Long.SIZE) {
      return new int[0];
    }
    for (int position = 0; position < offsets.length; position++) {
      if (position % Tiles.WIDTH == 0) {
        found[position / Tiles.WIDTH] = nextOffset << Tiles.WIDTH;
      }
      if (offsets[position] < width) {
        if (offsets[position] != nextOffset++) {
          return new int[0];
        }
        found[position / Tiles.WIDTH] |= 1 << (position % Tiles.WIDTH);
      }
    }
    return found;
  }

  int findPosition(int key) {
    return positions[
        Math.min((key - firstWord * Long.SIZE) & Integer.MAX_VALUE, positions.length - 1)];
  }

  /** Replaces {@code cells} by the indexes of those with a position, and returns their number. */
  int filterCells(int[] cells, int count, int barBits) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      int position = findPosition(cells[index] >>> barBits);
      cells[selectedCount] = index;
      selectedCount += ~position >>> 31;
    }
    return selectedCount;
  }

  private static int findCeiling(int[] values, int value) {
    int index = Arrays.binarySearch(values, value);
    return index < 0 ? ~index : index;
  }
}
