package io.fenceline.engine.bars.block;

import io.fenceline.core.segment.StringTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Divides the keys of a scan into the partitions of its blocks. Immutable. */
final class KeyPartitions {
  /** For each key, the index of its partition. */
  final byte[] partitionIndexes;

  /** For each key, its index in a row that has the partitions one after another. */
  final int[] positions;

  /** Each partition's first position, a multiple of 64, and then the length of such a row. */
  final int[] starts;

  /** For each partition, a bit for each key of the scan that it has. */
  final long[][] keyWords;

  private final List<BlockKeys> keys = new ArrayList<>();

  KeyPartitions(StringTable table, int partitionCount) {
    partitionIndexes = new byte[table.size()];
    positions = new int[table.size()];
    starts = new int[partitionCount + 1];
    keyWords = new long[partitionCount][Math.ceilDiv(table.size(), Long.SIZE)];
    List<IntArrayList> members = Stream.generate(IntArrayList::new).limit(partitionCount).toList();
    for (int key = 0; key < table.size(); key++) {
      int index =
          partitionCount == 1 ? 0 : KeyBucket.findIndex(table.hashString(key), partitionCount);
      partitionIndexes[key] = (byte) index;
      keyWords[index][key >>> 6] |= 1L << key;
      members.get(index).add(key);
    }
    for (int index = 0; index < partitionCount; index++) {
      int[] partitionKeys = members.get(index).toIntArray();
      for (int offset = 0; offset < partitionKeys.length; offset++) {
        positions[partitionKeys[offset]] = starts[index] + offset;
      }
      starts[index + 1] = starts[index] + Math.ceilDiv(partitionKeys.length, Long.SIZE) * Long.SIZE;
      keys.add(BlockKeys.of(partitionCount == 1 ? table : table.selectStrings(partitionKeys)));
    }
  }

  int getCount() {
    return keys.size();
  }

  BlockKeys getKeys(int partitionIndex) {
    return keys.get(partitionIndex);
  }
}
