package io.fenceline.store.tier;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A store's committed blobs in the order in which they move to the bucket, which is by age. Times
 * are whole seconds of a monotonic clock. Thread-safe.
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

  private final Map<GroupId, Map<BlobId, Entry>> entriesByGroup = new HashMap<>();
  private final NavigableMap<Long, Long> byteCountsBySecond = new TreeMap<>();

  /** Adds a blob unless it is queued. Successive calls must not go back in time. */
  synchronized void addBlob(BlobId blobId, int byteCount, long second) {
    if (getEntries(blobId.groupId()).putIfAbsent(blobId, new Entry(second, byteCount)) == null) {
      addBytes(second, byteCount);
    }
  }

  synchronized void removeBlob(BlobId blobId) {
    Entry entry = getEntries(blobId.groupId()).remove(blobId);
    if (entry != null) {
      addBytes(entry.second(), -entry.byteCount());
    }
  }

  /** Returns the least second up to which the blobs of all groups have {@code byteCount} bytes. */
  synchronized long findCutoffSecond(long byteCount) {
    long cutoffSecond = Long.MIN_VALUE;
    long remainingByteCount = byteCount;
    for (Map.Entry<Long, Long> entry : byteCountsBySecond.entrySet()) {
      if (remainingByteCount <= 0) {
        break;
      }
      cutoffSecond = entry.getKey();
      remainingByteCount -= entry.getValue();
    }
    return cutoffSecond;
  }

  /** Returns the oldest blobs up to {@code cutoffSecond} that match {@code filter}. */
  synchronized Batch selectBatch(GroupId groupId, long cutoffSecond, Predicate<BlobId> filter) {
    var batch = new Batch(new ArrayList<>(), 0, Long.MAX_VALUE);
    for (Map.Entry<BlobId, Entry> entry : getEntries(groupId).entrySet()) {
      Entry blob = entry.getValue();
      if (batch.isFull() || blob.second() > cutoffSecond) {
        break;
      }
      if (filter.test(entry.getKey())) {
        batch.blobIds().add(entry.getKey());
        batch =
            new Batch(
                batch.blobIds(),
                batch.byteCount() + blob.byteCount(),
                Math.min(batch.oldestSecond(), blob.second()));
      }
    }
    return batch;
  }

  private void addBytes(long second, long byteCount) {
    if (byteCountsBySecond.merge(second, byteCount, Long::sum) == 0) {
      byteCountsBySecond.remove(second);
    }
  }

  private Map<BlobId, Entry> getEntries(GroupId groupId) {
    return entriesByGroup.computeIfAbsent(groupId, _ -> new LinkedHashMap<>());
  }
}
