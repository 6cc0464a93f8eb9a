package io.fenceline.engine.bars.block;

import io.fenceline.core.ContentHash;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.segment.StringTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Numbers the keys of many blocks in key order, so that a source selects its keys with bitmaps
 * instead of merging and decoding key tables. The process keeps one space, and replaces it when a
 * block has a new key. No result depends on the numbers. Thread-safe.
 */
final class KeySpace {
  /** Each source allocates an array with an element for each key of its space. */
  private static final int MAX_SHARED_KEY_COUNT = 1 << 17;

  private static final long MAX_CACHED_BYTE_COUNT = MemoryUse.KEY_IDS.getLimit();

  private static volatile KeySpace shared = new KeySpace(StringTable.encode(new String[0]));

  /**
   * The keys of one table.
   *
   * @param ids the ascending id of each key
   * @param idSet the same ids, for reading only
   */
  record TableIds(int[] ids, BitSet idSet) {
    static TableIds of(int[] ids) {
      var idSet = new BitSet();
      Arrays.stream(ids).forEach(idSet::set);
      return new TableIds(ids, idSet);
    }
  }

  /** A space that has all keys of some tables, and their ids by the tables' hashes. */
  record Numbering(KeySpace space, Map<ContentHash, TableIds> tables) {}

  private final StringTable table;

  /** Decoded on demand. A race only decodes a key twice. */
  private final String[] keys;

  private final Map<ContentHash, TableIds> cachedTables = new ConcurrentHashMap<>();
  private final AtomicLong cachedByteCount = new AtomicLong();

  private KeySpace(StringTable table) {
    this.table = table;
    keys = new String[table.size()];
  }

  /** Numbers the keys of {@code tables}, which must have different hashes. */
  static Numbering numberKeys(Collection<BlockKeys> tables) {
    KeySpace space = shared;
    Map<ContentHash, TableIds> found = new HashMap<>();
    List<BlockKeys> missing = new ArrayList<>();
    for (BlockKeys keys : tables) {
      TableIds ids = space.cachedTables.get(keys.hash());
      if (ids == null) {
        missing.add(keys);
      } else {
        found.put(keys.hash(), ids);
      }
    }
    return missing.isEmpty() ? new Numbering(space, found) : space.addTables(found, missing);
  }

  StringTable getTable() {
    return table;
  }

  int getKeyCount() {
    return keys.length;
  }

  String getKey(int id) {
    String key = keys[id];
    if (key == null) {
      key = table.getString(id);
      keys[id] = key;
    }
    return key;
  }

  private Numbering addTables(Map<ContentHash, TableIds> found, List<BlockKeys> missing) {
    KeyUnion added = KeyUnion.of(missing.stream().map(BlockKeys::copyTable).toList());
    KeyUnion union = KeyUnion.of(List.of(table, added.keys()));
    KeySpace space = this;
    if (union.keys().size() > keys.length) {
      space = new KeySpace(union.keys());
      found.replaceAll((_, old) -> translateIds(old.ids, union.slots().getFirst()));
      found.forEach(space::cacheTable);
      shared =
          space.keys.length <= MAX_SHARED_KEY_COUNT
              ? space
              : new KeySpace(StringTable.encode(new String[0]));
    }
    for (int index = 0; index < missing.size(); index++) {
      TableIds ids = translateIds(added.slots().get(index), union.slots().getLast());
      found.put(missing.get(index).hash(), ids);
      space.cacheTable(missing.get(index).hash(), ids);
    }
    return new Numbering(space, found);
  }

  private static TableIds translateIds(int[] oldIds, int[] newIdsByOldId) {
    int[] ids = new int[oldIds.length];
    Arrays.setAll(ids, index -> newIdsByOldId[oldIds[index]]);
    return TableIds.of(ids);
  }

  private void cacheTable(ContentHash hash, TableIds ids) {
    long byteCount = 200 + (long) Integer.BYTES * ids.ids.length + ids.idSet.size() / Byte.SIZE;
    if (cachedByteCount.addAndGet(byteCount) > MAX_CACHED_BYTE_COUNT) {
      cachedTables.clear();
      cachedByteCount.set(0);
    } else {
      cachedTables.put(hash, ids);
    }
  }
}
