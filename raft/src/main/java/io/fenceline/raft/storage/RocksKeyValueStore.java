package io.fenceline.raft.storage;

import io.fenceline.core.Directories;
import io.fenceline.raft.state.KeyValueStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactionStyle;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A state machine's working copy in RocksDB. It is not durable: each start rebuilds it from the
 * last checkpoint and the Raft log, so writes skip the write-ahead log. Not thread-safe.
 */
public final class RocksKeyValueStore implements KeyValueStore, AutoCloseable {
  private static final long WRITE_BUFFER_BYTE_COUNT = 24L << 20;
  private static final long MAX_SMALL_STORE_BYTE_COUNT = 8L << 20;

  /**
   * A commit's keys follow the last ones with their table tag and fence token or flow id. The
   * memtable keeps that position for each prefix of 9 bytes, so an insert needs no search.
   */
  private static final Map<String, String> INSERT_HINTS =
      Map.of("memtable_insert_with_hint_prefix_extractor", "rocksdb.CappedPrefix.9");

  private final Path directory;

  // Commits append to thousands of key ranges at once, so every leveled compaction would rewrite a
  // whole level.
  private final Options options =
      RocksDatabases.createOptions(WRITE_BUFFER_BYTE_COUNT, INSERT_HINTS)
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setLevel0FileNumCompactionTrigger(10)
          .setMemtableWholeKeyFiltering(true)
          .setMemtablePrefixBloomSizeRatio(0.01);

  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final WritePipeline pipeline = new WritePipeline(this::writeBatch);
  private final RocksDB database;

  /** Replaces {@code directory} with a verified copy of {@code checkpoint}, or an empty store. */
  public RocksKeyValueStore(Path directory, @Nullable Path checkpoint) {
    this(directory, checkpoint, true);
  }

  RocksKeyValueStore(Path directory, @Nullable Path checkpoint, boolean verifiesTables) {
    this.directory = directory;
    try {
      Directories.deleteRecursively(directory);
      Files.createDirectories(directory);
      if (checkpoint != null) {
        copyCheckpoint(checkpoint, directory);
        RocksDatabases.verifyManifest(options, directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    database = RocksDatabases.openDatabase(options, directory, verifiesTables);
  }

  boolean isOpen() {
    return database.isOwningHandle();
  }

  /**
   * Starts writing a durable copy of the current content into the new directory {@code checkpoint},
   * sharing immutable files. The store can be used meanwhile.
   */
  public CompletableFuture<?> startCheckpoint(Path checkpoint) {
    return pipeline.runAfterWrites(() -> {
      try (Checkpoint writer = Checkpoint.create(getDatabase())) {
        writer.createCheckpoint(checkpoint.toString());
        // Each checkpoint flushes a file. Merging a small store's files bounds their number.
        if (database.getLongProperty("rocksdb.live-sst-files-size") < MAX_SMALL_STORE_BYTE_COUNT) {
          database.compactRange();
        }
      } catch (RocksDBException e) {
        throw RocksDatabases.describeFailure(directory, e);
      }
    });
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    WritePipeline.Write write = pipeline.findWrite(key);
    if (write != null) {
      return write.value();
    }
    try {
      return getDatabase().get(key);
    } catch (RocksDBException e) {
      throw RocksDatabases.describeFailure(directory, e);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    pipeline.addWrite(key, value);
  }

  @Override
  public void delete(byte[] key) {
    pipeline.addWrite(key, null);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, Predicate<Entry> visitor) {
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return;
    }
    // The bound keeps the iterator from stepping over deleted keys beyond the range.
    try (var bound = new Slice(toKey);
        ReadOptions readOptions = new ReadOptions().setIterateUpperBound(bound);
        RocksIterator iterator = getDatabase().newIterator(readOptions)) {
      iterator.seek(fromKey);
      EntryCursor cursor = pipeline.applyWrites(new StoredCursor(iterator), fromKey, toKey);
      Entry entry = cursor.readEntry();
      while (entry != null && visitor.test(entry)) {
        entry = cursor.readEntry();
      }
    }
  }

  @Override
  public void close() {
    pipeline.awaitIdle();
    database.close();
    writeOptions.close();
    options.close();
  }

  private void writeBatch(Collection<WritePipeline.Write> writes) {
    try (var batch = new WriteBatch()) {
      for (WritePipeline.Write write : writes) {
        if (write.value() == null) {
          batch.delete(write.key());
        } else {
          batch.put(write.key(), write.value());
        }
      }
      getDatabase().write(writeOptions, batch);
    } catch (RocksDBException e) {
      throw RocksDatabases.describeFailure(directory, e);
    }
  }

  /** A native call on a closed database would crash the JVM. */
  private RocksDB getDatabase() {
    if (!isOpen()) {
      throw new StorageException("Database %s is closed".formatted(directory), false, null);
    }
    return database;
  }

  private static void copyCheckpoint(Path checkpoint, Path directory) throws IOException {
    if (!Files.exists(checkpoint.resolve("CURRENT"))) {
      throw new StorageException(
          "Checkpoint %s has no file CURRENT".formatted(checkpoint), true, null);
    }
    boolean canLink = Files.getFileStore(checkpoint).equals(Files.getFileStore(directory));
    for (Path file : RaftDirectory.listFiles(checkpoint)) {
      Path copy = directory.resolve(file.getFileName());
      if (canLink && file.toString().endsWith(".sst")) {
        Files.createLink(copy, file);
      } else {
        Files.copy(file, copy);
      }
    }
  }

  /** Reads a positioned iterator. */
  private final class StoredCursor implements EntryCursor {
    private final RocksIterator iterator;
    private boolean isStarted;

    StoredCursor(RocksIterator iterator) {
      this.iterator = iterator;
    }

    @Override
    public @Nullable Entry readEntry() {
      if (isStarted) {
        iterator.next();
      }
      isStarted = true;
      if (iterator.isValid()) {
        return new Entry(iterator.key(), iterator.value());
      }
      try {
        iterator.status();
      } catch (RocksDBException e) {
        throw RocksDatabases.describeFailure(directory, e);
      }
      return null;
    }
  }
}
