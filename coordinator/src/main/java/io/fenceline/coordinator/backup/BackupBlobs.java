package io.fenceline.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.backup.PackIndex.IndexedPack;
import io.fenceline.coordinator.backup.PackIndex.Location;
import io.fenceline.coordinator.backup.PackStorage.StoredPack;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.raft.storage.RocksKeyValueStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds blobs to a backup's packs, and counts the references to each from the backup that is being
 * written. The heap holds only a few numbers for each pack.
 *
 * <p>Invariant: a pack is deleted only after a commit in which it is retired, so a writer that has
 * been superseded deletes nothing that its successor uses. Not thread-safe.
 */
final class BackupBlobs implements Closeable {
  private static final Key USE_COUNTS = Key.of(1);
  private static final int CONCURRENT_DELETION_COUNT = 16;

  private record UseCount(int count) {}

  private static final class Pack {
    final String name;

    /** Is 0 while the pack is being written. */
    long fileByteCount;

    long blobByteCount;
    long usedByteCount;
    int usedCount;
    boolean isDamaged;

    Pack(String name) {
      this.name = name;
    }

    IndexedPack describePack(boolean isRetired) {
      return new IndexedPack(new StoredPack(name, fileByteCount), blobByteCount, isRetired);
    }

    boolean needsRewrite() {
      return usedCount == 0 || isDamaged || 2 * usedByteCount < blobByteCount;
    }
  }

  private final PackStorage storage;
  private final PackIndex index;
  private final RocksKeyValueStore useStore;
  private final RecordStore useCounts;
  private final Map<String, Pack> packs = new LinkedHashMap<>();
  private final Queue<String> retiredNames = new ArrayDeque<>();

  /** The packs that may not be readable before the next {@link PackStorage#syncPacks}. */
  private final Set<Pack> newPacks = new HashSet<>();

  /** The packs without a readable list, until {@link #salvageBlob} has searched them. */
  private final Queue<StoredPack> unlistedPacks = new ArrayDeque<>();

  /** Where damaged packs may have blobs that the index lacks. */
  private final Map<ContentHash, List<Location>> doubtfulLocations = new HashMap<>();

  private BackupPack.@Nullable Writer writer;

  /**
   * Starts without references. {@code indexCheckpoint} spares it the lists of the packs that it
   * has.
   */
  BackupBlobs(PackStorage storage, Path workDirectory, @Nullable Path indexCheckpoint) {
    this.storage = storage;
    index = new PackIndex(storage, workDirectory, indexCheckpoint);
    try {
      index.reconcilePacks().forEach(this::loadPack);
      useStore = new RocksKeyValueStore(workDirectory.resolve("uses"), null);
    } catch (RuntimeException e) {
      index.close();
      throw e;
    }
    useCounts = new RecordStore(useStore);
  }

  PackIndex getIndex() {
    return index;
  }

  /** Returns false, and marks nothing, if no pack has {@code blob}. */
  boolean markUsed(BlobRef blob) {
    Optional<Location> location =
        findLocation(blob.contentHash()).filter(each -> each.byteCount() == blob.byteCount());
    location.ifPresent(each -> addUses(blob.contentHash(), each, 1));
    return location.isPresent();
  }

  /** Undoes one {@link #markUsed} or {@link #addBlob}. */
  void markUnused(BlobRef blob) {
    addUses(blob.contentHash(), findLocation(blob.contentHash()).orElseThrow(), -1);
  }

  /** Stores a verified blob, unless it has one with that hash, and marks it. */
  void addBlob(BlobRef blob, byte[] content) throws IOException {
    if (!markUsed(blob)) {
      appendBlob(blob.contentHash(), content, 1);
    }
  }

