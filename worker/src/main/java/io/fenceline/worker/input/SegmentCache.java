package io.fenceline.worker.input;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.segment.Segment;
import io.fenceline.core.segment.SegmentIndex;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.core.segment.StringTable;
import io.fenceline.engine.bars.block.SegmentUsage;
import io.fenceline.worker.input.SegmentFiles.Content;
import io.fenceline.worker.memory.DiskCache;
import io.fenceline.worker.memory.HostCache;
import java.lang.foreign.MemorySegment;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps verified copies of segments: small ones on the heap, and large ones or their parts in
 * mapped files.
 *
 * <p>Concurrent requests share one download. A copy that fails {@link Segment#verifyReads} is
 * downloaded again. Thread-safe.
 */
public final class SegmentCache implements SegmentLoader {
  static final int MIN_MAPPED_BYTE_COUNT = 512 << 10;

  private static final int MAX_DOWNLOAD_COUNT = 32;

  /** Returns the concatenated ranges of a copy for which {@code verifier} accepts them. */
  @FunctionalInterface
  public interface RangeReader {
    byte[] readRanges(BlobRef blob, List<ByteRange> ranges, Predicate<byte[]> verifier);
  }

  private final Function<BlobRef, byte[]> blobReader;
  private final RangeReader rangeReader;
  private final SingleFlightCache<Content, MemorySegment> heapSegments;
  private final SingleFlightCache<SegmentRef, SegmentIndex> indexes;
  private final SegmentFiles files;
  private final Semaphore smallDownloadSlots = new Semaphore(MAX_DOWNLOAD_COUNT);
  private final LongAdder downloadCount = new LongAdder();
  private final LongAdder downloadedByteCount = new LongAdder();

  public SegmentCache(
      Function<BlobRef, byte[]> blobReader,
      RangeReader rangeReader,
      HostCache host,
      DiskCache disk,
      MemoryUse heapUse) {
    this.blobReader = blobReader;
    this.rangeReader = rangeReader;
    files = new SegmentFiles(host, disk, this::downloadContent);
    heapSegments =
        new SingleFlightCache<>(
            HeapCaches.buildCache(
                heapUse,
                Caffeine.newBuilder()
                    .executor(Runnable::run)
                    .weigher(
                        (Content content, MemorySegment _) -> content.blob().byteCount() + 512)),
            this::downloadToHeap);
    indexes =
        new SingleFlightCache<>(
            HeapCaches.buildCache(
                MemoryUse.SEGMENT_INDEXES,
                Caffeine.newBuilder()
                    .executor(Runnable::run)
                    .weigher((SegmentRef segment, SegmentIndex _) ->
                        4 * requireNonNull(segment.statistics().index()).byteCount() + 512)),
            this::downloadIndex);
  }

  @Override
  public Segment load(SegmentRef segment) {
    return Futures.await(loadAsync(segment));
  }

  /** Caches nothing, because each segment's keys are read once. */
  @Override
  public @Nullable StringTable loadKeys(SegmentRef segment) {
    if (segment.statistics().index() == null || files.hasFile(new Content(segment.blob(), null))) {
      return null;
    }
    var content = new Content(segment.blob(), downloadIndex(segment).getKeyPart());
    return new StringTable(MemorySegment.ofArray(downloadContent(content)));
  }

  /** Downloads {@code segments} concurrently, and returns a loader that holds all of them. */
  public SegmentLoader loadAll(List<SegmentRef> segments) {
    return awaitLoads(segments, this::loadAsync);
  }

  /** As {@link #loadAll}, but a large segment has only the parts that its usage needs. */
  public SegmentLoader loadUsedParts(Map<SegmentRef, SegmentUsage> usages) {
    return awaitLoads(
        usages.keySet(), segment -> startLoad(segment, requireNonNull(usages.get(segment))));
  }

  /** Downloads a whole segment to the heap, and does not cache it. */
  public Segment downloadSegment(SegmentRef segment) {
    return FlowSegments.openSegment(
        downloadToHeap(new Content(segment.blob(), null)), segment, () -> {});
  }

  /** Starts a download of the whole segment if one is needed. Never blocks. */
  public CompletableFuture<Segment> loadAsync(SegmentRef segment) {
    SegmentStatistics statistics = segment.statistics();
    var content =
        new Content(segment.blob(), null, statistics.needsConversion() ? statistics : null);
    BiFunction<MemorySegment, Runnable, Segment> opener =
        statistics.needsConversion()
            ? ConvertedSegments::open
            : (memory, verifier) -> FlowSegments.openSegment(memory, segment, verifier);
    if (segment.blob().byteCount() < MIN_MAPPED_BYTE_COUNT) {
      return heapSegments.getValue(content).thenApply(memory -> opener.apply(memory, () -> {}));
    }
    return files
        .getMapping(content)
        .thenApply(copy -> opener.apply(copy.memory(), copy.verifier()));
  }

  public long getDownloadCount() {
    return downloadCount.sum();
  }

  public long getDownloadedByteCount() {
    return downloadedByteCount.sum();
  }

  private static SegmentLoader awaitLoads(
      Collection<SegmentRef> segments, Function<SegmentRef, CompletableFuture<Segment>> loader) {
    Map<SegmentRef, CompletableFuture<Segment>> loads = new HashMap<>();
    segments.forEach(segment -> loads.put(segment, loader.apply(segment)));
    loads.values().forEach(Futures::await);
    return segment -> requireNonNull(loads.get(segment)).resultNow();
  }

  private CompletableFuture<Segment> startLoad(SegmentRef segment, SegmentUsage usage) {
    return segment.statistics().index() == null || files.hasFile(new Content(segment.blob(), null))
        ? loadAsync(segment)
        : indexes.getValue(segment).thenCompose(index -> loadParts(segment, index, usage));
  }

  private CompletableFuture<Segment> loadParts(
      SegmentRef segment, SegmentIndex index, SegmentUsage usage) {
    Map<SegmentIndex.Part, CompletableFuture<SegmentFiles.Copy>> copies = new HashMap<>();
    LongPredicate readsTimes = maxDelay -> usage.readsTimes(segment.statistics(), maxDelay);
    for (SegmentIndex.Part part :
        index.listParts(usage.columnNames(), usage.readsIds(), readsTimes)) {
      copies.put(part, files.getMapping(new Content(segment.blob(), part)));
    }
    Runnable verifier = () -> copies.values().forEach(copy -> copy.resultNow().verifier().run());
    return CompletableFuture.allOf(copies.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> {
          Map<SegmentIndex.Part, MemorySegment> contents = new HashMap<>();
          copies.forEach((part, copy) -> contents.put(part, copy.resultNow().memory()));
          return index.openParts(contents, segment.statistics(), verifier);
        });
  }

  private MemorySegment downloadToHeap(Content content) {
    smallDownloadSlots.acquireUninterruptibly();
    try {
      return MemorySegment.ofArray(downloadContent(content));
    } finally {
      smallDownloadSlots.release();
    }
  }

  private SegmentIndex downloadIndex(SegmentRef segment) {
    SegmentIndex.Reference index = requireNonNull(segment.statistics().index());
    var range = new ByteRange(segment.blob().byteCount() - index.byteCount(), index.byteCount());
    return new SegmentIndex(
        countDownload(
            rangeReader.readRanges(
                segment.blob(),
                List.of(range),
                bytes -> ContentHash.of(bytes).equals(index.contentHash()))));
  }

  private byte[] downloadContent(Content content) {
    SegmentIndex.Part part = content.part();
    byte[] bytes =
        countDownload(
            part == null
                ? blobReader.apply(content.blob())
                : rangeReader.readRanges(content.blob(), part.ranges(), part::hasContent));
    SegmentStatistics conversion = content.conversion();
    return conversion == null ? bytes : ConvertedSegments.encode(Segment.open(bytes, conversion));
  }

  private byte[] countDownload(byte[] bytes) {
    downloadCount.increment();
    downloadedByteCount.add(bytes.length);
    return bytes;
  }
}
