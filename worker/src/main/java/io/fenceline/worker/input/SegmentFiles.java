package io.fenceline.worker.input;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.core.segment.SegmentIndex;
import io.fenceline.worker.memory.CachedFile;
import io.fenceline.worker.memory.DiskCache;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Maps large segments, or their parts, from the disk cache, and downloads those that it lacks. The
 * garbage collector unmaps a file once neither the cache nor a task refers to it. Thread-safe.
 */
final class SegmentFiles {
  private static final int MAX_DOWNLOAD_BYTE_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / 12, 1, 256 << 20);

  /** What one file holds: a part of a segment, or all of it if {@code part} is null. */
  record Content(BlobRef blob, SegmentIndex.@Nullable Part part) {
    DiskCache.Key createKey() {
      return new DiskCache.Key(
          DiskCache.Kind.SEGMENT,
          part == null
              ? blob.contentHash()
              : ContentHash.of(blob.contentHash() + " " + part.number()));
    }
  }

  /** Leaves half of the JVM's limit on direct memory, which is the heap size, to connections. */
  private final NativeCopies nativeCopies =
      new NativeCopies(Runtime.getRuntime().maxMemory() / 2, Duration.ofSeconds(5));

  private final DiskCache disk;
  private final Function<Content, byte[]> downloader;
  private final Semaphore downloadBudget = new Semaphore(MAX_DOWNLOAD_BYTE_COUNT, true);

  /** Keeps nothing, so that the disk cache's eviction frees a mapping. */
  private final SingleFlightCache<Content, MappedCopy> loads =
      new SingleFlightCache<>(
          Caffeine.newBuilder().executor(Runnable::run).maximumSize(0).build(), this::loadFile);

  SegmentFiles(DiskCache disk, Function<Content, byte[]> downloader) {
    this.disk = disk;
    this.downloader = downloader;
  }

  boolean hasFile(Content content) {
    return disk.findFile(content.createKey()).isPresent();
  }

  /** Never blocks. */
  CompletableFuture<MappedCopy> getMapping(Content content) {
    return disk.findFile(content.createKey())
        .flatMap(CachedFile::findMapping)
        .or(() -> nativeCopies.findCopy(content.createKey()))
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> loads.getValue(content));
  }

  /** Throws if {@code copy} is damaged, and then the next load downloads it again. */
  void verifyCopy(Content content, MappedCopy copy) {
    try {
      copy.verifyContent();
    } catch (FencelineException e) {
      nativeCopies.removeCopy(content.createKey());
      disk.findFile(content.createKey()).ifPresent(file -> disk.discardFile(file, e));
      throw e;
    }
  }

  private MappedCopy loadFile(Content content) {
    return disk.findFile(content.createKey())
        .flatMap(this::mapFile)
        .orElseGet(() -> downloadFile(content));
  }

  private MappedCopy downloadFile(Content content) {
    int byteCount = content.part == null ? content.blob.byteCount() : content.part.getByteCount();
    int permitCount = Math.clamp(byteCount, MAX_DOWNLOAD_BYTE_COUNT / 32, MAX_DOWNLOAD_BYTE_COUNT);
    downloadBudget.acquireUninterruptibly(permitCount);
    try {
      return saveBytes(content, downloader.apply(content));
    } finally {
      downloadBudget.release(permitCount);
    }
  }

  private MappedCopy saveBytes(Content content, byte[] bytes) {
    MemorySegment memory = MemorySegment.ofArray(bytes);
    return disk.writeFile(content.createKey(), memory, MappedCopy.computeChecksum(memory))
        .flatMap(this::mapFile)
        .orElseGet(() -> nativeCopies.addCopy(content.createKey(), bytes));
  }

  private Optional<MappedCopy> mapFile(CachedFile file) {
    try {
      return Optional.of(file.mapContent());
    } catch (IOException | FencelineException e) {
      disk.discardFile(file, e);
      return Optional.empty();
    }
  }
}