  /**
   * Searches the damaged and retired packs for a blob that no store has, before a commit deletes
   * them. Returns whether it has stored and marked the blob.
   */
  boolean salvageBlob(BlobRef blob) throws IOException {
    while (!unlistedPacks.isEmpty()) {
      StoredPack pack = unlistedPacks.remove();
      if (isStored(pack.name())) {
        BackupPack.salvageEntries(storage, pack)
            .forEach(entry -> addDoubtfulLocation(pack.name(), entry));
      }
    }
    ContentHash hash = blob.contentHash();
    List<Location> locations = new ArrayList<>(doubtfulLocations.getOrDefault(hash, List.of()));
    index.findLocation(hash).ifPresent(locations::add);
    for (Location location : locations) {
      if (location.byteCount() == blob.byteCount() && isStored(location.packName())) {
        byte[] content =
            BackupPack.readEntries(storage, location.packName(), List.of(location.toEntry(hash)))
                .get(hash);
        if (content != null) {
          addBlob(blob, content);
          return true;
        }
      }
    }
    return false;
  }

  long getUsedCount() {
    return packs.values().stream().mapToLong(pack -> pack.usedCount).sum();
  }

  long getUsedByteCount() {
    return packs.values().stream().mapToLong(pack -> pack.usedByteCount).sum();
  }

  /**
   * Reads random packs of at least {@code byteCount} bytes, and forgets their corrupt blobs. It
   * must precede all marks.
   */
  void verifyPacks(long byteCount) {
    List<Pack> shuffled = new ArrayList<>(packs.values());
    Collections.shuffle(shuffled);
    long remainingByteCount = byteCount;
    for (Pack pack : shuffled) {
      if (remainingByteCount <= 0) {
        return;
      }
      remainingByteCount -= pack.blobByteCount;
      List<BackupPack.Entry> entries = listIndexedEntries(pack);
      if (entries.isEmpty()) {
        retirePack(pack);
      }
      for (List<BackupPack.Entry> span : BackupPack.planReads(entries)) {
        Set<ContentHash> intactHashes = BackupPack.readEntries(storage, pack.name, span).keySet();
        for (BackupPack.Entry entry : span) {
          if (!intactHashes.contains(entry.hash())) {
            index.deleteLocation(entry.hash());
            addDoubtfulLocation(pack.name, entry);
            pack.isDamaged = true;
          }
        }
      }
    }
  }

