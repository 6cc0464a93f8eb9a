package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Locates each blob, and counts the garbage in each pack. It is rebuilt from the packs at start.
 *
 * <p>Invariant: every indexed record is durable, and a pinned pack is never reported as
 * reclaimable. Thread-safe.
 */
final class BlobIndex {
  private static final class PackUsage {
    final Set<BlobId> liveBlobIds = new HashSet<>();
    long liveByteCount;
    long deadByteCount;
    int pinCount;
  }

  private final Map<BlobId, PackRecord> records = new ConcurrentHashMap<>();
  private final Map<PackFile, PackUsage> usages = new HashMap<>();
  private final Set<PackFile> packsWithGarbage = new HashSet<>();
  private long storedByteCount;

  @Nullable PackRecord findRecord(BlobId blobId) {
    return records.get(blobId);
  }

  Set<BlobId> getBlobIds() {
    return Collections.unmodifiableSet(records.keySet());
  }

  /** Indexes {@code record}. An earlier record of its blob becomes garbage. */
  synchronized void putRecord(PackRecord record) {
    PackRecord previous = records.put(record.header().blobId(), record);
    if (previous != null) {
      countAsGarbage(previous);
    }
    PackUsage usage = getUsage(record.pack());
    usage.liveBlobIds.add(record.header().blobId());
    usage.liveByteCount += record.header().byteCount();
    storedByteCount += record.header().byteCount();
  }

  /** Returns false if {@code record} is no longer its blob's current record. */
  synchronized boolean removeRecord(PackRecord record) {
    boolean isRemoved = records.remove(record.header().blobId(), record);
    if (isRemoved) {
      countAsGarbage(record);
    }
    return isRemoved;
  }

  /** Protects a pack that holds, or may receive, records that are not indexed yet. */
  synchronized void pinPack(PackFile pack) {
    getUsage(pack).pinCount++;
  }

  synchronized void unpinPack(PackFile pack) {
    PackUsage usage = getUsage(pack);
    if (--usage.pinCount == 0 && usage.liveBlobIds.isEmpty()) {
      packsWithGarbage.add(pack);
    }
  }

  /** Returns the packs, pinned or not, in which garbage is at least {@code minFraction}. */
  synchronized List<PackFile> listPacksWithGarbage(double minFraction) {
    return packsWithGarbage.stream()
        .filter(pack -> {
          PackUsage usage = getUsage(pack);
          return usage.deadByteCount
              >= minFraction * (double) (usage.deadByteCount + usage.liveByteCount);
        })
        .sorted(Comparator.comparingLong(pack -> getUsage(pack).liveByteCount))
        .toList();
  }

  synchronized boolean isPinned(PackFile pack) {
    return getUsage(pack).pinCount > 0;
  }

  synchronized List<PackRecord> listRecords(PackFile pack) {
    return getUsage(pack).liveBlobIds.stream().map(records::get).toList();
  }

  /** Forgets a pack whose file has been deleted. */
  synchronized void removePack(PackFile pack) {
    storedByteCount -= getUsage(pack).deadByteCount;
    usages.remove(pack);
    packsWithGarbage.remove(pack);
  }

  /** Returns the content bytes on disk, garbage included. */
  synchronized long getStoredByteCount() {
    return storedByteCount;
  }

  synchronized int getPackCount() {
    return usages.size();
  }

  private void countAsGarbage(PackRecord record) {
    PackUsage usage = getUsage(record.pack());
    usage.liveBlobIds.remove(record.header().blobId());
    usage.liveByteCount -= record.header().byteCount();
    usage.deadByteCount += record.header().byteCount();
    packsWithGarbage.add(record.pack());
  }

  private PackUsage getUsage(PackFile pack) {
    return usages.computeIfAbsent(pack, _ -> new PackUsage());
  }
}
