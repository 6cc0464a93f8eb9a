package io.fenceline.engine.bars.block;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.flow.fragment.KeyDemand;
import io.fenceline.flow.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The keys of a fragment's blocks on which its outputs depend, in key order. Not thread-safe. */
final class SourceKeys implements KeyDemand.Leaves {
  private final Map<Integer, FragmentBlocks.ColumnBlocks> blocksByColumnId = new HashMap<>();
  private final Map<ContentHash, SlotMap> slotMaps = new HashMap<>();
  private final KeyBucket bucket;
  private final KeySpace space;
  private final Map<ContentHash, KeySpace.TableIds> tables;

  /** The id in {@link #space} of each slot's key. */
  private final int[] ids;

  private final int[] slotsById;
  private final boolean hasAllKeys;

  SourceKeys(Plan plan, FragmentBlocks blocks, KeyBucket bucket) {
    this.bucket = bucket;
    Map<ContentHash, BlockKeys> blockKeys = new LinkedHashMap<>();
    addTables(blocks.barBlocks(), blockKeys);
    Iterator<FragmentBlocks.ColumnBlocks> columns = blocks.columns().iterator();
    for (int id : plan.listColumnIds()) {
      FragmentBlocks.ColumnBlocks columnBlocks = columns.next();
      if (!plan.getTyping(id).global()) {
        blocksByColumnId.put(id, columnBlocks);
        addTables(columnBlocks.buckets(), blockKeys);
      }
    }
    KeySpace.Numbering numbering = KeySpace.numberKeys(blockKeys.values());
    space = numbering.space();
    tables = numbering.tables();
    var present = new BitSet();
    tables.values().forEach(table -> present.or(table.idSet()));
    BitSet selected = KeyDemand.findDemandedKeys(plan, space.getKeyCount(), this);
    selected.and(present);
    bucket.retainKeys(space.getTable(), selected);
    hasAllKeys = selected.equals(present);
    ids = selected.stream().toArray();
    slotsById = new int[space.getKeyCount()];
    Arrays.fill(slotsById, SlotMap.NO_SLOT);
    for (int slot = 0; slot < ids.length; slot++) {
      slotsById[ids[slot]] = slot;
    }
  }

  int getKeyCount() {
    return ids.length;
  }

  String getKey(int slot) {
    return space.getKey(ids[slot]);
  }

  boolean hasAllKeys() {
    return hasAllKeys;
  }

  /** Returns the ascending slots of each of {@code count} buckets that has any. */
  List<int[]> groupSlots(int count) {
    List<IntArrayList> groups = Stream.generate(IntArrayList::new).limit(count).toList();
    for (int slot = 0; slot < ids.length; slot++) {
      groups.get(count == 1 ? 0 : findBucket(slot, count)).add(slot);
    }
    return groups.stream().filter(each -> !each.isEmpty()).map(IntArrayList::toIntArray).toList();
  }

  int findBucket(int slot, int count) {
    return KeyBucket.findIndex(space.getTable().hashString(ids[slot]), count);
  }

  SlotMap getSlotMap(BlockPartition block) {
    return slotMaps.computeIfAbsent(
        block.getKeys().hash(),
        _ -> {
          int[] keyIds = getIds(block);
          int[] slots = new int[keyIds.length];
          for (int key = 0; key < slots.length; key++) {
            slots[key] = slotsById[keyIds[key]];
          }
          return new SlotMap(slots);
        });
  }

  @Override
  public BitSet findColumnKeys(int nodeId, boolean isTrue) {
    long[] found = new long[Math.ceilDiv(space.getKeyCount(), Long.SIZE)];
    FragmentBlocks.ColumnBlocks column = requireNonNull(blocksByColumnId.get(nodeId));
    for (BlockPartition block : listPartitions(column.buckets())) {
      int[] keyIds = getIds(block);
      long[] words = block.findKeys(column.firstRow(), column.lastRow(), isTrue).toLongArray();
      for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
        for (long word = words[wordIndex]; word != 0; word &= word - 1) {
          int id = keyIds[wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word)];
          found[id >>> 6] |= 1L << id;
        }
      }
    }
    return BitSet.valueOf(found);
  }

  @Override
  public BitSet findNamedKeys(List<String> names) {
    return space.getTable().findIndexes(names);
  }

  private int[] getIds(BlockPartition block) {
    return requireNonNull(tables.get(block.getKeys().hash())).ids();
  }

  /** Lists equal partitions of different blocks together, because their keys merge fastest. */
  private List<BlockPartition> listPartitions(List<List<BarBlock>> blocks) {
    List<List<BlockPartition>> byBlock =
        blocks.stream().flatMap(List::stream).map(block -> block.selectPartitions(bucket)).toList();
    return IntStream.range(0, byBlock.stream().mapToInt(List::size).max().orElse(0))
        .boxed()
        .flatMap(index ->
            byBlock.stream().filter(each -> index < each.size()).map(each -> each.get(index)))
        .toList();
  }

  private void addTables(List<List<BarBlock>> blocks, Map<ContentHash, BlockKeys> blockKeys) {
    for (BlockPartition block : listPartitions(blocks)) {
      blockKeys.putIfAbsent(block.getKeys().hash(), block.getKeys());
    }
  }
}