  /**
   * Retires the packs that are damaged or mostly unused, after copying their used blobs, and makes
   * all packs durable. It leaves the packs that it has not reached after {@code timeout}.
   */
  void finishPacks(Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    for (Pack pack :
        packs.values().stream()
            .filter(each -> each.needsRewrite() && !newPacks.contains(each))
            .toList()) {
      rewritePack(pack);
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        break;
      }
    }
    finishWriter();
    storage.syncPacks();
    newPacks.clear();
  }

  boolean hasRetiredPacks() {
    return !retiredNames.isEmpty();
  }

  /**
   * Call this right after a commit. It leaves the packs that it has not reached after {@code
   * timeout}.
   */
  void deleteRetiredPacks(Duration timeout) {
    long startNanos = System.nanoTime();
    while (hasRetiredPacks() && System.nanoTime() - startNanos <= timeout.toNanos()) {
      Stream.generate(retiredNames::remove)
          .limit(Math.min(retiredNames.size(), CONCURRENT_DELETION_COUNT))
          .gather(
              Gatherers.mapConcurrent(
                  CONCURRENT_DELETION_COUNT,
                  name -> {
                    storage.deletePack(name);
                    return name;
                  }))
          .forEach(index::deletePack);
    }
  }

  /**
   * Finishes the last pack, so that the repeat of a failed backup need not fetch its blobs again.
   */
  @Override
  public void close() throws IOException {
    try (index;
        useStore) {
      finishWriter();
    }
  }

  private void addDoubtfulLocation(String packName, BackupPack.Entry entry) {
    doubtfulLocations
        .computeIfAbsent(entry.hash(), _ -> new ArrayList<>())
        .add(new Location(packName, entry.offset(), entry.byteCount()));
  }

  private boolean isStored(String packName) {
    return packs.containsKey(packName) || retiredNames.contains(packName);
  }

  private void loadPack(IndexedPack indexed) {
    if (indexed.blobByteCount() == 0) {
      unlistedPacks.add(indexed.pack());
    }
    var pack = new Pack(indexed.pack().name());
    pack.fileByteCount = indexed.pack().byteCount();
    pack.blobByteCount = indexed.blobByteCount();
    if (indexed.isRetired()) {
      retiredNames.add(pack.name);
    } else {
      packs.put(pack.name, pack);
    }
  }

  private void rewritePack(Pack pack) throws IOException {
    Map<Boolean, List<BackupPack.Entry>> entriesByUse =
        listIndexedEntries(pack).stream()
            .collect(Collectors.partitioningBy(entry -> getUseCount(entry.hash()) > 0));
    for (List<BackupPack.Entry> span :
        BackupPack.planReads(requireNonNull(entriesByUse.get(true)))) {
      for (Map.Entry<ContentHash, byte[]> blob :
          BackupPack.readEntries(storage, pack.name, span).entrySet()) {
        int useCount = getUseCount(blob.getKey());
        addUses(blob.getKey(), findLocation(blob.getKey()).orElseThrow(), -useCount);
        appendBlob(blob.getKey(), blob.getValue(), useCount);
      }
    }
    if (pack.usedCount > 0) {
      throw new FencelineException(
          ErrorCode.CORRUPT_DATA,
          "The backup's pack %s is corrupt. Repeat the backup with --verify".formatted(pack.name));
    }
    requireNonNull(entriesByUse.get(false)).forEach(entry -> index.deleteLocation(entry.hash()));
    retirePack(pack);
  }

  private void retirePack(Pack pack) {
    packs.remove(pack.name);
    index.putPack(pack.describePack(true));
    retiredNames.add(pack.name);
  }

  /** Leaves out the blobs for which the index has another pack's copy. */
  private List<BackupPack.Entry> listIndexedEntries(Pack pack) {
    return BackupPack.listEntries(storage, pack.describePack(false).pack()).stream()
        .filter(entry ->
            index
                .findLocation(entry.hash())
                .equals(Optional.of(new Location(pack.name, entry.offset(), entry.byteCount()))))
        .toList();
  }

  private void appendBlob(ContentHash hash, byte[] content, int useCount) throws IOException {
    if (writer == null) {
      writer = storage.createWriter();
      var pack = new Pack(writer.getName());
      packs.put(pack.name, pack);
      newPacks.add(pack);
    }
    BackupPack.Entry entry = writer.appendBlob(hash, content);
    getPack(writer.getName()).blobByteCount += content.length;
    index.putLocation(writer.getName(), entry);
    addUses(hash, new Location(writer.getName(), entry.offset(), content.length), useCount);
    if (writer.isFull()) {
      finishWriter();
    }
  }

  private void addUses(ContentHash hash, Location location, int count) {
    int oldCount = getUseCount(hash);
    if (oldCount + count == 0) {
      useCounts.delete(USE_COUNTS.add(hash));
    } else {
      useCounts.put(USE_COUNTS.add(hash), new UseCount(oldCount + count));
    }
    int change = Integer.signum(oldCount + count) - Integer.signum(oldCount);
    Pack pack = getPack(location.packName());
    pack.usedCount += change;
    pack.usedByteCount += (long) change * location.byteCount();
  }

  private int getUseCount(ContentHash hash) {
    return useCounts.find(USE_COUNTS.add(hash), UseCount.class).map(UseCount::count).orElse(0);
  }

  private void finishWriter() throws IOException {
    BackupPack.Writer finished = writer;
    writer = null;
    if (finished != null) {
      Path file = finished.finishPack();
      Pack pack = getPack(finished.getName());
      pack.fileByteCount = Files.size(file);
      index.putPack(pack.describePack(false));
      storage.addPack(file);
    }
  }

  private Optional<Location> findLocation(ContentHash hash) {
    return index.findLocation(hash).filter(location -> packs.containsKey(location.packName()));
  }

  private Pack getPack(String name) {
    return requireNonNull(packs.get(name));
  }
}
