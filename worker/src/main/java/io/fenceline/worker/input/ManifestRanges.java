package io.fenceline.worker.input;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.cluster.catalog.ManifestReader;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.protocol.catalog.ReadManifest;
import io.fenceline.protocol.catalog.SegmentFilter;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Caches manifests: a short one whole, and a long one by ranges of event time. Bringing an entry up
 * to date reads only what has changed. Thread-safe.
 */
public final class ManifestRanges {
  private static final int MAX_WHOLE_SEGMENT_COUNT = 4_096;
  private static final int SEGMENT_BYTE_COUNT = 1_300;
  private static final long MIN_ALIGNMENT = Long.highestOneBit(10 * Times.MINUTE);

  /** A manifest with the segments that can have an event time in (afterTime, throughTime]. */
  public record Range(Manifest manifest, long afterTime, long throughTime, long loadNanos) {}

  private record Key(ContentHash datasetId, SegmentFilter filter) {}

  private static final class Entry {
    final Lock lock = new ReentrantLock();
    volatile @Nullable Range range;
    volatile boolean isStale;

    /** The last range stays cached, however long it is. */
    int getWeight() {
      Range current = range;
      long segmentCount = current == null ? 0 : current.manifest.segments().size();
      return Math.clamp(
          Math.min(MemoryUse.MANIFESTS.getLimit() / 2, (1 + segmentCount) * SEGMENT_BYTE_COUNT),
          1,
          Integer.MAX_VALUE);
    }
  }

  private final Function<ReadManifest, Manifest> catalog;
  private final int maxRangeSegmentCount;
  private final Set<ContentHash> longDatasetIds = ConcurrentHashMap.newKeySet();
  private final Cache<Key, Entry> entries =
      HeapCaches.buildCache(
          MemoryUse.MANIFESTS,
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .weigher((Key _, Entry entry) -> entry.getWeight()));

  public ManifestRanges(Function<ReadManifest, Manifest> catalog) {
    this(catalog, Math.toIntExact(MemoryUse.SEGMENT_LISTING.getLimit() / SEGMENT_BYTE_COUNT));
  }

  ManifestRanges(Function<ReadManifest, Manifest> catalog, int maxRangeSegmentCount) {
    this.catalog = catalog;
    this.maxRangeSegmentCount = maxRangeSegmentCount;
  }

  /**
   * Returns a range that covers (afterTime, throughTime]. It is one that {@code isFresh} accepts,
   * or else from a read that began during this call.
   *
   * @throws FencelineException {@code LIMIT_EXCEEDED} if it would not fit the heap, upon which a
   *     task tries fewer windows
   */
  public Range getRange(
      ContentHash datasetId, long afterTime, long throughTime, Predicate<Range> isFresh) {
    return getRange(datasetId, alignRange(afterTime, throughTime, throughTime), isFresh);
  }

  /**
   * As {@link #getRange}, for all event times after {@code afterTime}, which end near {@code now}.
   */
  public Range getOpenRange(
      ContentHash datasetId, long afterTime, long now, Predicate<Range> isFresh) {
    return getRange(datasetId, alignRange(afterTime, Long.MAX_VALUE, now), isFresh);
  }

  public DatasetInfo getDataset(ContentHash datasetId, Predicate<Range> isFresh) {
    return getRange(datasetId, SegmentFilter.NONE, isFresh).manifest.dataset();
  }

  /** Makes the next use of a dataset's ranges read again, since they may name retired segments. */
  public void invalidateRanges(ContentHash datasetId) {
    entries
        .asMap()
        .forEach((key, entry) -> {
          if (key.datasetId.equals(datasetId)) {
            entry.isStale = true;
          }
        });
  }

  private Range getRange(ContentHash datasetId, SegmentFilter filter, Predicate<Range> isFresh) {
    if (!longDatasetIds.contains(datasetId)) {
      var key = new Key(datasetId, SegmentFilter.ALL);
      Range whole = loadRange(key, MAX_WHOLE_SEGMENT_COUNT, isFresh);
      if (whole.manifest.isComplete()
          && whole.manifest.segments().size() <= MAX_WHOLE_SEGMENT_COUNT) {
        return whole;
      }
      longDatasetIds.add(datasetId);
      entries.invalidate(key);
    }
    Range range = loadRange(new Key(datasetId, filter), maxRangeSegmentCount, isFresh);
    if (!range.manifest.isComplete()) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The windows and their lookback read over %d segments of dataset '%s', which is all that this worker can list. Shorten the lookback, read a flow of the dataset's bars, or raise --worker-heap"
              .formatted(maxRangeSegmentCount, range.manifest.dataset().name()));
    }
    return range;
  }

  private Range loadRange(Key key, int maxSegmentCount, Predicate<Range> isFresh) {
    Entry entry = entries.get(key, _ -> new Entry());
    Range cached = entry.range;
    if (isUsable(entry, cached, isFresh)) {
      return requireNonNull(cached);
    }
    try {
      entry.lock.lockInterruptibly();
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
    try {
      Range previous = entry.range;
      if (isUsable(entry, previous, isFresh)) {
        return requireNonNull(previous);
      }
      // A failed read leaves the entry empty, so it is never mistaken for a current one.
      entry.range = null;
      entry.isStale = false;
      long loadNanos = System.nanoTime();
      var reader = new ManifestReader(catalog, key.datasetId, key.filter, maxSegmentCount);
      Manifest manifest =
          previous == null ? reader.readManifest() : reader.updateManifest(previous.manifest);
      var range =
          new Range(
              manifest, key.filter.afterEventTime(), key.filter.throughEventTime(), loadNanos);
      if (manifest.isComplete()) {
        entry.range = range;
        entries.put(key, entry);
      }
      return range;
    } finally {
      entry.lock.unlock();
    }
  }

  private static boolean isUsable(Entry entry, @Nullable Range range, Predicate<Range> isFresh) {
    return range != null && !entry.isStale && isFresh.test(range);
  }

  /** Widens a range by at most half, so that similar requests share an entry. */
  private static SegmentFilter alignRange(long afterTime, long throughTime, long spanEnd) {
    if (afterTime >= throughTime) {
      return SegmentFilter.NONE;
    }
    long span = (long) Math.max(0, (double) spanEnd - afterTime);
    long mask = Math.max(MIN_ALIGNMENT, Long.highestOneBit(span) / 4) - 1;
    return SegmentFilter.ofEventTimes(afterTime & ~mask, throughTime | mask);
  }
}
