package io.fenceline.raft.storage;

import io.fenceline.raft.state.Key;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The durable database that holds the logs and votes of all groups, so that concurrent appends
 * share one fsync. Thread-safe.
 */
public final class LogDatabase implements AutoCloseable {
  private static final long WRITE_BUFFER_BYTE_COUNT = 32L << 20;

  /** Fills one atomic write. */
  interface BatchWriter {
    void addWrites(WriteBatch batch) throws RocksDBException;
  }

  private interface Operation<T> {
    T execute() throws RocksDBException;
  }

  private final Path directory;
  // Entries are deleted soon after they reach a table file, so they are not worth compressing, and
  // a late compaction copies few of them.
  private final Options options =
      RocksDatabases.createOptions(WRITE_BUFFER_BYTE_COUNT, Map.of())
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setLevel0FileNumCompactionTrigger(10);
  private final WriteOptions writeOptions = new WriteOptions().setSync(true);
  private final ReentrantReadWriteLock closeLock = new ReentrantReadWriteLock();
  private final RocksDB database;
  private final SyncedSequenceFile syncedSequence;
  private final WriteProgress writeProgress = new WriteProgress();
  private volatile boolean isReplicated;
  private volatile Consumer<Throwable> failureHandler = _ -> {};

  /**
   * Opens and verifies the database.
   *
   * @param isReplicated whether peers can replace what follows a damaged record of the write-ahead
   *     log; if not, such a record is reported as corruption
   */
  public LogDatabase(Path directory, boolean isReplicated) {
    this.directory = directory;
    if (!isReplicated) {
      WriteAheadLogs.verifyLogs(directory);
    }
    options.setWalRecoveryMode(
        isReplicated
            ? WALRecoveryMode.PointInTimeRecovery
            : WALRecoveryMode.TolerateCorruptedTailRecords);
    database = RocksDatabases.openDatabase(options, directory, true);
    this.isReplicated = isReplicated;
    syncedSequence = new SyncedSequenceFile(directory);
    try {
      if (!isReplicated) {
        syncedSequence.verifySequence(database.getLatestSequenceNumber());
      }
      syncedSequence.writeSequence(database.getLatestSequenceNumber());
    } catch (StorageException e) {
      close();
      throw e;
    }
  }

  /**
   * Sets whether peers have the later writes. If not, the next start verifies that none is lost.
   */
  public void setReplicated(boolean isReplicated) {
    this.isReplicated = isReplicated;
  }

  /** Sets what runs when a read or write fails, before the caller gets the exception. */
  public void setFailureHandler(Consumer<Throwable> handler) {
    failureHandler = handler;
  }

  public WriteProgress getWriteProgress() {
    return writeProgress;
  }

  Optional<byte[]> find(Key key) {
    return runOperation(() -> Optional.ofNullable(database.get(key.getBytes())));
  }

  /** Returns the value of the greatest key that starts with {@code prefix}. */
  Optional<byte[]> findLast(Key prefix) {
    return iteratePrefix(
        prefix,
        iterator -> {
          iterator.seekToLast();
          return iterator.isValid() ? Optional.of(iterator.value()) : Optional.empty();
        });
  }

  long countKeys(Key prefix) {
    return iteratePrefix(
        prefix,
        iterator -> {
          long keyCount = 0;
          for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
            keyCount++;
          }
          return keyCount;
        });
  }

  List<byte[]> listPrefix(Key prefix) {
    return iteratePrefix(
        prefix,
        iterator -> {
          List<byte[]> values = new ArrayList<>();
          for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
            values.add(iterator.value());
          }
          return values;
        });
  }

  /** Writes atomically, and returns once the write is on the device. */
  void writeDurably(BatchWriter writer) {
    runOperation(() -> {
      writeProgress.startWrite();
      try (var batch = new WriteBatch()) {
        writer.addWrites(batch);
        database.write(writeOptions, batch);
        if (!isReplicated) {
          syncedSequence.writeSequence(database.getLatestSequenceNumber());
        }
        return true;
      } finally {
        writeProgress.finishWrite();
      }
    });
  }

  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      database.close();
      writeOptions.close();
      options.close();
      syncedSequence.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private <T> T iteratePrefix(Key prefix, Function<RocksIterator, T> reader) {
    return runOperation(() -> {
      try (var start = new Slice(prefix.getBytes());
          var end = new Slice(prefix.getPrefixEnd().getBytes());
          ReadOptions bounds =
              new ReadOptions().setIterateLowerBound(start).setIterateUpperBound(end);
          RocksIterator iterator = database.newIterator(bounds)) {
        T result = reader.apply(iterator);
        iterator.status();
        return result;
      }
    });
  }

  private <T> T runOperation(Operation<T> operation) {
    closeLock.readLock().lock();
    try {
      if (!database.isOwningHandle()) {
        throw new StorageException("Database %s is closed".formatted(directory), false, null);
      }
      return operation.execute();
    } catch (RocksDBException e) {
      failureHandler.accept(e);
      throw RocksDatabases.describeFailure(directory, e);
    } catch (StorageException e) {
      failureHandler.accept(e);
      throw e;
    } finally {
      closeLock.readLock().unlock();
    }
  }
}
