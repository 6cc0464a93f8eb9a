package io.fenceline.worker.input;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.core.segment.SegmentIndex;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.worker.memory.CacheKey;
import io.fenceline.worker.memory.CachedFile;
import io.fenceline.worker.memory.DiskCache;
import io.fenceline.worker.memory.HostCache;
import io.fenceline.worker.memory.HostFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Maps large segments, or their parts, from the host's cache or else from the disk's, and downloads
 * those that both lack. The garbage collector unmaps a file once neither a cache nor a task refers
 * to it. Thread-safe.
 */
final class SegmentFiles {
  private static final int MAX_DOWNLOAD_BYTE_COUNT = 256 << 20;
  private static final int MAX_DOWNLOAD_COUNT = 32;

  /**
   * What one file holds: a part of a segment, or all of it if {@code part} is null.
   *
   * @param conversion if it is set, the file has the result of {@link ConvertedSegments#encode}
   */
  record Content(
      BlobRef blob, SegmentIndex.@Nullable Part part, @Nullable SegmentStatistics conversion) {
    Content(BlobRef blob, SegmentIndex.@Nullable Part part) {
      this(blob, part, null);
    }

    CacheKey createKey() {
      if (conversion != null) {
        return new CacheKey(
            CacheKey.Kind.SEGMENT,
            ContentHash.of(blob.contentHash() + " " + Codec.toJson(conversion)));
      }
      return new CacheKey(
          CacheKey.Kind.SEGMENT,
          part == null
              ? blob.contentHash()
              : ContentHash.of(blob.contentHash() + " " + part.number()));
    }
  }

  /** {@code verifier} throws if the bytes are damaged, and then the next load downloads them. */
  record Copy(MemorySegment memory, Runnable verifier) {}

  private final NativeCopies nativeCopies =
      new NativeCopies(MemoryUse.SEGMENT_COPIES.getLimit(), Duration.ofSeconds(5));

  private final HostCache host;
  private final DiskCache disk;
  private final Function<Content, byte[]> downloader;
  private final HeapAccount.Budget downloadBudget =
      HeapAccount.PROCESS.openBudget(MemoryUse.SEGMENT_DOWNLOADS, MAX_DOWNLOAD_BYTE_COUNT);

  /** Keeps nothing, so that a cache's eviction frees a mapping. */
  private final SingleFlightCache<Content, Copy> loads =
      new SingleFlightCache<>(
          Caffeine.newBuilder().executor(Runnable::run).maximumSize(0).build(), this::loadFile);

  SegmentFiles(HostCache host, DiskCache disk, Function<Content, byte[]> downloader) {
    this.host = host;
    this.disk = disk;
    this.downloader = downloader;
  }

  boolean hasFile(Content content) {
    CacheKey key = content.createKey();
    return host.containsFile(key) || disk.findFile(key).isPresent();
  }

  /** Never blocks. */
  CompletableFuture<Copy> getMapping(Content content) {
    CacheKey key = content.createKey();
    return Optional.ofNullable(host.findMappedFile(key))
        .map(SegmentFiles::wrapHostFile)
        .or(() ->
            disk.findFile(key)
                .flatMap(CachedFile::findMapping)
                .or(() -> nativeCopies.findCopy(key))
                .map(copy -> wrapOwnCopy(key, copy)))
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> loads.getValue(content));
  }

  private static Copy wrapHostFile(HostFile file) {
    return new Copy(
        file.getMemory(),
        () -> {
          if (!file.isIntact()) {
            throw new FencelineException(
                ErrorCode.BLOB_UNAVAILABLE, "Another process has changed a shared segment");
          }
        });
  }

  private Copy wrapOwnCopy(CacheKey key, MappedCopy copy) {
    return new Copy(
        copy.getMemory(),
        () -> {
          try {
            copy.verifyContent();
          } catch (FencelineException e) {
            nativeCopies.removeCopy(key);
            disk.findFile(key).ifPresent(file -> disk.discardFile(file, e));
            throw e;
          }
        });
  }

  private Copy loadFile(Content content) {
    CacheKey key = content.createKey();
    return Optional.ofNullable(host.findFile(key))
        .map(SegmentFiles::wrapHostFile)
        .or(() -> disk.findFile(key).flatMap(this::mapFile).map(copy -> wrapOwnCopy(key, copy)))
        .orElseGet(() -> downloadFile(content));
  }

  private Copy downloadFile(Content content) {
    int byteCount = content.part == null ? content.blob.byteCount() : content.part.getByteCount();
    long reservedByteCount = Math.max(byteCount, downloadBudget.getLimit() / MAX_DOWNLOAD_COUNT);
    downloadBudget.acquireBytes(reservedByteCount);
    try {
      // Another worker may have downloaded it during the wait.
      HostFile file = host.findFile(content.createKey());
      return file == null ? saveBytes(content, downloader.apply(content)) : wrapHostFile(file);
    } finally {
      downloadBudget.releaseBytes(reservedByteCount);
    }
  }

  /**
   * The host cache evicts segments before blocks. Scans would then download their parts again and
   * again, which costs more than a write to the disk if the stores are on other hosts.
   */
  private Copy saveBytes(Content content, byte[] bytes) {
    CacheKey key = content.createKey();
    MemorySegment memory = MemorySegment.ofArray(bytes);
    Supplier<Optional<Copy>> hostWrite =
        () -> Optional.ofNullable(host.writeFile(key, memory, 1)).map(SegmentFiles::wrapHostFile);
    Supplier<Optional<Copy>> diskWrite =
        () ->
            disk.writeFile(key, memory, MappedCopy.computeChecksum(memory))
                .flatMap(this::mapFile)
                .map(copy -> wrapOwnCopy(key, copy));
    Optional<Copy> copy =
        content.part != null && host.hasOtherHosts()
            ? diskWrite.get().or(hostWrite)
            : hostWrite.get().or(diskWrite);
    return copy.orElseGet(() -> wrapOwnCopy(key, nativeCopies.addCopy(key, bytes)));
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
