package io.fenceline.coordinator.backup;

import io.fenceline.coordinator.backup.PackStorage.StoredPack;
import io.fenceline.core.ContentHash;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The location of each blob in a backup's packs, in a database. A bucket's backup includes it, and
 * a directory's builds it from the packs' lists. Only {@link #findLocation} is thread-safe.
 */
final class PackIndex implements AutoCloseable {
  private static final Key LOCATIONS = Key.of(1);
  private static final Key PACKS = Key.of(2);
  private static final int CONCURRENT_LIST_COUNT = 4;

  record Location(String packName, long offset, int byteCount) {
    BackupPack.Entry toEntry(ContentHash hash) {
      return new BackupPack.Entry(hash, offset, byteCount);
    }
  }

  /** A retired pack awaits its deletion, and no writer may use it again. */
  record IndexedPack(StoredPack pack, long blobByteCount, boolean isRetired) {}

  private final PackStorage storage;
  private final RecordingStore store;
  private final RecordStore records;

  PackIndex(PackStorage storage, Path workDirectory, @Nullable Path checkpoint) {
    this.storage = storage;
    store = new RecordingStore(workDirectory.resolve("index"), checkpoint);
    records = new RecordStore(store);
  }

  PackStorage getStorage() {
    return storage;
  }

  RecordingStore getStore() {
    return store;
  }

  /**
   * Adds the stored packs that it lacks, forgets those that are lost or have another size, and
   * returns all.
   */
  List<IndexedPack> reconcilePacks() {
    Map<StoredPack, IndexedPack> unlisted = new HashMap<>();
    records.scanPrefix(PACKS, IndexedPack.class, indexed -> unlisted.put(indexed.pack(), indexed));
    List<IndexedPack> packs = new ArrayList<>();
    List<StoredPack> newPacks = new ArrayList<>();
    storage
        .streamPacks()
        .forEach(pack -> {
          IndexedPack indexed = unlisted.remove(pack);
          if (indexed != null) {
            packs.add(indexed);
          } else {
            newPacks.add(pack);
          }
        });
    Set<String> lostNames =
        unlisted.keySet().stream().map(StoredPack::name).collect(Collectors.toSet());
    lostNames.forEach(this::deletePack);
    newPacks.stream()
        .filter(pack -> !lostNames.contains(pack.name()))
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_LIST_COUNT,
                pack -> Map.entry(pack, BackupPack.listEntries(storage, pack))))
        .forEach(listed -> {
          listed.getValue().forEach(entry -> putLocation(listed.getKey().name(), entry));
          packs.add(
              new IndexedPack(
                  listed.getKey(),
                  listed.getValue().stream().mapToLong(BackupPack.Entry::byteCount).sum(),
                  false));
          putPack(packs.getLast());
        });
    return packs;
  }

  /** Adds the blobs that no intact list has from the damaged lists of {@code packs}. */
  void salvageLocations(List<IndexedPack> packs) {
    for (IndexedPack indexed : packs) {
      if (indexed.blobByteCount() == 0) {
        BackupPack.salvageEntries(storage, indexed.pack()).stream()
            .filter(entry -> findLocation(entry.hash()).isEmpty())
            .forEach(entry -> putLocation(indexed.pack().name(), entry));
      }
    }
  }

  /** The location's pack may be lost, unless the backup references the blob. */
  synchronized Optional<Location> findLocation(ContentHash hash) {
    return records.find(LOCATIONS.add(hash), Location.class);
  }

  void putLocation(String packName, BackupPack.Entry entry) {
    records.put(
        LOCATIONS.add(entry.hash()), new Location(packName, entry.offset(), entry.byteCount()));
  }

  void deleteLocation(ContentHash hash) {
    records.delete(LOCATIONS.add(hash));
  }

  void putPack(IndexedPack indexed) {
    records.put(PACKS.add(indexed.pack().name()), indexed);
  }

  void deletePack(String name) {
    records.delete(PACKS.add(name));
  }

  @Override
  public void close() {
    store.close();
  }
}
