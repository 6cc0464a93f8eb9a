package io.fenceline.worker.input;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Expiry;
import io.fenceline.core.BlobRef;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.segment.MappedCopy;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps verified copies of segments: small ones on the heap, and large ones in mapped files.
 *
 * <p>The garbage collector unmaps a file once neither the cache nor a task refers to it. Concurrent
 * requests for a segment share one download. A copy that fails {@link Segment#verifyReads} is
 * downloaded again. Thread-safe.
 */
public final class SegmentCache implements SegmentLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentCache.class);
  static final int MIN_MAPPED_BYTE_COUNT = 512 << 10;

  /** Linux allows a process 65,530 mappings by default. */
  private static final int MAX_MAPPING_COUNT = 30_000;

  private static final int MAX_DOWNLOAD_COUNT = 32;
  private static final int MAX_DOWNLOAD_BYTE_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / 12, 1, 256 << 20);

  private final Function<BlobRef, byte[]> blobReader;
  private final Function<byte[], MappedCopy> fileMapper;
  private final long diskByteLimit;
  private final SingleFlightCache<BlobRef, MemorySegment> heapSegments;
  private final SingleFlightCache<BlobRef, MappedCopy> mappedSegments;
  private final Semaphore downloadBudget = new Semaphore(MAX_DOWNLOAD_BYTE_COUNT, true);
  private final Semaphore smallDownloadSlots = new Semaphore(MAX_DOWNLOAD_COUNT);
  private final LongAdder downloadCount = new LongAdder();
  private final AtomicLong evictedByteCount = new AtomicLong();

  public SegmentCache(
      Function<BlobRef, byte[]> blobReader,
      Function<byte[], MappedCopy> fileMapper,
      long diskByteLimit,
      long heapByteLimit) {
    this.blobReader = blobReader;
    this.fileMapper = fileMapper;
    this.diskByteLimit = diskByteLimit;
    heapSegments =
        new SingleFlightCache<>(
            Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(heapByteLimit)
                .weigher((BlobRef blob, MemorySegment _) -> blob.byteCount() + 512)
                .build(),
            this::downloadToHeap);
    int minWeight = (int) Math.min(diskByteLimit / MAX_MAPPING_COUNT, Integer.MAX_VALUE);
    mappedSegments =
        new SingleFlightCache<>(
            Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(diskByteLimit)
                .weigher((BlobRef blob, MappedCopy _) -> Math.max(minWeight, blob.byteCount()))
                .expireAfter(Expiry.accessing(SegmentCache::getIdleTimeout))
                .removalListener((blob, _, _) -> recordEviction(requireNonNull(blob)))
                .build(),
            this::downloadToFile);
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
        : mappedSegments
            .getValue(blob)
            .thenApply(copy ->
                FlowSegments.openSegment(copy.getMemory(), segment, () -> verifyCopy(blob, copy)));
  }

  public long getDownloadCount() {
    return downloadCount.sum();
  }

  /** A copy that is on the heap because the disk failed must not stay cached. */
  private static Duration getIdleTimeout(BlobRef blob, MappedCopy copy) {
    return copy.getMemory().isMapped() ? Duration.ofHours(6) : Duration.ZERO;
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
      return mapContent(readBlob(blob));
    } finally {
      downloadBudget.release(permitCount);
    }
  }

  private byte[] readBlob(BlobRef blob) {
    byte[] content = blobReader.apply(blob);
    downloadCount.increment();
    return content;
  }

  private MappedCopy mapContent(byte[] content) {
    try {
      return fileMapper.apply(content);
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot cache a segment on disk: {}", e.toString());
      return new MappedCopy(MemorySegment.ofArray(content), content);
    }
  }

  private void verifyCopy(BlobRef blob, MappedCopy copy) {
    try {
      copy.verifyContent();
    } catch (FencelineException e) {
      LOGGER.error("Discarding segment {}: {}", blob.contentHash(), e.getMessage());
      mappedSegments.invalidateKey(blob);
      throw e;
    }
  }

  /** Only a garbage collection frees an evicted file, and the heap may not need one for long. */
  private void recordEviction(BlobRef blob) {
    if (evictedByteCount.addAndGet(blob.byteCount()) > Math.max(diskByteLimit / 4, 256 << 20)) {
      evictedByteCount.set(0);
      System.gc();
    }
  }
}
