package io.fenceline.gateway.results;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.github.benmanes.caffeine.cache.Ticker;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.cluster.blob.BlobBatches;
import io.fenceline.core.BlobRef;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Publication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Fetches the blobs of publications, or the parts of them that a reader needs. Thread-safe. */
final class ResultFetcher {
  /** Most live windows are smaller. */
  static final int MAX_SHARED_BLOB_BYTES = 1 << 20;

  /** A stream that is behind publishes a few windows together. */
  private static final int MAX_LATE_WINDOW_COUNT = 4;

  private static final int MAX_PREFETCHED_BYTES = 48 << 20;

  private final ResultStorage storage;

  /** Lets all the subscribers of a stream share one read of each new window. */
  private final AsyncCache<BlobRef, List<ResultBlob>> recentBlobs =
      HeapCaches.buildAsyncCache(
          MemoryUse.LIVE_WINDOWS,
          Caffeine.newBuilder()
              .executor(Runnable::run)
              .expireAfterWrite(Duration.ofSeconds(2))
              .weigher((BlobRef blob, List<ResultBlob> _) -> blob.byteCount()));

  /** Each is removed by the download that takes it. */
  private final Cache<BlobRef, Future<List<ResultBlob>>> prefetchedBlobs;

  ResultFetcher(ResultStorage storage) {
    this(storage, Ticker.systemTicker());
  }

  ResultFetcher(ResultStorage storage, Ticker ticker) {
    this.storage = storage;
    prefetchedBlobs =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(ticker)
            .scheduler(Scheduler.systemScheduler())
            .expireAfterWrite(Duration.ofSeconds(1))
            .build();
  }

  /** Returns whether {@code publications} are one small window, which many may be reading. */
  static boolean isShared(List<Publication> publications) {
    return publications.size() == 1
        && !publications.getFirst().isEvicted()
        && publications.getFirst().windows().getWindowCount() == 1
        && publications.getFirst().blob().byteCount() <= MAX_SHARED_BLOB_BYTES;
  }

  /** Completes with each publication's blob, or with none if any is missing. */
  Future<List<ResultBlob>> fetchBlobs(
      List<Publication> publications, RowSelection selection, Executor executor) {
    Future<List<ResultBlob>> prefetched =
        publications.size() == 1 && !isPartial(publications.getFirst(), selection)
            ? prefetchedBlobs.asMap().remove(publications.getFirst().blob())
            : null;
    if (prefetched != null) {
      return prefetched;
    }
    var blobs = new CompletableFuture<List<ResultBlob>>();
    if (!isShared(publications)) {
      List<ResultBlob> recent = findRecentBlobs(publications);
      if (recent != null) {
        return CompletableFuture.completedFuture(recent);
      }
      return blobs.completeAsync(
          () -> readIfPresent(() -> readSelection(publications, selection)), executor);
    }
    BlobRef blob = publications.getFirst().blob();
    CompletableFuture<List<ResultBlob>> sharedBlobs = recentBlobs.asMap().putIfAbsent(blob, blobs);
    return sharedBlobs != null
        ? sharedBlobs
        : blobs.completeAsync(() -> readIfPresent(() -> readBlobs(List.of(blob))), executor);
  }

  /** Starts a fetch that a download of all rows would make alone. Returns whether it did. */
  synchronized boolean prefetchBlob(Publication publication) {
    BlobRef blob = publication.blob();
    if (publication.isEvicted()
        || !isFetchedAlone(publication)
        || isPartial(publication, RowSelection.ALL_ROWS)
        || prefetchedBlobs.asMap().containsKey(blob)
        || prefetchedBlobs.asMap().keySet().stream().mapToLong(BlobRef::byteCount).sum()
                + blob.byteCount()
            > MAX_PREFETCHED_BYTES) {
      return false;
    }
    prefetchedBlobs.put(
        blob, Futures.startAsync(() -> readIfPresent(() -> readBlobs(List.of(blob)))));
    return true;
  }

  /**
   * A blob with an index is fetched alone, so that several are transferred and hashed at once, and
   * the consumer starts after the first.
   */
  static boolean isFetchedAlone(Publication publication) {
    return publication.index() != null && publication.windows().getWindowCount() > 1;
  }

  /** Reads those of {@code pages} that are shared windows together, and caches them. */
  void prefetchWindows(List<List<Publication>> pages) {
    List<BlobRef> missing =
        pages.stream()
            .filter(page -> page.size() <= MAX_LATE_WINDOW_COUNT)
            .flatMap(List::stream)
            .map(List::of)
            .filter(ResultFetcher::isShared)
            .map(page -> page.getFirst().blob())
            .distinct()
            .filter(blob -> recentBlobs.getIfPresent(blob) == null)
            .toList();
    for (List<BlobRef> batch : BlobBatches.splitBlobs(missing, BlobRef::byteCount)) {
      Iterator<ResultBlob> blobs =
          storage.readLiveBlobs(batch).stream().map(ResultBlob::open).iterator();
      batch.forEach(
          blob -> recentBlobs.put(blob, CompletableFuture.completedFuture(List.of(blobs.next()))));
    }
  }

  List<ResultBlob> readBlobs(List<BlobRef> blobs) {
    return blobs.isEmpty()
        ? List.of()
        : storage.readBlobs(blobs).stream().map(ResultBlob::open).toList();
  }

  /** Returns null unless each publication's blob has been read already. */
  private @Nullable List<ResultBlob> findRecentBlobs(List<Publication> publications) {
    List<ResultBlob> blobs = new ArrayList<>();
    for (Publication publication : publications) {
      CompletableFuture<List<ResultBlob>> recent =
          isShared(List.of(publication)) ? recentBlobs.getIfPresent(publication.blob()) : null;
      if (recent == null || recent.state() != Future.State.SUCCESS || recent.join().isEmpty()) {
        return null;
      }
      blobs.addAll(recent.join());
    }
    return blobs;
  }

  private List<ResultBlob> readSelection(List<Publication> publications, RowSelection selection) {
    Iterator<ResultBlob> wholeBlobs =
        readBlobs(
                publications.stream()
                    .filter(publication -> !isPartial(publication, selection))
                    .map(Publication::blob)
                    .toList())
            .iterator();
    List<ResultBlob> blobs = new ArrayList<>();
    for (Publication publication : publications) {
      blobs.add(
          isPartial(publication, selection) ? readRows(publication, selection) : wholeBlobs.next());
    }
    return blobs;
  }

  private ResultBlob readRows(Publication publication, RowSelection selection) {
    WindowRange windows = publication.windows();
    return ResultIndex.fetchRows(
        requireNonNull(publication.index()),
        (ranges, verifier) -> storage.readRanges(publication.blob(), ranges, verifier),
        windows.start(),
        selection.needsRows() ? windows.end() : windows.start(),
        selection.keys());
  }

  private static boolean isPartial(Publication publication, RowSelection selection) {
    ResultIndex.Reference index = publication.index();
    return index != null
        && (!selection.equals(RowSelection.ALL_ROWS)
            || publication.windows().getWindowCount() < index.windowCount());
  }

  private static List<ResultBlob> readIfPresent(Supplier<List<ResultBlob>> reader) {
    try {
      return reader.get();
    } catch (FencelineException e) {
      if (e.getErrorCode().isMissingBlob()) {
        return List.of();
      }
      throw e;
    }
  }
}
