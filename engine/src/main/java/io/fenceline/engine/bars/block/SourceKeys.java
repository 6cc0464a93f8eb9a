package io.fenceline.engine.bars.block;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.StringTable;
import io.fenceline.flow.fragment.KeyDemand;
import io.fenceline.flow.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The keys of a fragment's blocks on which its outputs depend, in key order. Not thread-safe. */
final class SourceKeys implements KeyDemand.Leaves {
  private final Map<Integer, FragmentBlocks.ColumnBlocks> blocksByColumnId = new HashMap<>();
  private final Map<ContentHash, Integer> tableIndexes = new HashMap<>();
  private final Map<ContentHash, SlotMap> slotMaps = new HashMap<>();
  private final KeyBucket bucket;
  private final KeyUnion union;
  private final int[] slotsByUnionIndex;
  private final String[] keys;

  SourceKeys(Plan plan, FragmentBlocks blocks, KeyBucket bucket) {
    this.bucket = bucket;
    List<StringTable> tables = new ArrayList<>();
    addTables(blocks.barBlocks().stream().flatMap(List::stream).toList(), tables);
    Iterator<FragmentBlocks.ColumnBlocks> columns = blocks.columns().iterator();
    for (int id : plan.listColumnIds()) {
      FragmentBlocks.ColumnBlocks columnBlocks = columns.next();
      if (!plan.getTyping(id).global()) {
        blocksByColumnId.put(id, columnBlocks);
        columnBlocks.buckets().forEach(bucketBlocks -> addTables(bucketBlocks, tables));
      }
    }
    union = KeyUnion.of(tables);
    BitSet selected = KeyDemand.findDemandedKeys(plan, union.keys().size(), this);
    bucket.retainKeys(union.keys(), selected);
    slotsByUnionIndex = new int[union.keys().size()];
    Arrays.fill(slotsByUnionIndex, SlotMap.NO_SLOT);
    keys = new String[selected.cardinality()];
    for (int slot = 0, index = -1; slot < keys.length; slot++) {
      index = selected.nextSetBit(index + 1);
      slotsByUnionIndex[index] = slot;
      keys[slot] = union.keys().getString(index);
    }
  }

  String[] getKeys() {
    return keys;
  }

  boolean hasAllKeys() {
    return keys.length == union.keys().size();
  }

  SlotMap getSlotMap(BlockPartition block) {
    return slotMaps.computeIfAbsent(
        block.getKeys().hash(),
        _ -> {
          int[] unionIndexes = getUnionIndexes(block);
          int[] slots = new int[unionIndexes.length];
          Arrays.setAll(slots, key -> slotsByUnionIndex[unionIndexes[key]]);
          return new SlotMap(slots);
        });
  }

  @Override
  public BitSet findColumnKeys(int nodeId, boolean isTrue) {
    var found = new BitSet();
    FragmentBlocks.ColumnBlocks column = requireNonNull(blocksByColumnId.get(nodeId));
    for (BlockPartition block :
        listPartitions(column.buckets().stream().flatMap(List::stream).toList())) {
      int[] unionIndexes = getUnionIndexes(block);
      BitSet blockKeys = block.findKeys(column.firstRow(), column.lastRow(), isTrue);
      for (int key = blockKeys.nextSetBit(0); key >= 0; key = blockKeys.nextSetBit(key + 1)) {
        found.set(unionIndexes[key]);
      }
    }
    return found;
  }

  @Override
  public BitSet findNamedKeys(List<String> names) {
    return union.keys().findIndexes(names);
  }

  private int[] getUnionIndexes(BlockPartition block) {
    return union.slots().get(requireNonNull(tableIndexes.get(block.getKeys().hash())));
  }

  /** Lists equal partitions of different blocks together, because their keys merge fastest. */
  private List<BlockPartition> listPartitions(List<BarBlock> blocks) {
    List<List<BlockPartition>> byBlock =
        blocks.stream().map(block -> block.selectPartitions(bucket)).toList();
    return IntStream.range(0, BarBlock.PARTITION_COUNT)
        .boxed()
        .flatMap(index ->
            byBlock.stream().filter(each -> index < each.size()).map(each -> each.get(index)))
        .toList();
  }

  private void addTables(List<BarBlock> blocks, List<StringTable> tables) {
    for (BlockPartition block : listPartitions(blocks)) {
      if (tableIndexes.putIfAbsent(block.getKeys().hash(), tables.size()) == null) {
        tables.add(block.getKeys().table());
      }
    }
  }
}
