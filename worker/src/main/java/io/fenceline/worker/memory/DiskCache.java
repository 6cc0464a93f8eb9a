package io.fenceline.worker.memory;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Policy;
import com.github.benmanes.caffeine.cache.RemovalCause;
import io.fenceline.core.ContentHash;
import io.fenceline.core.segment.DiskSpace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's copies of the segments that are not in the {@link HostCache}, in files that outlive
 * the process. Nothing is synced, because each file is verified when it is read. The cache shrinks
 * as the disk fills. Thread-safe.
 */
public final class DiskCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskCache.class);

  /** Linux allows a process 65,530 mappings by default. */
  private static final int MAX_SEGMENT_COUNT = 30_000;

  private static final long MIN_COLLECTED_BYTE_COUNT = 256 << 20;

  /**
   * The size of a cache.
   *
   * @param maxByteCount the limit on a disk with ample space
   * @param shareDivisor the cache takes at most this fraction of the space that it could use
   */
  public record Limit(long maxByteCount, int shareDivisor) {
    public long computeByteCount(DiskSpace space, long usedByteCount) {
      long share = (usedByteCount + space.freeByteCount()) / shareDivisor;
      return Math.clamp(
          Math.min(share, usedByteCount + space.getCacheAllowance()), 0, maxByteCount);
    }
  }

  private final Path directory;
  private final String scope;
  private final Limit limit;
  private final Supplier<DiskSpace> spaceMeter;
  private final Cache<CacheKey, CachedFile> files;
  private final Policy.Eviction<CacheKey, CachedFile> eviction;
  private final AtomicLong byteCount = new AtomicLong();
  private final AtomicLong uncollectedByteCount = new AtomicLong();

  /**
   * Keeps the files that a predecessor with the same {@code scope} left, and deletes the others.
   */
  public DiskCache(Path directory, ContentHash scope, Limit limit, Supplier<DiskSpace> spaceMeter) {
    this.directory = directory;
    this.scope = Long.toHexString(scope.toLong());
    this.limit = limit;
    this.spaceMeter = spaceMeter;
    files =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(limit.maxByteCount())
            .weigher(this::computeWeight)
            .<CacheKey, CachedFile>removalListener(
                (_, file, cause) -> deleteFile(requireNonNull(file), cause))
            .build();
    eviction = files.policy().eviction().orElseThrow();
    try (Stream<Path> paths = Files.list(Files.createDirectories(directory))) {
      paths.forEach(this::recoverFile);
    } catch (IOException | UncheckedIOException e) {
      LOGGER.warn("Cannot list the cache in {}: {}", directory, e.toString());
    }
    adjustLimit();
  }

  public Optional<CachedFile> findFile(CacheKey key) {
    return Optional.ofNullable(files.getIfPresent(key));
  }

  /** Returns empty if the disk has no room for {@code content}, or fails. */
  public Optional<CachedFile> writeFile(CacheKey key, MemorySegment content, long checksum) {
    if (content.byteSize() > adjustLimit()) {
      return Optional.empty();
    }
    var file = new CachedFile(directory, scope, key, content.byteSize(), checksum);
    try {
      file.writeContent(content);
    } catch (IOException e) {
      LOGGER.warn("Cannot cache {} on disk: {}", key, e.toString());
      return Optional.empty();
    }
    addFile(file);
    return Optional.of(file);
  }

  /** Forgets a file that is damaged or missing. */
  public void discardFile(CachedFile file, Exception cause) {
    if (files.asMap().remove(file.getKey(), file)) {
      LOGGER.warn("Discarded the cached {}: {}", file.getKey(), cause.toString());
    }
  }

  public long getByteCount() {
    return byteCount.get();
  }

  /** Evicts what no longer fits the disk's free space, and returns the limit. Call it often. */
  public long adjustLimit() {
    DiskSpace space = spaceMeter.get();
    long maxByteCount = limit.computeByteCount(space, byteCount.get());
    eviction.setMaximum(maxByteCount);
    // Only a garbage collection frees a mapped file, and the heap may not need one for long.
    long maxUncollectedByteCount =
        space.getCacheAllowance() < 0 ? 0 : Math.max(maxByteCount / 4, MIN_COLLECTED_BYTE_COUNT);
    if (uncollectedByteCount.get() > maxUncollectedByteCount) {
      uncollectedByteCount.set(0);
      System.gc();
    }
    return maxByteCount;
  }

  private int computeWeight(CacheKey key, CachedFile file) {
    long minWeight = Math.min(limit.maxByteCount(), eviction.getMaximum()) / MAX_SEGMENT_COUNT;
    return Math.clamp(Math.max(file.getByteCount(), minWeight), 1, Integer.MAX_VALUE);
  }

  private void recoverFile(Path path) {
    CachedFile.parsePath(path, scope).ifPresentOrElse(this::addFile, () -> deletePath(path));
  }

  private void addFile(CachedFile file) {
    byteCount.addAndGet(file.getByteCount());
    files.put(file.getKey(), file);
  }

  private void deleteFile(CachedFile file, RemovalCause cause) {
    byteCount.addAndGet(-file.getByteCount());
    uncollectedByteCount.addAndGet(file.isMapped() ? file.getByteCount() : 0);
    // A replacement has the same content, and so the same path.
    if (cause != RemovalCause.REPLACED) {
      deletePath(file.getPath());
    }
  }

  private static void deletePath(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      LOGGER.warn("Cannot delete a cached file: {}", e.toString());
    }
  }
}
