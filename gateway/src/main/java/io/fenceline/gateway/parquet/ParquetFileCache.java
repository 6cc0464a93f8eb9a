package io.fenceline.gateway.parquet;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.RemovalCause;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.segment.DiskSpace;
import io.fenceline.gateway.table.TableColumn;
import java.io.File;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps recently read Parquet files on the gateway's disk. Any of them can be written again with
 * the same bytes. Thread-safe.
 */
public final class ParquetFileCache {
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);
  private static final int MIN_FILE_WEIGHT = 64 << 10;

  private final Path directory;

  private final AsyncCache<String, StoredParquetFile> files =
      HeapCaches.buildAsyncCache(
          MemoryUse.PARQUET_FOOTERS,
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .scheduler(Scheduler.systemScheduler())
              .expireAfterAccess(IDLE_TIMEOUT)
              .weigher((String _, StoredParquetFile file) ->
                  Math.max(MIN_FILE_WEIGHT, file.getLayout().countHeapBytes()))
              .removalListener(
                  (@Nullable String _, @Nullable StoredParquetFile file, RemovalCause _) ->
                      deleteFile(file)));

  /** What a cached file is written from. */
  public interface Content {
    List<TableColumn> listColumns();

    void writeRowGroups(StoredParquetFile.Writer writer);
  }

  /** Reads an open file. */
  public interface FileReader<T> {
    T readFile(ParquetLayout layout, ParquetLayout.ChunkSource chunks) throws IOException;
  }

  /** Deletes what an earlier process left in {@code directory}. */
  public ParquetFileCache(Path directory) {
    this.directory = directory;
    for (File file : Objects.requireNonNullElse(directory.toFile().listFiles(), new File[0])) {
      var _ = file.delete();
    }
  }

  /** Passes the file {@code key} to {@code reader}, after writing it if it is not cached. */
  public <T> T readFile(String key, SharedLoads.Loader<Content> content, FileReader<T> reader)
      throws IOException {
    StoredParquetFile file =
        SharedLoads.getOrLoad(files, key, () -> writeFile(content.loadValue()));
    try (var input = new RandomAccessFile(file.getPath().toFile(), "r")) {
      return reader.readFile(file.getLayout(), file.createChunkSource(input));
    } catch (FileNotFoundException e) {
      throw discardFile(key, file, e);
    } catch (FencelineException e) {
      throw e.getErrorCode() == ErrorCode.CORRUPT_DATA ? discardFile(key, file, e) : e;
    }
  }

  private FencelineException discardFile(String key, StoredParquetFile file, Exception cause) {
    files.synchronous().asMap().remove(key, file);
    return new FencelineException(
        ErrorCode.UNAVAILABLE,
        "The gateway's copy of the file was evicted or damaged; repeat the request",
        cause);
  }

  private StoredParquetFile writeFile(Content content) throws IOException {
    Path path = Files.createDirectories(directory).resolve(UUID.randomUUID().toString());
    StoredParquetFile file = null;
    try (var output =
        new FileOutputStream(path.toFile()) {
          @Override
          public void write(byte[] bytes) throws IOException {
            reserveSpace(bytes.length);
            super.write(bytes);
          }
        }) {
      var writer = new StoredParquetFile.Writer(path, output, content.listColumns());
      content.writeRowGroups(writer);
      file = writer.finishFile();
      return file;
    } catch (UncheckedIOException e) {
      throw new FencelineException(
          ErrorCode.DISK_FULL, "Cannot write %s: %s".formatted(path, e.getMessage()), e);
    } finally {
      if (file == null) {
        Files.deleteIfExists(path);
      }
    }
  }

  /** Evicts the coldest files while the disk is within its margin for durable data. */
  private void reserveSpace(int byteCount) {
    while (DiskSpace.measure(directory).getCacheAllowance() < byteCount) {
      Map<String, StoredParquetFile> coldest =
          files.synchronous().policy().eviction().orElseThrow().coldest(1);
      if (coldest.isEmpty()) {
        throw new FencelineException(
            ErrorCode.DISK_FULL,
            "The Parquet file does not fit the free space of the gateway's disk. Select fewer records with key, from and to");
      }
      coldest.forEach(files.synchronous().asMap()::remove);
    }
  }

  private static void deleteFile(@Nullable StoredParquetFile file) {
    if (file != null) {
      var _ = file.getPath().toFile().delete();
    }
  }
}
