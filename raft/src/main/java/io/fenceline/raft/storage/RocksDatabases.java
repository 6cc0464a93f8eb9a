package io.fenceline.raft.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;

/** The native library, settings and error mapping that all RocksDB databases here share. */
final class RocksDatabases {
  private static final long BLOCK_CACHE_BYTE_COUNT = 128L << 20;

  /** The share of the cache in which no data block evicts an index or a filter. */
  private static final double METADATA_CACHE_RATIO = 0.5;

  private RocksDatabases() {}

  /** Created at first use, which is after {@link #loadLibrary}. */
  private static final class Shared {
    static final LRUCache BLOCK_CACHE =
        new LRUCache(BLOCK_CACHE_BYTE_COUNT, 3, false, METADATA_CACHE_RATIO);
    static final BloomFilter FILTER = new BloomFilter(10);
  }

  /**
   * Extracts the library under a fixed name: the default leaks a temporary file at each SIGKILL.
   */
  static void loadLibrary(Path directory) throws IOException {
    NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
    RocksDB.loadLibrary();
  }

  /** {@code properties} are column family options for which the Java API has no setter. */
  static Options createOptions(long writeBufferByteCount, Map<String, String> properties) {
    var familyProperties = new Properties();
    familyProperties.putAll(properties);
    familyProperties.put("write_buffer_size", Long.toString(writeBufferByteCount));
    try (var databaseOptions = new DBOptions();
        ColumnFamilyOptions familyOptions =
            ColumnFamilyOptions.getColumnFamilyOptionsFromProps(familyProperties)) {
      return applySharedSettings(new Options(databaseOptions, familyOptions));
    }
  }

  private static Options applySharedSettings(Options options) {
    return options
        .setCreateIfMissing(true)
        .setMaxWriteBufferNumber(4)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setAllowFAllocate(false)
        // One large write-back of a table file would delay the log's fsyncs.
        .setBytesPerSync(1 << 20)
        // Writers that share an fsync sleep until it ends, instead of spinning.
        .setEnableWriteThreadAdaptiveYield(false)
        .setAllowConcurrentMemtableWrite(false)
        .setAvoidFlushDuringShutdown(true)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setStatsDumpPeriodSec(0)
        .setTableFormatConfig(
            new BlockBasedTableConfig()
                .setBlockCache(Shared.BLOCK_CACHE)
                .setFilterPolicy(Shared.FILTER)
                .setCacheIndexAndFilterBlocks(true)
                // Once they exceed the cache, a miss reads 4 KiB instead of a table's whole filter.
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setPartitionFilters(true)
                .setPinL0FilterAndIndexBlocksInCache(true));
  }

  static RocksDB openDatabase(Options options, Path directory, boolean verifiesTables) {
    RocksDB database = null;
    try {
      database = RocksDB.open(options, directory.toString());
      if (verifiesTables) {
        database.verifyChecksum();
      }
      return database;
    } catch (RocksDBException e) {
      if (database != null) {
        database.close();
      }
      throw describeFailure(directory, e);
    }
  }

  /**
   * Verifies that the manifest of an unopened checkpoint lists all its tables. RocksDB would take a
   * truncated manifest for an earlier state, and delete the later tables.
   */
  static void verifyManifest(Options options, Path directory) {
    try (RocksDB database = RocksDB.openReadOnly(options, directory.toString())) {
      Set<String> listedNames =
          database.getLiveFilesMetaData().stream()
              .map(table -> Path.of(table.fileName()).getFileName().toString())
              .collect(Collectors.toSet());
      for (Path file : RaftDirectory.listFiles(directory)) {
        String name = file.getFileName().toString();
        if (name.matches("\\d+\\.sst") && !listedNames.contains(name)) {
          throw new StorageException(
              "The MANIFEST is truncated or corrupt: it omits table " + name, true, null);
        }
      }
    } catch (RocksDBException e) {
      throw describeFailure(directory, e);
    }
  }

  /** Verifies all checksums of one table file. */
  static void verifyTable(Path file) {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      throw describeFailure(file, e);
    }
  }

  static StorageException describeFailure(Path directory, RocksDBException cause) {
    Status status = cause.getStatus();
    boolean isCorruption =
        (status != null && status.getCode() == Status.Code.Corruption)
            || String.valueOf(cause.getMessage()).contains("No such file");
    return new StorageException(
        "Database %s failed: %s".formatted(directory, cause.getMessage()), isCorruption, cause);
  }
}
