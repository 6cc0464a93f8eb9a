package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Maps 64 bits of a blob id's SHA-256 to its entry in a {@link PackIndexFile}. Two blobs never have
 * the same hash here, because a pack with such a blob is not added. Thread-safe.
 */
final class SettledBlobTable {
  /** Each shard grows by itself, so no growth stops a lookup for long or doubles the memory. */
  private static final int SHARD_BIT_COUNT = 10;

  private static final long ABSENT = -1;

  record Location(int packNumber, int entryOffset) {}

  private final Long2LongOpenHashMap[] shards = new Long2LongOpenHashMap[1 << SHARD_BIT_COUNT];
  private final AtomicInteger blobCount = new AtomicInteger();

  SettledBlobTable() {
    Arrays.setAll(shards, _ -> new Long2LongOpenHashMap(0));
  }

  static long computeHash(BlobId blobId) {
    return ContentHash.of(blobId.toString()).toLong();
  }

  int getBlobCount() {
    return blobCount.get();
  }

  /** Spares a start the repeated growth of the shards. */
  void reserveCapacity(int expectedBlobCount) {
    Arrays.stream(shards)
        .parallel()
        .forEach(shard -> {
          synchronized (shard) {
            shard.ensureCapacity(expectedBlobCount / shards.length);
          }
        });
  }

  @Nullable Location findLocation(BlobId blobId) {
    if (blobCount.get() == 0) {
      return null;
    }
    long hash = computeHash(blobId);
    Long2LongOpenHashMap shard = getShard(hash);
    long value;
    synchronized (shard) {
      value = shard.getOrDefault(hash, ABSENT);
    }
    return value == ABSENT ? null : new Location(getPackNumber(value), (int) value);
  }

  /** Adds all blobs of a pack, or returns false and adds none if one's hash is taken. */
  boolean addBlobs(int packNumber, PackIndexFile.Summary summary) {
    long[] hashes = summary.hashes();
    for (int index = 0; index < hashes.length; index++) {
      if (!addBlob(
          hashes[index], (long) packNumber << Integer.SIZE | summary.entryOffsets()[index])) {
        blobCount.addAndGet(index);
        Arrays.stream(hashes, 0, index).forEach(this::removeBlob);
        return false;
      }
    }
    blobCount.addAndGet(hashes.length);
    return true;
  }

  void removeBlob(long hash) {
    Long2LongOpenHashMap shard = getShard(hash);
    synchronized (shard) {
      shard.remove(hash);
    }
    blobCount.decrementAndGet();
  }

  /** Visits the whole table, for a pack whose hashes cannot be read. */
  void removePack(int packNumber) {
    for (Long2LongOpenHashMap shard : shards) {
      synchronized (shard) {
        int oldCount = shard.size();
        shard.values().removeIf(value -> getPackNumber(value) == packNumber);
        blobCount.addAndGet(shard.size() - oldCount);
      }
    }
  }

  private boolean addBlob(long hash, long value) {
    Long2LongOpenHashMap shard = getShard(hash);
    synchronized (shard) {
      int oldCount = shard.size();
      shard.putIfAbsent(hash, value);
      return shard.size() > oldCount;
    }
  }

  private Long2LongOpenHashMap getShard(long hash) {
    return shards[(int) (hash >>> (Long.SIZE - SHARD_BIT_COUNT))];
  }

  private static int getPackNumber(long value) {
    return (int) (value >>> Integer.SIZE);
  }
}
