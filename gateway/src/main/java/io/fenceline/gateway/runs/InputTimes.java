package io.fenceline.gateway.runs;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.segment.SegmentLoader;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentStatistics;
import io.fenceline.gateway.datasets.RecordScanner;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Snapshot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Gatherers;

/**
 * Caches summaries of datasets' times for the checks of a submission, so that only the first run
 * over new content reads segments. Thread-safe.
 */
public final class InputTimes {
  private static final long CACHE_BYTE_COUNT = 32 << 20;
  private static final int MAX_PREPARATION_SECONDS = 5;
  private static final int MAX_CONCURRENT_READ_COUNT = 4;

  /** Applies {@code reader} to a dataset's current segments. */
  interface ManifestReader {
    <T> T readSegments(DatasetInfo dataset, Function<List<SegmentRef>, T> reader);
  }

  private record ContentKey(ContentHash datasetId, long rowCount) {
    static ContentKey of(DatasetInfo dataset) {
      return new ContentKey(dataset.datasetId(), dataset.statistics().rowCount());
    }
  }

  private final ManifestReader manifests;
  private final SegmentLoader loader;
  private final Semaphore readPermits = new Semaphore(MAX_CONCURRENT_READ_COUNT, true);
  private final AsyncCache<SegmentRef, SegmentTimes> segmentTimes =
      createCache(SegmentTimes::estimateByteCount);
  private final AsyncCache<ContentKey, DatasetTimes> datasetTimes =
      createCache(DatasetTimes::estimateByteCount);
  private final AsyncCache<ContentKey, List<Long>> earliestEventTimes =
      createCache(times -> 24 * times.size());
  private final AsyncCache<ContentKey, Long> earliestEventTimeBounds = createCache(_ -> Long.BYTES);

  InputTimes(ManifestReader manifests, SegmentLoader loader) {
    this.manifests = manifests;
    this.loader = loader;
  }

  public InputTimes(RecordScanner scanner) {
    this(scanner::readSegments, scanner::loadSegment);
  }

  /** Summarizes a new snapshot's datasets, so that its first run here waits for no store. */
  public void prepareSnapshot(Snapshot snapshot) {
    Runnable preparation = () -> snapshot.datasets().forEach(this::getTimes);
    // A run repeats whatever fails, and joins whatever is unfinished.
    CompletableFuture.runAsync(preparation, Thread::startVirtualThread)
        .exceptionally(_ -> null)
        .completeOnTimeout(null, MAX_PREPARATION_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  DatasetTimes getTimes(DatasetInfo dataset) {
    long rowCount = dataset.statistics().rowCount();
    // A live dataset grows all the time, so it is summarized again only when it has doubled.
    var key =
        new ContentKey(
            dataset.datasetId(), dataset.isLive() ? -Long.highestOneBit(rowCount) : rowCount);
    return getOrLoad(
        datasetTimes,
        key,
        () -> readSegments(dataset, all -> DatasetTimes.summarizeDataset(all, this::summarize)));
  }

  /** Returns the sorted event times of the first {@link SegmentTimes#EARLIEST_ROW_COUNT} rows. */
  List<Long> getEarliestEventTimes(DatasetInfo dataset) {
    return getOrLoad(
        earliestEventTimes,
        ContentKey.of(dataset),
        () -> readSegments(dataset, this::readEarliestEventTimes));
  }

  /** Returns an upper bound of the last of {@link #getEarliestEventTimes}, reading no segment. */
  long getEarliestEventTimeBound(DatasetInfo dataset) {
    return getOrLoad(
        earliestEventTimeBounds,
        ContentKey.of(dataset),
        () ->
            readSegments(
                dataset,
                segments ->
                    segments.stream()
                        .map(SegmentRef::statistics)
                        .filter(each -> each.rowCount() >= SegmentTimes.EARLIEST_ROW_COUNT)
                        .mapToLong(SegmentStatistics::maxEventTime)
                        .reduce(dataset.statistics().maxEventTime(), Math::min)));
  }

  private List<Long> readEarliestEventTimes(List<SegmentRef> segments) {
    int count = SegmentTimes.EARLIEST_ROW_COUNT;
    var times = new ArrayList<Long>();
    for (SegmentRef segment :
        segments.stream()
            .sorted(Comparator.comparingLong(each -> each.statistics().minEventTime()))
            .toList()) {
      if (times.size() >= count && times.get(count - 1) <= segment.statistics().minEventTime()) {
        break;
      }
      times.addAll(summarizeSegment(segment).earliestEventTimes());
      times.sort(null);
    }
    return List.copyOf(times.subList(0, Math.min(count, times.size())));
  }

  /** Leaves out the segments that were appended after the moment of {@code dataset}. */
  private <T> T readSegments(DatasetInfo dataset, Function<List<SegmentRef>, T> reader) {
    long endOrdinal = dataset.statistics().rowCount();
    return manifests.readSegments(
        dataset,
        segments ->
            reader.apply(
                segments.stream()
                    .filter(segment -> segment.statistics().minOrdinal() < endOrdinal)
                    .toList()));
  }

  private List<SegmentTimes> summarize(List<SegmentRef> segments) {
    return segments.stream()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READ_COUNT, this::summarizeSegment))
        .toList();
  }

  private SegmentTimes summarizeSegment(SegmentRef segment) {
    return getOrLoad(
        segmentTimes,
        segment,
        () -> {
          readPermits.acquireUninterruptibly();
          try {
            return SegmentTimes.summarizeSegment(loader.load(segment));
          } finally {
            readPermits.release();
          }
        });
  }

  private static <K, V> V getOrLoad(AsyncCache<K, V> cache, K key, Supplier<V> loader) {
    return Futures.await(cache.get(key, _ -> loader.get()).copy());
  }

  private static <K, V> AsyncCache<K, V> createCache(ToIntFunction<V> sizeEstimator) {
    return Caffeine.newBuilder()
        .executor(Thread::startVirtualThread)
        .maximumWeight(CACHE_BYTE_COUNT)
        .weigher((K _, V value) -> 256 + sizeEstimator.applyAsInt(value))
        .buildAsync();
  }
}
