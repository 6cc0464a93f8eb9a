package io.fenceline.gateway.results;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.CapacityLimit;
import io.fenceline.rpc.blob.BlobBatches;
import io.fenceline.rpc.blob.BlobClient;
import io.fenceline.rpc.gate.GateClient;
import io.fenceline.rpc.gate.Provenance;
import io.fenceline.rpc.gate.Publication;
import io.fenceline.rpc.gate.PublicationReader;
import io.fenceline.rpc.gate.WindowRange;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the windows of publications in order, fetching blobs ahead of the consumer.
 *
 * <p>Invariant: the blobs that all readers hold fit one memory budget. Prefetching uses only the
 * first half of it, so stalled readers leave room for the others. Thread-safe.
 */
final class WindowReader {
  /** More fetches would only delay the first one, which the consumer waits for. */
  private static final int MAX_PREFETCH_COUNT = 4;

  private static final int MAX_FETCH_BLOB_COUNT = 64;
  private static final int MAX_PREFETCH_BYTES = 64 << 20;
  private static final int MAX_SHARED_BLOB_BYTES = 1 << 20;

  private final GateClient gate;
  private final BlobClient blobClient;
  private final PublicationReader publicationReader;
  private final CapacityLimit memory;

  /** Lets all the subscribers of a stream share one read of each new window. */
  private final AsyncCache<Publication, byte[]> recentBlobs =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(Duration.ofSeconds(2))
          .maximumWeight(MAX_PREFETCH_BYTES)
          .weigher((Publication _, byte[] blob) -> blob.length)
          .buildAsync();

  /** Receives a window, which it decodes from {@code blob} as far as it needs. */
  interface WindowConsumer {
    void acceptWindow(ResultBlob blob, long window) throws IOException;
  }

  /** One large blob or several small ones. {@code blobs} is empty if a roll-up has retired one. */
  private record Fetch(
      ContentHash flowId, List<Publication> publications, Future<List<byte[]>> blobs) {
    int getByteCount() {
      return countBytes(publications);
    }
  }

  WindowReader(ClusterClients cluster) {
    gate = cluster.gate();
    blobClient = cluster.blobs();
    publicationReader = new PublicationReader(gate, blobClient);
    memory =
        new CapacityLimit(
            "result downloads",
            Math.clamp(
                Runtime.getRuntime().maxMemory() / 3, BlobRef.MAX_BYTE_COUNT, Integer.MAX_VALUE));
  }

  /** Lists the publications of the source's windows that end in (from, to]. */
  Stream<Publication> streamPublications(
      ResultSource source, @Nullable Instant from, @Nullable Instant to) {
    return gate.streamPublications(source.run().flowId(), source.selectReadableWindows(from, to));
  }

  Provenance readProvenance(Publication publication) {
    return publicationReader.readProvenance(publication).getFirst();
  }

  void readWindows(ResultSource source, Stream<Publication> publications, WindowConsumer consumer)
      throws IOException {
    var fetches = new ArrayDeque<Fetch>();
    Iterator<List<Publication>> pages =
        publications.gather(Gatherers.windowFixed(MAX_FETCH_BLOB_COUNT)).iterator();
    try {
      while (pages.hasNext()) {
        for (List<Publication> batch :
            BlobBatches.splitBlobs(pages.next(), publication -> publication.blob().byteCount())) {
          reserveMemory(countBytes(batch), fetches, consumer);
          // The consumer waits for the first fetch anyway, and a live window has no other.
          Executor executor =
              fetches.isEmpty() && isShared(batch) ? Runnable::run : Thread::startVirtualThread;
          fetches.add(startFetch(source.run().flowId(), batch, executor));
        }
      }
      while (!fetches.isEmpty()) {
        consumeFirstFetch(fetches, consumer);
      }
    } finally {
      fetches.forEach(fetch -> memory.releaseCapacity(fetch.getByteCount()));
    }
  }

  /** Waits for memory only while it holds none, so readers cannot deadlock. */
  private void reserveMemory(int byteCount, Deque<Fetch> fetches, WindowConsumer consumer)
      throws IOException {
    while (!fetches.isEmpty()) {
      if (fetches.size() < MAX_PREFETCH_COUNT
          && fetches.stream().mapToInt(Fetch::getByteCount).sum() < MAX_PREFETCH_BYTES
          && memory.tryAcquireSpareCapacity(byteCount)) {
        return;
      }
      consumeFirstFetch(fetches, consumer);
    }
    memory.acquireCapacity(byteCount);
  }

  private void consumeFirstFetch(Deque<Fetch> fetches, WindowConsumer consumer) throws IOException {
    Fetch fetch = fetches.getFirst();
    Iterator<byte[]> blobs = Futures.await(fetch.blobs()).iterator();
    for (Publication publication : fetch.publications()) {
      ResultBlob blob =
          ResultBlob.open(
              blobs.hasNext()
                  ? blobs.next()
                  : publicationReader.readResultBlob(fetch.flowId(), publication));
      WindowRange windows = publication.windows();
      for (long window = windows.start(); window < windows.end(); window++) {
        consumer.acceptWindow(blob, window);
      }
    }
    memory.releaseCapacity(fetches.removeFirst().getByteCount());
  }

  private Fetch startFetch(ContentHash flowId, List<Publication> publications, Executor executor) {
    if (publications.size() > 1) {
      return new Fetch(
          flowId,
          publications,
          CompletableFuture.supplyAsync(() -> readBlobs(publications), executor));
    }
    Publication publication = publications.getFirst();
    var newBlob = new CompletableFuture<byte[]>();
    CompletableFuture<byte[]> blob =
        isShared(publications) ? recentBlobs.asMap().putIfAbsent(publication, newBlob) : null;
    if (blob == null) {
      blob =
          newBlob.completeAsync(
              () -> publicationReader.readResultBlob(flowId, publication), executor);
    }
    return new Fetch(flowId, publications, blob.thenApply(List::of));
  }

  private static boolean isShared(List<Publication> publications) {
    return publications.size() == 1
        && publications.getFirst().windows().getWindowCount() == 1
        && countBytes(publications) <= MAX_SHARED_BLOB_BYTES;
  }

  private List<byte[]> readBlobs(List<Publication> publications) {
    try {
      return blobClient.readAll(publications.stream().map(Publication::blob).toList());
    } catch (FencelineException e) {
      if (e.getErrorCode().isMissingBlob()) {
        return List.of();
      }
      throw e;
    }
  }

  private static int countBytes(List<Publication> publications) {
    return publications.stream().mapToInt(publication -> publication.blob().byteCount()).sum();
  }
}
