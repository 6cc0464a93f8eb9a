package io.fenceline.store.tier;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A store's committed blobs in the order in which they move to the bucket, which is by age. A
 * settled pack is one entry, and must be loaded before its blobs can move. Times are whole seconds
 * of a monotonic clock. Thread-safe.
 */
final class MoveQueue {
  /** An object is full at either limit. A commit of more blobs would delay its group's others. */
  static final int OBJECT_BYTE_COUNT = 32 << 20;

  static final int OBJECT_BLOB_COUNT = 1_000;

  /** The oldest blobs of a group, which fill at most one object. */
  record Batch(List<BlobId> blobIds, long byteCount, long oldestSecond) {
    boolean isFull() {
      return byteCount >= OBJECT_BYTE_COUNT || blobIds.size() == OBJECT_BLOB_COUNT;
    }
  }

  private record Entry(long second, int byteCount) {}

  private record PackEntry(long second, int number, long byteCount) {}

  private final Map<BlobId, Entry> entries = new HashMap<>();
  private final Map<GroupId, NavigableMap<Long, Set<BlobId>>> blobIdsByGroup = new HashMap<>();
  private final NavigableMap<Long, Long> blobCountsBySecond = new TreeMap<>();
  private final Map<Integer, PackEntry> packsByNumber = new HashMap<>();
  private final NavigableSet<PackEntry> packs =
      new TreeSet<>(
          Comparator.comparingLong(PackEntry::second).thenComparingInt(PackEntry::number));

  /** Includes the packs. */
  private final NavigableMap<Long, Long> byteCountsBySecond = new TreeMap<>();

  private long totalByteCount;

  synchronized long getByteCount() {
    return totalByteCount;
  }

  /** Adds a blob unless it is queued. */
  synchronized void addBlob(BlobId blobId, int byteCount, long second) {
    if (entries.putIfAbsent(blobId, new Entry(second, byteCount)) == null) {
      getBlobIds(blobId.groupId()).computeIfAbsent(second, _ -> new LinkedHashSet<>()).add(blobId);
      addCount(blobCountsBySecond, second, 1);
      addBytes(second, byteCount);
    }
  }

  synchronized void removeBlob(BlobId blobId) {
    Entry entry = entries.remove(blobId);
    if (entry != null) {
      getBlobIds(blobId.groupId())
          .computeIfPresent(
              entry.second(),
              (_, blobIds) -> blobIds.remove(blobId) && blobIds.isEmpty() ? null : blobIds);
      addCount(blobCountsBySecond, entry.second(), -1);
      addBytes(entry.second(), -entry.byteCount());
    }
  }

  synchronized void addPack(int number, long byteCount, long second) {
    var pack = new PackEntry(second, number, byteCount);
    packsByNumber.put(number, pack);
    packs.add(pack);
    addBytes(second, byteCount);
  }

  /** Returns the pack's second. */
  synchronized long removePack(int number) {
    PackEntry pack = requireNonNull(packsByNumber.remove(number));
    packs.remove(pack);
    addBytes(pack.second(), -pack.byteCount());
    return pack.second();
  }

  /**
   * Returns the oldest pack up to {@code cutoffSecond}, unless {@code blobCount} blobs are as old.
   */
  synchronized @Nullable Integer findPackToLoad(long cutoffSecond, long blobCount) {
    if (packs.isEmpty()) {
      return null;
    }
    PackEntry oldest = packs.first();
    return oldest.second() <= cutoffSecond && oldest.second() < findSecondOfBlob(blobCount)
        ? oldest.number()
        : null;
  }

  /**
   * Returns the least second up to which {@code blobCount} blobs are queued, or the greatest long.
   */
  synchronized long findSecondOfBlob(long blobCount) {
    return entries.size() < blobCount ? Long.MAX_VALUE : findSecond(blobCountsBySecond, blobCount);
  }

  synchronized boolean isQueuedUpTo(BlobId blobId, long second) {
    Entry entry = entries.get(blobId);
    return entry != null && entry.second() <= second;
  }

  /** Returns the least second up to which the blobs of all groups have {@code byteCount} bytes. */
  synchronized long findCutoffSecond(long byteCount) {
    return findSecond(byteCountsBySecond, byteCount);
  }

  /** Returns the oldest blobs up to {@code cutoffSecond} that match {@code filter}. */
  synchronized Batch selectBatch(GroupId groupId, long cutoffSecond, Predicate<BlobId> filter) {
    var batch = new Batch(new ArrayList<>(), 0, Long.MAX_VALUE);
    for (Map.Entry<Long, Set<BlobId>> second :
        getBlobIds(groupId).headMap(cutoffSecond, true).entrySet()) {
      for (BlobId blobId : second.getValue()) {
        if (batch.isFull()) {
          return batch;
        }
        if (filter.test(blobId)) {
          batch.blobIds().add(blobId);
          batch =
              new Batch(
                  batch.blobIds(),
                  batch.byteCount() + requireNonNull(entries.get(blobId)).byteCount(),
                  Math.min(batch.oldestSecond(), second.getKey()));
        }
      }
    }
    return batch;
  }

  /** Returns the least second up to which the counts reach {@code total}, or else the last one. */
  private static long findSecond(NavigableMap<Long, Long> countsBySecond, long total) {
    long second = Long.MIN_VALUE;
    long remainder = total;
    for (Map.Entry<Long, Long> entry : countsBySecond.entrySet()) {
      if (remainder <= 0) {
        break;
      }
      second = entry.getKey();
      remainder -= entry.getValue();
    }
    return second;
  }

  private void addBytes(long second, long byteCount) {
    addCount(byteCountsBySecond, second, byteCount);
    totalByteCount += byteCount;
  }

  private static void addCount(Map<Long, Long> countsBySecond, long second, long count) {
    if (countsBySecond.merge(second, count, Long::sum) == 0) {
      countsBySecond.remove(second);
    }
  }

  private NavigableMap<Long, Set<BlobId>> getBlobIds(GroupId groupId) {
    return blobIdsByGroup.computeIfAbsent(groupId, _ -> new TreeMap<>());
  }
}
