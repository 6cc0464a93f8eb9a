package io.fenceline.gateway.results;

import io.fenceline.cluster.blob.BlobBatches;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.MemoryBudget;
import io.fenceline.protocol.gate.Publication;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the windows of publications in order, fetching blobs ahead of the consumer.
 *
 * <p>Invariant: the blobs that all readers hold are within the gateway's {@link MemoryBudget}.
 * Prefetching has its lowest priority, and a blob of a live window's size its highest. Beyond the
 * budget, a reader holds one roll-up if it replaced blobs that the reader had listed. Thread-safe.
 */
final class WindowReader {
  /** More fetches would only delay the first one, which the consumer waits for. */
  private static final int MAX_PREFETCH_COUNT = 4;

  /** A fetch of some keys or of hashes moves few bytes, and waits mostly for its round trips. */
  private static final int MAX_PARTIAL_PREFETCH_COUNT = 16;

  private static final int MAX_FETCH_BLOB_COUNT = 64;
  private static final int MAX_PREFETCH_BYTES = 64 << 20;
  private static final int MAX_LIVE_BYTE_COUNT = 4 << 20;

  /** Opening a blob copies the keys in its index, and adds an offset and a reference for each. */
  private static final long INDEX_EXPANSION = 2;

  private final ResultStorage storage;
  private final ResultFetcher fetcher;
  private final MemoryBudget memory;
  private final MemoryBudget largeWindowMemory;

  /** Receives a window, which it decodes from {@code blob} as far as it needs. */
  interface WindowConsumer {
    void acceptWindow(ResultBlob blob, long window) throws IOException;

    /** Returns whether it has, or got without waiting, the memory to accept {@code windows}. */
    default boolean tryReserveMemory(ResultBlob blob, WindowRange windows) {
      return true;
    }

    /**
     * Waits for the memory that {@link #tryReserveMemory} did not get, and until {@code
     * blobByteCount} more is free. The reader holds no blob meanwhile.
     */
    default void awaitMemory(long blobByteCount) {}

    /** Ends every reference to the blobs so far, whose share of the budget is then released. */
    default void releaseBlobs() throws IOException {}
  }

  /** One large blob or several small ones. {@code blobs} is empty if any is missing. */
  private record Fetch(List<Publication> publications, Future<List<ResultBlob>> blobs) {
    long getByteCount() {
      return countBytes(publications);
    }
  }

  WindowReader(ClusterClients cluster) {
    this(new ResultStorage.Cluster(cluster), cluster.memory());
  }

  WindowReader(ResultStorage storage, MemoryBudget memory) {
    this(storage, new ResultFetcher(storage), memory, MemoryBudget.createForLargeWindows());
  }

  private WindowReader(
      ResultStorage storage,
      ResultFetcher fetcher,
      MemoryBudget memory,
      MemoryBudget largeWindowMemory) {
    this.storage = storage;
    this.fetcher = fetcher;
    this.memory = memory;
    this.largeWindowMemory = largeWindowMemory;
  }

  /** Returns a reader for a client that can stall, which holds only that user's share of memory. */
  WindowReader limitToShare(String user) {
    return new WindowReader(
        storage, fetcher, memory.getShare(user), largeWindowMemory.getShare(user));
  }

  /** As {@link #limitToShare}, for a subscription. */
  WindowReader limitToSubscriptionShare(String user) {
    return new WindowReader(
        storage, fetcher, memory.getSubscriptionShare(user), largeWindowMemory.getShare(user));
  }

  /** See {@link ResultStorage#withWaitListener}. */
  WindowReader withWaitListener(Runnable listener) {
    return new WindowReader(storage.withWaitListener(listener), fetcher, memory, largeWindowMemory);
  }

  /** Returns the budget for a window whose decoding and encoding need {@code byteCount}. */
  MemoryBudget selectMemory(long byteCount) {
    return byteCount > MAX_LIVE_BYTE_COUNT ? largeWindowMemory : memory;
  }

  ResultFetcher getFetcher() {
    return fetcher;
  }

  /** Lists the publications of the source's windows that end in (from, to]. */
  Stream<Publication> streamPublications(
      ResultSource source, @Nullable Instant from, @Nullable Instant to) {
    return storage.streamPublications(source.getFlowId(), source.selectReadableWindows(from, to));
  }

  Stream<Publication> streamPublications(ContentHash flowId, WindowRange windows) {
    return storage.streamPublications(flowId, windows);
  }

  /** The blobs that {@code consumer} receives hold at least the rows of {@code selection}. */
  void readWindows(
      ContentHash flowId,
      Stream<Publication> publications,
      RowSelection selection,
      WindowConsumer consumer)
      throws IOException {
    Iterator<List<Publication>> pages =
        storage
            .restorePublications(flowId, publications)
            .gather(Gatherers.windowFixed(MAX_FETCH_BLOB_COUNT))
            .iterator();
    try (var queue = new FetchQueue(flowId, selection, consumer)) {
      while (pages.hasNext()) {
        for (List<Publication> batch :
            BlobBatches.splitBlobs(pages.next(), WindowReader::weighBlob)) {
          queue.addFetch(batch);
        }
      }
      queue.consumeAllFetches();
    }
  }

  /** The fetches of one reader, which hold their share of the budget. Not thread-safe. */
  private final class FetchQueue implements AutoCloseable {
    private final ContentHash flowId;
    private final RowSelection selection;
    private final WindowConsumer consumer;
    private final Deque<Fetch> fetches = new ArrayDeque<>();

