package io.fenceline.store.disk;

import io.fenceline.core.BlobId;
import io.fenceline.core.TimeSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Locates each loaded blob, and counts the garbage in each pack. It is rebuilt from the packs at
 * start. Changes to a stored blob come through {@link SettledPacks#changeBlob}.
 *
 * <p>Invariant: every indexed record is durable, and no record is added to a sealed pack.
 * Thread-safe.
 */
final class BlobIndex {
  /** A large record that has been deleted, and still takes its space. */
  record DeletedRecord(PackRecord record, boolean isOrphan, long deletionNanos) {
    int getByteCount() {
      return record.header().byteCount();
    }
  }

  private static final class PackState {
    /** In file order, including those that have been deleted or moved. */
    List<PackRecord> records = new ArrayList<>();

    final Set<DeletedRecord> punchableRecords = new LinkedHashSet<>();

    int liveBlobCount;
    long liveByteCount;
    long punchableByteCount;
    long deadByteCount;
    long orphanByteCount;
    long changeNanos;
    boolean isSealed;
    boolean isSettled;
  }

  private final TimeSource timeSource;
  private final boolean canPunchHoles;
  private final Map<BlobId, PackRecord> records = new ConcurrentHashMap<>();
  private final Map<PackFile, PackState> packs = new HashMap<>();
  private long storedByteCount;

  BlobIndex(TimeSource timeSource, boolean canPunchHoles) {
    this.canPunchHoles = canPunchHoles;
    this.timeSource = timeSource;
  }

  @Nullable PackRecord findRecord(BlobId blobId) {
    return records.get(blobId);
  }

  Set<BlobId> getBlobIds() {
    return Collections.unmodifiableSet(records.keySet());
  }

  /**
   * Indexes {@code record}, and counts an earlier record of its blob as garbage. A copy of an
   * {@code original} that has been deleted or replaced meanwhile is garbage itself. Returns whether
   * {@code record} is now current.
   */
  synchronized boolean putRecord(PackRecord record, @Nullable PackRecord original) {
    if (original != null && !isCurrent(original)) {
      addGarbage(record);
      return false;
    }
    countAsLive(record);
    PackRecord previous = records.put(record.header().blobId(), record);
    if (previous != null) {
      countAsGarbage(previous);
    }
    return true;
  }

  /** Counts the bytes of a record that is not indexed, and may be a copy of an orphan. */
  synchronized void addGarbage(PackRecord record) {
    countAsLive(record);
    countAsGarbage(record);
    getState(record.pack()).orphanByteCount += record.header().byteCount();
  }

  /** Returns false if {@code record} is no longer its blob's current record. */
  synchronized boolean removeRecord(PackRecord record) {
    boolean isCurrent = isCurrent(record);
    if (isCurrent) {
      removeBlob(record.header().blobId(), false);
    }
    return isCurrent;
  }

  /** Returns whether the blob was present. */
  synchronized boolean removeBlob(BlobId blobId, boolean isOrphan) {
    PackRecord record = records.remove(blobId);
    if (record != null) {
      countAsGarbage(record);
      PackState state = getState(record.pack());
      state.changeNanos = timeSource.getMonotonicNanos();
      int byteCount = record.header().byteCount();
      if (canPunchHoles && record.header().isLarge()) {
        state.punchableRecords.add(new DeletedRecord(record, isOrphan, state.changeNanos));
        state.punchableByteCount += byteCount;
        state.deadByteCount -= byteCount;
      } else if (isOrphan) {
        state.orphanByteCount += byteCount;
      }
    }
    return record != null;
  }

  /** Returns the punchable records of {@code pack}, in the order of their deletion. */
  synchronized List<DeletedRecord> listPunchableRecords(PackFile pack) {
    return List.copyOf(getState(pack).punchableRecords);
  }

  /** Forgets punchable records, or counts them as other garbage unless they {@code areFreed}. */
  synchronized void removePunchableRecords(
      PackFile pack, List<DeletedRecord> deleted, boolean areFreed) {
    PackState state = getState(pack);
    Set<PackRecord> removedRecords = new HashSet<>();
    for (DeletedRecord record : deleted) {
      state.punchableRecords.remove(record);
      state.punchableByteCount -= record.getByteCount();
      removedRecords.add(record.record());
      if (areFreed) {
        storedByteCount -= record.getByteCount();
      } else {
        state.deadByteCount += record.getByteCount();
        state.orphanByteCount += record.isOrphan() ? record.getByteCount() : 0;
      }
    }
    state.records.removeAll(removedRecords);
  }

  /** Returns the time since the oldest punchable record of a pack was deleted. */
  private static long getPunchableNanos(PackState state, long nowNanos) {
    return state.punchableRecords.isEmpty()
        ? 0
        : nowNanos - state.punchableRecords.iterator().next().deletionNanos();
  }

  /** Declares that all records of {@code pack} have been indexed. */
  synchronized void sealPack(PackFile pack) {
    getState(pack).isSealed = true;
  }

  synchronized boolean isSealed(PackFile pack) {
    return getState(pack).isSealed;
  }

  /** Also counts settled blobs, which {@link #listRecords} omits. */
  synchronized boolean hasLiveBlobs(PackFile pack) {
    return getState(pack).liveBlobCount > 0;
  }

  /**
   * Returns whether the pack is sealed and loaded, and has the blobs and garbage of {@code usage}.
   */
  synchronized boolean isUnchangedAndLoaded(PackUsage usage) {
    PackState state = packs.get(usage.pack());
    return state != null
        && state.isSealed
        && !state.isSettled
        && state.liveBlobCount == usage.liveBlobCount()
        && state.liveByteCount == usage.liveByteCount()
        && state.deadByteCount == usage.deadByteCount();
  }

  synchronized void addSettledPack(PackUsage usage) {
    PackState state = getState(usage.pack());
    state.liveBlobCount = usage.liveBlobCount();
    state.liveByteCount = usage.liveByteCount();
    state.deadByteCount = usage.deadByteCount();
    state.orphanByteCount = usage.orphanByteCount();
    state.isSealed = true;
    state.isSettled = true;
    storedByteCount += usage.getByteCount();
  }

  /** Forgets the current records of a pack, and keeps its usage. New writes do not wait for it. */
  void unloadPack(PackFile pack, List<PackRecord> packRecords) {
    synchronized (this) {
      getState(pack).isSettled = true;
      getState(pack).records = new ArrayList<>();
    }
    packRecords.forEach(record -> records.remove(record.header().blobId()));
  }

  /** If some of a settled pack's records are missing, it stays for the next start to scan. */
  void loadPack(PackFile pack, List<PackRecord> packRecords) {
    packRecords.forEach(record -> records.put(record.header().blobId(), record));
    long byteCount = packRecords.stream().mapToLong(record -> record.header().byteCount()).sum();
    synchronized (this) {
      PackState state = getState(pack);
      state.records = new ArrayList<>(packRecords);
      state.isSettled = false;
      state.isSealed = packRecords.size() == state.liveBlobCount;
      state.deadByteCount += state.liveByteCount - byteCount;
      state.liveBlobCount = packRecords.size();
      state.liveByteCount = byteCount;
      state.changeNanos = timeSource.getMonotonicNanos();
    }
  }

  synchronized List<PackUsage> listPacks() {
    long nowNanos = timeSource.getMonotonicNanos();
    List<PackUsage> usages = new ArrayList<>();
    packs.forEach((pack, state) ->
        usages.add(
            new PackUsage(
                pack,
                state.liveBlobCount,
                state.liveByteCount,
                state.deadByteCount,
                state.punchableByteCount,
                state.orphanByteCount,
                nowNanos - state.changeNanos,
                getPunchableNanos(state, nowNanos))));
    return usages;
  }

  /** Returns the current records in {@code pack}, in file order. */
  List<PackRecord> listRecords(PackFile pack) {
    List<PackRecord> packRecords;
    synchronized (this) {
      packRecords = new ArrayList<>(getState(pack).records);
    }
    packRecords.removeIf(record -> !isCurrent(record));
    return packRecords;
  }

  /** Forgets a pack whose file has been deleted. */
  synchronized void removePack(PackFile pack) {
    storedByteCount -= getState(pack).deadByteCount + getState(pack).punchableByteCount;
    packs.remove(pack);
  }

  /** Returns the content bytes on disk, garbage included. */
  synchronized long getStoredByteCount() {
    return storedByteCount;
  }

  synchronized int getPackCount() {
    return packs.size();
  }

  private boolean isCurrent(PackRecord record) {
    return record.equals(records.get(record.header().blobId()));
  }

  private void countAsLive(PackRecord record) {
    PackState state = getState(record.pack());
    state.records.add(record);
    state.liveBlobCount++;
    state.liveByteCount += record.header().byteCount();
    state.changeNanos = timeSource.getMonotonicNanos();
    storedByteCount += record.header().byteCount();
  }

  private void countAsGarbage(PackRecord record) {
    PackState state = getState(record.pack());
    state.liveBlobCount--;
    state.liveByteCount -= record.header().byteCount();
    state.deadByteCount += record.header().byteCount();
  }

  private PackState getState(PackFile pack) {
    return packs.computeIfAbsent(pack, _ -> new PackState());
  }
}
