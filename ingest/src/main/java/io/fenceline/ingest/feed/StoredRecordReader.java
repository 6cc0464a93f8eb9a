package io.fenceline.ingest.feed;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.segment.BinarySearch;
import io.fenceline.core.segment.RecordIndex;
import io.fenceline.core.segment.SegmentRef;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Finds the stored rows with the keys and event times of a feed's rows. Thread-safe. */
final class StoredRecordReader {
  private static final int SEGMENT_OVERHEAD_BYTE_COUNT = 4 << 10;
  private static final int MAX_MANIFEST_COUNT = 10;
  private static final int PREFETCH_COUNT = 64;
  private static final int MAX_PREFETCHED_BYTE_COUNT = 64 << 10;

  /** Shorter than a client's read timeout, so that it gets the cause. The load continues. */
  private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(2);

  interface RowCheck {
    /** Compares the batch's {@code row} with the segment's rows [fromRow, toRow), at least one. */
    @Nullable String findError(int row, RecordIndex segment, int fromRow, int toRow);
  }

  private final Function<SegmentRef, RecordIndex> loader;
  private final AsyncCache<SegmentRef, RecordIndex> segments;
  private final Duration loadTimeout;

  StoredRecordReader(Function<SegmentRef, RecordIndex> loader) {
    this.loader = loader;
    loadTimeout = LOAD_TIMEOUT;
    segments =
        HeapCaches.buildAsyncCache(
            MemoryUse.STORED_RECORDS,
            Caffeine.newBuilder()
                .weigher((SegmentRef _, RecordIndex index) ->
                    SEGMENT_OVERHEAD_BYTE_COUNT + index.getByteCount())
                .executor(Thread::startVirtualThread));
  }

  /** Shares the cache of {@code other}. */
  StoredRecordReader(StoredRecordReader other, Duration loadTimeout) {
    loader = other.loader;
    segments = other.segments;
    this.loadTimeout = loadTimeout;
  }

  /** Returns an error of {@code check}. Starts again if a compaction retires a segment. */
  @Nullable String findError(
      Supplier<List<SegmentRef>> listSegments, RecordBatch batch, IntStream rows, RowCheck check) {
    int[] sortedRows =
        rows.boxed()
            .sorted(Comparator.comparingLong(row -> batch.eventTimes()[row]))
            .mapToInt(Integer::intValue)
            .toArray();
    Map<String, IntList> rowsByKey = new HashMap<>();
    for (int row : sortedRows) {
      rowsByKey.computeIfAbsent(batch.getKey(row), _ -> new IntArrayList()).add(row);
    }
    for (int manifestCount = 1; ; manifestCount++) {
      try {
        for (List<SegmentRef> group :
            listSegments.get().stream()
                .filter(reference ->
                    !findRows(reference, batch, IntArrayList.wrap(sortedRows)).isEmpty())
                .gather(Gatherers.windowFixed(PREFETCH_COUNT))
                .toList()) {
          // One load at a time would fall behind the batches of other producers.
          group.stream()
              .filter(reference -> reference.blob().byteCount() <= MAX_PREFETCHED_BYTE_COUNT)
              .forEach(reference -> {
                var _ = segments.get(reference, loader);
              });
          for (SegmentRef reference : group) {
            String error = checkSegment(reference, batch, rowsByKey, check);
            if (error != null) {
              return error;
            }
          }
        }
        return null;
      } catch (FencelineException e) {
        if (!e.getErrorCode().isMissingBlob() || manifestCount == MAX_MANIFEST_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Returns those of {@code sortedRows} that lie in the segment's range of event times. */
  private static IntList findRows(SegmentRef reference, RecordBatch batch, IntList sortedRows) {
    long[] times = batch.eventTimes();
    long minTime = reference.statistics().minEventTime();
    long maxTime = reference.statistics().maxEventTime();
    int from =
        BinarySearch.findFirst(
            0, sortedRows.size(), index -> times[sortedRows.getInt(index)] >= minTime);
    int to =
        BinarySearch.findFirst(
            from, sortedRows.size(), index -> times[sortedRows.getInt(index)] > maxTime);
    return sortedRows.subList(from, to);
  }

  /** Iterates over the fewer keys, because a large batch can meet thousands of small segments. */
  private @Nullable String checkSegment(
      SegmentRef reference, RecordBatch batch, Map<String, IntList> rowsByKey, RowCheck check) {
    long[] times = batch.eventTimes();
    RecordIndex segment = loadSegment(reference);
    var keys = segment.getKeys();
    IntStream keyIndexes =
        keys.size() < rowsByKey.size()
            ? IntStream.range(0, keys.size())
            : rowsByKey.keySet().stream().mapToInt(keys::findIndex).filter(index -> index >= 0);
    for (int keyIndex : keyIndexes.toArray()) {
      IntList keyRows = rowsByKey.getOrDefault(keys.getString(keyIndex), IntList.of());
      for (int row : findRows(reference, batch, keyRows).toIntArray()) {
        int fromRow = segment.findFirstRowAfter(keyIndex, times[row] - 1);
        int toRow = segment.findFirstRowAfter(keyIndex, times[row]);
        String error = fromRow == toRow ? null : check.findError(row, segment, fromRow, toRow);
        if (error != null) {
          return error;
        }
      }
    }
    return null;
  }

  private RecordIndex loadSegment(SegmentRef reference) {
    CompletableFuture<RecordIndex> load = segments.get(reference, loader);
    String cause = "no store or bucket returned it in %d s".formatted(loadTimeout.toSeconds());
    Futures.await(
        load.handle((_, _) -> true)
            .completeOnTimeout(false, loadTimeout.toMillis(), TimeUnit.MILLISECONDS));
    try {
      if (load.isDone()) {
        return Futures.await(load);
      }
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      cause = e.getMessage();
    }
    throw new FencelineException(
        ErrorCode.UNAVAILABLE,
        ("A late row omits a column or a record id, so it must be compared with an unavailable segment."
                + " Rows with a record id and all the dataset's columns need no segment. Segment %s: %s")
            .formatted(reference.blob().blobId(), cause));
  }
}