    /** One roll-up replaces many blobs, and is read only once. */
    private Map.@Nullable Entry<BlobRef, ResultBlob> lastReplacement;

    FetchQueue(ContentHash flowId, RowSelection selection, WindowConsumer consumer) {
      this.flowId = flowId;
      this.selection = selection;
      this.consumer = consumer;
    }

    void addFetch(List<Publication> batch) throws IOException {
      reserveMemory(batch);
      // The consumer waits for the first fetch anyway, and a live window has no other.
      Executor executor =
          fetches.isEmpty() && ResultFetcher.isShared(batch)
              ? Runnable::run
              : Thread::startVirtualThread;
      fetches.add(new Fetch(batch, fetcher.fetchBlobs(batch, selection, executor)));
    }

    void consumeAllFetches() throws IOException {
      while (!fetches.isEmpty()) {
        consumeFirstFetch();
      }
    }

    @Override
    public void close() {
      fetches.forEach(fetch -> memory.releaseBytes(fetch.getByteCount()));
    }

    /** Waits for memory only while it holds none, so readers cannot deadlock. */
    private void reserveMemory(List<Publication> batch) throws IOException {
      long byteCount = countBytes(batch);
      int maxCount =
          selection.equals(RowSelection.ALL_ROWS) ? MAX_PREFETCH_COUNT : MAX_PARTIAL_PREFETCH_COUNT;
      while (!fetches.isEmpty()) {
        if (fetches.size() < maxCount
            && fetches.stream().mapToLong(Fetch::getByteCount).sum() < MAX_PREFETCH_BYTES
            && memory.tryAcquireBytes(byteCount, MemoryBudget.Priority.DOWNLOAD)) {
          return;
        }
        consumeFirstFetch();
      }
      memory.acquireBytes(
          byteCount,
          batch.stream().mapToLong(each -> each.blob().byteCount()).sum()
                  > ResultFetcher.MAX_SHARED_BLOB_BYTES
              ? MemoryBudget.Priority.REQUEST
              : MemoryBudget.Priority.LIVE);
    }

    /** Consumes nothing if the consumer first has to wait for memory. */
    private void consumeFirstFetch() throws IOException {
      if (tryReserveConsumerMemory(fetches.getFirst())) {
        consumeFetch(fetches.getFirst());
        memory.releaseBytes(fetches.removeFirst().getByteCount());
        return;
      }
      // If they kept their blobs, the waiting readers could fill the budget and block each other.
      List<List<Publication>> batches = fetches.stream().map(Fetch::publications).toList();
      while (!fetches.isEmpty()) {
        awaitBlobs(fetches.getFirst());
        memory.releaseBytes(fetches.removeFirst().getByteCount());
      }
      consumer.awaitMemory(countBytes(batches.getFirst()));
      for (List<Publication> batch : batches) {
        addFetch(batch);
      }
    }

    private static List<ResultBlob> awaitBlobs(Fetch fetch) {
      try (var _ = Trace.enterPhase(Phase.INPUTS)) {
        return Futures.await(fetch.blobs());
      }
    }

    private boolean tryReserveConsumerMemory(Fetch fetch) {
      List<ResultBlob> blobs = awaitBlobs(fetch);
      for (int index = 0; index < blobs.size(); index++) {
        if (!consumer.tryReserveMemory(
            blobs.get(index), fetch.publications().get(index).windows())) {
          return false;
        }
      }
      return true;
    }

    private void consumeFetch(Fetch fetch) throws IOException {
      Iterator<ResultBlob> blobs = Futures.await(fetch.blobs()).iterator();
      for (Publication publication : fetch.publications()) {
        if (blobs.hasNext()) {
          consumeWindows(blobs.next(), publication.windows());
        } else {
          consumeCurrentBlobs(publication.windows());
        }
      }
      consumer.releaseBlobs();
    }

    /**
     * Lists {@code windows} again, because a roll-up or an eviction has retired their blob. The
     * consumer can stall for any time, so each blob is listed just before it is read.
     */
    private void consumeCurrentBlobs(WindowRange windows) throws IOException {
      for (long start = windows.start(); start < windows.end(); ) {
        Publication current =
            storage
                .streamPublications(flowId, new WindowRange(start, windows.end()))
                .findFirst()
                .orElseThrow();
        BlobRef blob = current.blob();
        if (lastReplacement == null || !lastReplacement.getKey().equals(blob)) {
          lastReplacement = Map.entry(blob, fetcher.readBlobs(List.of(blob)).getFirst());
        }
        consumeWindows(lastReplacement.getValue(), current.windows());
        start = current.windows().end();
      }
    }

    private void consumeWindows(ResultBlob blob, WindowRange windows) throws IOException {
      for (long window = windows.start(); window < windows.end(); window++) {
        consumer.acceptWindow(blob, window);
      }
    }
  }

  private static int weighBlob(Publication publication) {
    return ResultFetcher.isFetchedAlone(publication)
        ? Integer.MAX_VALUE
        : publication.blob().byteCount();
  }

  /** Returns the heap that the opened blobs take. */
  private static long countBytes(List<Publication> publications) {
    long byteCount = 0;
    for (Publication publication : publications) {
      ResultIndex.Reference index = publication.index();
      byteCount += publication.blob().byteCount();
      byteCount += index == null ? 0 : INDEX_EXPANSION * index.byteCount();
    }
    return byteCount;
  }
}
