package io.fenceline.worker.input;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.BlobRef;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.worker.memory.CachedFile;
import io.fenceline.worker.memory.DiskCache;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/**
 * Keeps verified copies of segments: small ones on the heap, and large ones in the disk cache.
 *
 * <p>The garbage collector unmaps a file once neither the cache nor a task refers to it. Concurrent
 * requests for a segment share one download. A copy that fails {@link Segment#verifyReads} is
 * downloaded again. Thread-safe.
 */
public final class SegmentCache implements SegmentLoader {

  static final int MIN_MAPPED_BYTE_COUNT = 512 << 10;

  private static final int MAX_DOWNLOAD_COUNT = 32;
  private static final int MAX_DOWNLOAD_BYTE_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / 12, 1, 256 << 20);

  private final Function<BlobRef, byte[]> blobReader;
  private final DiskCache disk;
  private final SingleFlightCache<BlobRef, MemorySegment> heapSegments;
  private final SingleFlightCache<BlobRef, MappedCopy> mappedSegments;
  private final Semaphore downloadBudget = new Semaphore(MAX_DOWNLOAD_BYTE_COUNT, true);
  private final Semaphore smallDownloadSlots = new Semaphore(MAX_DOWNLOAD_COUNT);
  private final LongAdder downloadCount = new LongAdder();

  public SegmentCache(Function<BlobRef, byte[]> blobReader, DiskCache disk, long heapByteLimit) {
    this.blobReader = blobReader;
    this.disk = disk;
    heapSegments =
        new SingleFlightCache<>(
            Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(heapByteLimit)
                .weigher((BlobRef blob, MemorySegment _) -> blob.byteCount() + 512)
                .build(),
            this::downloadToHeap);
    // The disk cache keeps the mappings, so that its eviction frees them.
    mappedSegments =
        new SingleFlightCache<>(
            Caffeine.newBuilder().executor(Runnable::run).maximumSize(0).build(), this::loadFile);
  }

  @Override
  public Segment load(SegmentRef segment) {
    return Futures.await(loadAsync(segment));
  }

  /** Downloads {@code segments} concurrently, and returns a loader that holds all of them. */
  public SegmentLoader loadAll(List<SegmentRef> segments) {
    Map<SegmentRef, CompletableFuture<Segment>> loads = new HashMap<>();
    segments.forEach(segment -> loads.put(segment, loadAsync(segment)));
    loads.values().forEach(Futures::await);
    return segment -> requireNonNull(loads.get(segment)).resultNow();
  }

  /** Starts a download if one is needed. Never blocks. */
  public CompletableFuture<Segment> loadAsync(SegmentRef segment) {
    BlobRef blob = segment.blob();
    return blob.byteCount() < MIN_MAPPED_BYTE_COUNT
        ? heapSegments
            .getValue(blob)
            .thenApply(memory -> FlowSegments.openSegment(memory, segment, () -> {}))
        : getMapping(blob)
            .thenApply(copy ->
                FlowSegments.openSegment(copy.getMemory(), segment, () -> verifyCopy(blob, copy)));
  }

  public long getDownloadCount() {
    return downloadCount.sum();
  }

  private CompletableFuture<MappedCopy> getMapping(BlobRef blob) {
    return disk.findFile(createKey(blob))
        .flatMap(CachedFile::findMapping)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> mappedSegments.getValue(blob));
  }

  private MappedCopy loadFile(BlobRef blob) {
    return disk.findFile(createKey(blob))
        .flatMap(this::mapFile)
        .orElseGet(() -> downloadToFile(blob));
  }

  private MemorySegment downloadToHeap(BlobRef blob) {
    smallDownloadSlots.acquireUninterruptibly();
    try {
      return MemorySegment.ofArray(readBlob(blob));
    } finally {
      smallDownloadSlots.release();
    }
  }

  private MappedCopy downloadToFile(BlobRef blob) {
    int permitCount =
        Math.clamp(blob.byteCount(), MAX_DOWNLOAD_BYTE_COUNT / 16, MAX_DOWNLOAD_BYTE_COUNT);
    downloadBudget.acquireUninterruptibly(permitCount);
    try {
      return saveContent(blob, readBlob(blob));
    } finally {
      downloadBudget.release(permitCount);
    }
  }

  private byte[] readBlob(BlobRef blob) {
    byte[] content = blobReader.apply(blob);
    downloadCount.increment();
    return content;
  }

  /** Without room on the disk, the copy is in native memory for as long as it is in use. */
  private MappedCopy saveContent(BlobRef blob, byte[] content) {
    MemorySegment memory = MemorySegment.ofArray(content);
    return disk.writeFile(createKey(blob), memory, MappedCopy.computeChecksum(memory))
        .flatMap(this::mapFile)
        .orElseGet(() ->
            new MappedCopy(Arena.ofAuto().allocateFrom(ValueLayout.JAVA_BYTE, content), content));
  }

  private Optional<MappedCopy> mapFile(CachedFile file) {
    try {
      return Optional.of(file.mapContent());
    } catch (IOException | FencelineException e) {
      disk.discardFile(file, e);
      return Optional.empty();
    }
  }

  private void verifyCopy(BlobRef blob, MappedCopy copy) {
    try {
      copy.verifyContent();
    } catch (FencelineException e) {
      disk.findFile(createKey(blob)).ifPresent(file -> disk.discardFile(file, e));
      throw e;
    }
  }

  private static DiskCache.Key createKey(BlobRef blob) {
    return new DiskCache.Key(DiskCache.Kind.SEGMENT, blob.contentHash());
  }
}
