package io.fenceline.coordinator.backup;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.raft.storage.RocksKeyValueStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The blobs in a backup's packs, by hash. The index is a temporary database that is built from the
 * packs' lists, so the heap holds only a few numbers for each pack. Not thread-safe.
 */
final class BackupBlobs implements Closeable {
  private static final Key LOCATIONS = Key.of(1);

  /** {@code useCount} counts the references to the blob in the backup that is being written. */
  private record Location(int packIndex, long offset, int byteCount, int useCount) {}

  /** A blob's position, which any thread can read. */
  record StoredBlob(Path file, BackupPack.Entry entry) {}

  private static final class Pack {
    final String name;
    long byteCount;
    long usedByteCount;
    int usedCount;
    boolean isDamaged;
    boolean isDeleted;

    Pack(String name) {
      this.name = name;
    }
  }

  private final Path directory;
  private final RocksKeyValueStore store;
  private final RecordStore index;
  private final List<Pack> packs = new ArrayList<>();
  private BackupPack.@Nullable Writer writer;

  /** Indexes the packs in {@code directory}, with a database in {@code workDirectory}. */
  BackupBlobs(Path directory, Path workDirectory) throws IOException {
    this.directory = directory;
    store =
        new RocksKeyValueStore(
            new RaftDirectory(workDirectory).getStateDirectory(GroupId.CATALOG), null);
    index = new RecordStore(store);
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
        for (Path file : files) {
          indexPack(file);
        }
      }
    }
  }

  Optional<StoredBlob> findBlob(ContentHash hash) {
    return findLocation(hash)
        .map(location ->
            new StoredBlob(
                getFile(location.packIndex),
                new BackupPack.Entry(hash, location.offset, location.byteCount)));
  }

  /** Returns false, and marks nothing, if no pack has {@code blob}. */
  boolean markUsed(BlobRef blob) {
    Optional<Location> location =
        findLocation(blob.contentHash()).filter(each -> each.byteCount == blob.byteCount());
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

  long getUsedCount() {
    return packs.stream().mapToLong(pack -> pack.usedCount).sum();
  }

  long getUsedByteCount() {
    return packs.stream().mapToLong(pack -> pack.usedByteCount).sum();
  }

  /** Reads random packs of at least {@code byteCount} bytes, and forgets their corrupt blobs. */
  void verifyPacks(long byteCount) throws IOException {
    List<Integer> packIndexes = new ArrayList<>(IntStream.range(0, packs.size()).boxed().toList());
    Collections.shuffle(packIndexes);
    long remainingByteCount = byteCount;
    for (int packIndex : packIndexes) {
      if (remainingByteCount <= 0) {
        return;
      }
      remainingByteCount -= packs.get(packIndex).byteCount;
      for (BackupPack.Entry entry : listIndexedEntries(packIndex, _ -> true)) {
        if (BackupPack.readEntry(getFile(packIndex), entry).isEmpty()) {
          index.delete(LOCATIONS.add(entry.hash()));
          packs.get(packIndex).isDamaged = true;
        }
      }
    }
  }

  /**
   * Copies the used blobs out of the packs that are damaged or mostly unused, and makes all packs
   * durable.
   */
  void finishPacks() throws IOException {
    finishWriter();
    int packCount = packs.size();
    for (int packIndex = 0; packIndex < packCount; packIndex++) {
      Pack pack = packs.get(packIndex);
      if (pack.usedCount > 0 && (pack.isDamaged || 2 * pack.usedByteCount < pack.byteCount)) {
        for (BackupPack.Entry entry : listIndexedEntries(packIndex, each -> each.useCount > 0)) {
          Path file = getFile(packIndex);
          byte[] content =
              BackupPack.readEntry(file, entry)
                  .orElseThrow(() ->
                      new FencelineException(
                          ErrorCode.CORRUPT_DATA,
                          "Backup file %s is corrupt. Repeat the backup with --verify"
                              .formatted(file)));
          Location location = findLocation(entry.hash()).orElseThrow();
          addUses(entry.hash(), location, -location.useCount);
          appendBlob(entry.hash(), content, location.useCount);
        }
      }
    }
    finishWriter();
    DurableFiles.syncPath(directory);
  }

  /** Call this once no complete backup needs the unused blobs. */
  void deleteUnusedPacks() throws IOException {
    for (int packIndex = 0; packIndex < packs.size(); packIndex++) {
      Pack pack = packs.get(packIndex);
      if (pack.usedCount == 0 && !pack.isDeleted) {
        listIndexedEntries(packIndex, _ -> true)
            .forEach(entry -> index.delete(LOCATIONS.add(entry.hash())));
        Files.delete(getFile(packIndex));
        pack.isDeleted = true;
      }
    }
  }

  /**
   * Finishes the last pack, so that the repeat of a failed backup need not fetch its blobs again.
   */
  @Override
  public void close() throws IOException {
    try (store) {
      finishWriter();
    }
  }

  private void indexPack(Path file) throws IOException {
    var pack = new Pack(file.getFileName().toString());
    for (BackupPack.Entry entry : BackupPack.listEntries(file)) {
      index.put(
          LOCATIONS.add(entry.hash()),
          new Location(packs.size(), entry.offset(), entry.byteCount(), 0));
      pack.byteCount += entry.byteCount();
    }
    packs.add(pack);
  }

  /** Leaves out the blobs for which the index has another pack's copy. */
  private List<BackupPack.Entry> listIndexedEntries(int packIndex, Predicate<Location> filter)
      throws IOException {
    return BackupPack.listEntries(getFile(packIndex)).stream()
        .filter(entry ->
            findLocation(entry.hash())
                .filter(each -> each.packIndex == packIndex)
                .filter(filter)
                .isPresent())
        .toList();
  }

  private void appendBlob(ContentHash hash, byte[] content, int useCount) throws IOException {
    if (writer == null) {
      writer = new BackupPack.Writer(directory);
      packs.add(new Pack(writer.getFile().getFileName().toString()));
    }
    BackupPack.Entry entry = writer.appendBlob(hash, content);
    packs.getLast().byteCount += content.length;
    addUses(hash, new Location(packs.size() - 1, entry.offset(), content.length, 0), useCount);
    if (writer.isFull()) {
      finishWriter();
    }
  }

  private void addUses(ContentHash hash, Location location, int count) {
    int useCount = location.useCount + count;
    index.put(
        LOCATIONS.add(hash),
        new Location(location.packIndex, location.offset, location.byteCount, useCount));
    int change = Integer.signum(useCount) - Integer.signum(location.useCount);
    Pack pack = packs.get(location.packIndex);
    pack.usedCount += change;
    pack.usedByteCount += (long) change * location.byteCount;
  }

  private void finishWriter() throws IOException {
    BackupPack.Writer finished = writer;
    writer = null;
    if (finished != null) {
      finished.finishPack();
    }
  }

  private Optional<Location> findLocation(ContentHash hash) {
    return index.find(LOCATIONS.add(hash), Location.class);
  }

  private Path getFile(int packIndex) {
    return directory.resolve(packs.get(packIndex).name);
  }
}
