package io.fenceline.store.tier;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.RecordIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link RecordIndex} of each segment that has left this store for the bucket, so that a
 * feed's checks work while the bucket is down.
 *
 * <p>The files are a cache: they are not synced, and their readers verify them. Past a limit, the
 * source with the most loses its oldest, so a tick feed does not displace small datasets. A source
 * is a lease's resource: one import, or the compactions of one dataset. Thread-safe.
 */
final class RecordIndexFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecordIndexFiles.class);
  private static final int SOURCE_DIGIT_COUNT = 16;

  /** The files of one source. An older file has a lesser name. */
  private static final class Source {
    final NavigableMap<String, Long> byteCountsByName = new TreeMap<>();
    long byteCount;
  }

  private final Path directory;
  private final LongSupplier maxByteCount;
  private final int maxFileCount;
  private final Map<String, Source> sources = new HashMap<>();
  private long totalByteCount;
  private int fileCount;
  private boolean isListed;

  RecordIndexFiles(Path directory, LongSupplier maxByteCount, int maxFileCount) {
    this.directory = directory;
    this.maxByteCount = maxByteCount;
    this.maxFileCount = maxFileCount;
  }

  /** Returns the index unverified. */
  Optional<byte[]> findIndex(BlobId blobId) {
    try {
      return Optional.of(Files.readAllBytes(directory.resolve(formatName(blobId))));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Indexes a blob if it is a segment. One call at a time holds a blob's content in the heap. */
  synchronized void addIndex(BlobId blobId, Supplier<Optional<byte[]>> contentReader) {
    try {
      byte[] index = contentReader.get().flatMap(RecordIndex::encode).orElse(null);
      if (index != null) {
        listFiles();
        String name = formatName(blobId);
        // A write that fails must leave a file that can be evicted.
        trackFile(name, index.length);
        Files.write(directory.resolve(name), index);
        evictFiles();
      }
    } catch (IOException | FencelineException e) {
      LOGGER.warn("Cannot keep the record index of blob {}: {}", blobId, e.toString());
    }
  }

  private void listFiles() throws IOException {
    if (!isListed) {
      try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
        files
            .filter(file -> file.getFileName().toString().length() > SOURCE_DIGIT_COUNT)
            .forEach(file -> trackFile(file.getFileName().toString(), file.toFile().length()));
      }
      isListed = true;
    }
  }

  private void trackFile(String name, long byteCount) {
    Source source =
        sources.computeIfAbsent(name.substring(0, SOURCE_DIGIT_COUNT), _ -> new Source());
    if (source.byteCountsByName.putIfAbsent(name, byteCount) == null) {
      source.byteCount += byteCount;
      totalByteCount += byteCount;
      fileCount++;
    }
  }

  private void evictFiles() throws IOException {
    while (fileCount > maxFileCount || totalByteCount > maxByteCount.getAsLong()) {
      Source largest =
          Collections.max(
              sources.values(),
              Comparator.comparingLong(source ->
                  fileCount > maxFileCount ? source.byteCountsByName.size() : source.byteCount));
      Map.Entry<String, Long> oldest = largest.byteCountsByName.pollFirstEntry();
      largest.byteCount -= oldest.getValue();
      totalByteCount -= oldest.getValue();
      fileCount--;
      if (largest.byteCountsByName.isEmpty()) {
        sources.remove(oldest.getKey().substring(0, SOURCE_DIGIT_COUNT));
      }
      Files.deleteIfExists(directory.resolve(oldest.getKey()));
    }
  }

  private static String formatName(BlobId blobId) {
    String source = blobId.resource().split("#", -1)[0];
    return "%016x-%016x-%016x"
        .formatted(ContentHash.of(source).toLong(), blobId.fenceToken(), blobId.part());
  }
}
