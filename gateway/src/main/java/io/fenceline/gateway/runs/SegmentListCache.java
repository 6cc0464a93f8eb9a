package io.fenceline.gateway.runs;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Lists the segments of a dataset's counted rows, and caches the short lists of imported datasets.
 * Those rows never change, but a compaction can move them to other segments. Thread-safe.
 */
final class SegmentListCache implements InputTimes.ManifestReader {
  /** Below every sample size, so that the catalog would list all of them too. */
  private static final int MAX_SEGMENT_COUNT = 1_024;

  private static final int BYTES_PER_SEGMENT = 1_200;
  private static final Duration MAX_AGE = Duration.ofMinutes(5);

  private record Key(ContentHash datasetId, long rowCount) {}

  private final InputTimes.ManifestReader source;

  /** A longer list is cached as absent. */
  private final AsyncCache<Key, Optional<List<SegmentRef>>> segmentLists =
      HeapCaches.buildAsyncCache(
          MemoryUse.INPUT_TIMES,
          Caffeine.newBuilder()
              .executor(Thread::startVirtualThread)
              .expireAfterWrite(MAX_AGE)
              .weigher((Key _, Optional<List<SegmentRef>> segments) ->
                  BYTES_PER_SEGMENT * (1 + segments.map(List::size).orElse(0))));

  SegmentListCache(InputTimes.ManifestReader source) {
    this.source = source;
  }

  @Override
  public <T> T readSegments(
      DatasetInfo dataset,
      SegmentFilter filter,
      int maxCount,
      Function<List<SegmentRef>, T> reader) {
    var key = new Key(dataset.datasetId(), dataset.statistics().rowCount());
    Optional<List<SegmentRef>> cached =
        dataset.isLive()
            ? Optional.empty()
            : Futures.await(segmentLists.get(key, _ -> listSegments(dataset)).copy());
    if (cached.isPresent()) {
      try {
        return reader.apply(
            cached.get().stream()
                .filter(segment -> filter.includesSegment(segment.statistics()))
                .toList());
      } catch (FencelineException e) {
        if (!e.getErrorCode().isMissingBlob()) {
          throw e;
        }
        segmentLists.synchronous().invalidate(key);
      }
    }
    return source.readSegments(dataset, filter.withOrdinals(0, key.rowCount()), maxCount, reader);
  }

  private Optional<List<SegmentRef>> listSegments(DatasetInfo dataset) {
    return source.readSegments(
        dataset,
        SegmentFilter.ALL.withOrdinals(0, dataset.statistics().rowCount()),
        MAX_SEGMENT_COUNT,
        segments -> Optional.of(segments).filter(list -> list.size() <= MAX_SEGMENT_COUNT));
  }
}
