package io.fenceline.engine.bars.live;

import io.fenceline.engine.bars.fold.CellParts;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a scan's large released cells. A cell without them is folded whole. Not thread-safe.
 */
final class PartCache {
  /** Above this, the oldest bars are dropped, whose revisions are the rarest. */
  private static final long MAX_BYTE_COUNT = 16 << 20;

  private final Long2ObjectSortedMap<Int2ObjectMap<CellParts>> partsByBar =
      new Long2ObjectAVLTreeMap<>();
  private long byteCount;

  @Nullable CellParts removeParts(int slot, long bar) {
    Int2ObjectMap<CellParts> partsBySlot = partsByBar.get(bar);
    CellParts parts = partsBySlot == null ? null : partsBySlot.remove(slot);
    byteCount -= parts == null ? 0 : parts.getByteCount();
    return parts;
  }

  /** The cell must have no parts here. */
  void addParts(int slot, long bar, CellParts parts) {
    partsByBar.computeIfAbsent(bar, _ -> new Int2ObjectOpenHashMap<>()).put(slot, parts);
    byteCount += parts.getByteCount();
  }

  void discardBefore(long bar) {
    while (!partsByBar.isEmpty()
        && (partsByBar.firstLongKey() < bar
            || (byteCount > MAX_BYTE_COUNT && partsByBar.size() > 1))) {
      for (CellParts parts : partsByBar.remove(partsByBar.firstLongKey()).values()) {
        byteCount -= parts.getByteCount();
      }
    }
  }
}
