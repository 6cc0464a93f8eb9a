package io.fenceline.worker.memory;

import io.fenceline.core.segment.DiskSpace;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Blocks and segments in memory-backed files that all workers of a host map, and that outlive each
 * of them.
 *
 * <p>A file is immutable, named by its key, checksummed, renamed into place and never truncated.
 * The workers share no lock or counter: each one lists the directory and evicts from it. A write
 * that does not fit is refused at once. Thread-safe.
 */
public final class HostCache implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostCache.class);
  private static final Cleaner CLEANER = Cleaner.create();
  private static final long MARKER_INTERVAL_MILLIS = 5_000;
  private static final long MIN_COLLECTION_INTERVAL_MILLIS = 1_000;

  private static final long EXPIRY_INTERVAL_MILLIS = 5_000;

  /** In a cluster on one host, only files in use take more than this fraction of the limit. */
  private static final int SOFT_LIMIT_DIVISOR = 4;

  /** A mapping counts as at least this fraction of the limit, which bounds their number. */
  private static final int MAX_MAPPING_COUNT = 50_000;

  /**
   * The settings of a cache.
   *
   * @param maxByteCount the limit for all workers together, if the host has ample memory
   * @param incarnation identifies this worker to the others
   * @param spaceMeter measures the memory that the directory's file system can take
   * @param clock the wall time in milliseconds
   * @param hasOtherHosts whether a file that it has deleted must cross the network again
   */
  public record Settings(
      Path path,
      long maxByteCount,
      long incarnation,
      Supplier<DiskSpace> spaceMeter,
      LongSupplier clock,
      boolean hasOtherHosts) {}

  private final Settings settings;
  private final Map<CacheKey, HostFile> mappedFiles = new ConcurrentHashMap<>();
  private final AtomicLong pinnedByteCount = new AtomicLong();

  /** What this worker has written since it listed the directory. */
  private final AtomicLong writtenByteCount = new AtomicLong();

  /** The deleted files that this worker maps until its next garbage collection, or still reads. */
  private final AtomicLong deletedByteCount = new AtomicLong();

  private final AtomicLong uncollectedByteCount = new AtomicLong();
  private volatile @Nullable HostDirectory directory;
  private volatile long listedByteCount;
  private volatile long limit;

  /** Guards the fields below. */
  private final ReentrantLock refreshLock = new ReentrantLock();

  private final HostFileIndex index = new HostFileIndex();
  private long markerMillis;
  private long collectionMillis;
  private long expiryMillis;
  private boolean hasReportedFailure;
  private boolean isClosed;

  public HostCache(Settings settings) {
    this.settings = settings;
    maintainFiles();
  }

  /** Returns an intact file that this worker has mapped already. Never blocks. */
  public @Nullable HostFile findMappedFile(CacheKey key) {
    HostFile file = mappedFiles.get(key);
    if (file == null) {
      return null;
    }
    if (!file.isIntact()) {
      dropMapping(file);
      return null;
    }
    file.markUsed();
    return file;
  }

  /** Returns the file that any worker of the host has written, unless it is damaged. */
  public @Nullable HostFile findFile(CacheKey key) {
    HostFile file = findMappedFile(key);
    HostDirectory current = directory;
    if (file != null || current == null) {
      return file;
    }
    BasicFileAttributes attributes = current.findAttributes(key.getHostFileName());
    try {
      return attributes == null ? null : addMapping(HostFile.openFile(current, key, attributes));
    } catch (NoSuchFileException | ClosedChannelException _) {
      return null;
    } catch (IOException e) {
      LOGGER.warn("Discarded the shared {}: {}", key, e.toString());
      current.deleteFile(key.getHostFileName());
      return null;
    }
  }

  public boolean hasOtherHosts() {
    return settings.hasOtherHosts;
  }

  public boolean containsFile(CacheKey key) {
    return containsName(key.getHostFileName());
  }

  /** Tells whether the worker {@code incarnation} uses this cache too. */
  public boolean isSharedWith(long incarnation) {
    return containsName(HostDirectory.getMarkerName(incarnation));
  }

  /**
   * Returns null if the cache has no room for {@code content}, or fails.
   *
   * @param costRatio the time that getting the content again would take, over that of a transfer
   */
  public @Nullable HostFile writeFile(CacheKey key, MemorySegment content, long costRatio) {
    HostFile existing = findFile(key);
    HostDirectory current = directory;
    if (existing != null || current == null || !reserveBytes(key, content.byteSize())) {
      return existing;
    }
    try {
      int weight = Math.clamp(costRatio, 1, HostFile.MAX_WEIGHT);
      return addMapping(HostFile.writeFile(current, key, content, weight, getMillis()));
    } catch (IOException e) {
      LOGGER.debug("Cannot share {}: {}", key, e.toString());
      return null;
    }
  }

  /** Keeps every worker from evicting {@code file} until {@link #unpinFile}. */
  public void pinFile(HostFile file) {
    if (file.addPins(1) == 1) {
      pinnedByteCount.addAndGet(file.getMemory().byteSize());
    }
  }

  public void unpinFile(HostFile file) {
    if (file.addPins(-1) == 0) {
      pinnedByteCount.addAndGet(-file.getMemory().byteSize());
    }
  }

  /** Returns the size that the files may have now, which is 0 without a directory. */
  public long getLimit() {
    return limit;
  }

  /** Returns the size of all workers' files. */
  public long getByteCount() {
    return listedByteCount + writtenByteCount.get();
  }

  /** As {@link #getByteCount}, with the deleted files that this worker keeps in memory. */
  public long getResidentByteCount() {
    return getByteCount() + deletedByteCount.get();
  }

  /** Returns the size of the files that this worker has pinned. */
  public long getPinnedByteCount() {
    return pinnedByteCount.get();
  }

  /** Tells whether the files that the workers have pinned exceed the limit. */
  public boolean isOverfull() {
    return listedByteCount > limit;
  }

  /** Deletes all files of {@code kind}. Those in use stay valid for their readers. */
  public void deleteFiles(CacheKey.Kind kind) {
    HostDirectory current = directory;
    try {
      if (current != null) {
        current.listNames().stream()
            .filter(name -> name.startsWith(kind.name()))
            .forEach(current::deleteFile);
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot list {}: {}", settings.path, e.toString());
    }
    refreshIndex(0);
  }

  /**
   * Publishes this worker's uses, evicts, and frees deleted files. Call it every second or less.
   */
  public void maintainFiles() {
    refreshIndex(0);
    // Only a garbage collection unmaps a file, and the heap may not need one for long.
    if (Math.abs(getMillis() - collectionMillis) >= MIN_COLLECTION_INTERVAL_MILLIS
        && Math.min(uncollectedByteCount.get(), deletedByteCount.get()) > limit / 32) {
      // Files that are still read need another collection later.
      uncollectedByteCount.set(deletedByteCount.get() > limit / 8 ? deletedByteCount.get() : 0);
      System.gc();
      collectionMillis = getMillis();
    }
  }

  /** The last worker of the host deletes the directory. */
  @Override
  public void close() {
    refreshLock.lock();
    try {
      HostDirectory current = directory;
      isClosed = true;
      directory = null;
      if (current != null) {
        current.deleteFile(HostDirectory.getMarkerName(settings.incarnation));
        if (current.listNames().stream().noneMatch(HostDirectory::isMarker)) {
          HostDirectory.deleteDirectory(settings.path);
        }
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot list {}: {}", settings.path, e.toString());
    } finally {
      refreshLock.unlock();
    }
  }

  private long getMillis() {
    return settings.clock.getAsLong();
  }

  private boolean containsName(String name) {
    HostDirectory current = directory;
    return current != null && current.findAttributes(name) != null;
  }

  /** Pinned files can exceed the limit by a quarter. Segments leave that room to blocks. */
  private boolean reserveBytes(CacheKey key, long byteCount) {
    // Under a much lower limit, files would be evicted before their second use.
    if (limit < settings.maxByteCount / 4 || byteCount > limit / 4) {
      return false;
    }
    if (getByteCount() + byteCount > limit && refreshLock.tryLock()) {
      try {
        refreshIndex(byteCount);
      } finally {
        refreshLock.unlock();
      }
    }
    long excessByteCount = limit / (key.kind() == CacheKey.Kind.BLOCK ? 4 : 8);
    if (getResidentByteCount() + byteCount > limit + excessByteCount) {
      return false;
    }
    writtenByteCount.addAndGet(byteCount);
    return true;
  }

  private void refreshIndex(long neededByteCount) {
    refreshLock.lock();
    try {
      HostDirectory current = renewDirectory();
      if (current != null) {
        long oldWrittenByteCount = writtenByteCount.get();
        mappedFiles.values().forEach(file -> file.publishUse(getMillis()));
        index.readDirectory(current, getMillis());
        long allowance = settings.spaceMeter.get().getCacheAllowance();
        limit = Math.clamp(index.getByteCount() + allowance, 0, settings.maxByteCount);
        if (Math.abs(getMillis() - expiryMillis) >= EXPIRY_INTERVAL_MILLIS) {
          expiryMillis = getMillis();
          int divisor = settings.hasOtherHosts ? 1 : SOFT_LIMIT_DIVISOR;
          index.expireFiles(current, settings.maxByteCount / divisor, expiryMillis);
        }
        index.evictFiles(current, limit - neededByteCount, getMillis());
        listedByteCount = index.getByteCount();
        writtenByteCount.addAndGet(-oldWrittenByteCount);
        dropDeletedFiles(current);
      }
    } catch (IOException e) {
      if (!hasReportedFailure) {
        LOGGER.warn(
            "Cannot share blocks with other workers in {}: {}", settings.path, e.toString());
      }
      hasReportedFailure = true;
    } finally {
      refreshLock.unlock();
    }
  }

  /** Opens the directory at first, and again after its deletion. */
  private @Nullable HostDirectory renewDirectory() throws IOException {
    HostDirectory current = directory;
    if (isClosed
        || (isSharedWith(settings.incarnation)
            && Math.abs(getMillis() - markerMillis) < MARKER_INTERVAL_MILLIS)) {
      return current;
    }
    markerMillis = getMillis();
    try {
      if (current == null) {
        throw new NoSuchFileException(settings.path.toString());
      }
      current.renewMarker(settings.incarnation, markerMillis);
    } catch (NoSuchFileException _) {
      directory = null;
      mappedFiles.values().forEach(this::dropMapping);
      current = HostDirectory.open(settings.path);
      current.renewMarker(settings.incarnation, markerMillis);
      directory = current;
    }
    HostDirectory.deleteAbandonedDirectories(settings.path.resolveSibling(""), markerMillis);
    return current;
  }

  private void dropDeletedFiles(HostDirectory current) {
    for (HostFile file : mappedFiles.values()) {
      String name = file.getName();
      if (!index.containsFile(name) && file.isReplaced(current.findAttributes(name))) {
        dropMapping(file);
      }
    }
  }

  private HostFile addMapping(HostFile file) {
    HostFile existing = mappedFiles.putIfAbsent(file.getKey(), file);
    HostFile result = existing == null ? file : existing;
    result.markUsed();
    return result;
  }

  private void dropMapping(HostFile file) {
    if (mappedFiles.remove(file.getKey(), file)) {
      long byteCount = Math.max(file.getMemory().byteSize(), limit / MAX_MAPPING_COUNT);
      deletedByteCount.addAndGet(byteCount);
      uncollectedByteCount.addAndGet(byteCount);
      AtomicLong counter = deletedByteCount;
      CLEANER.register(file.getMemory().scope(), () -> counter.addAndGet(-byteCount));
    }
  }
}
