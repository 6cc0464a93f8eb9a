package io.fenceline.gateway.results;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.result.ResultBlob;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.http.CapacityLimit;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the windows of publications in order, fetching blobs ahead of the consumer.
 *
 * <p>Invariant: the blobs that all readers hold fit one memory budget. Prefetching uses only the
 * first half of it, so stalled readers leave room for the others. Thread-safe.
 */
final class WindowReader {
  private static final int MAX_PREFETCH_COUNT = 16;
  private static final int MAX_PREFETCH_BYTES = 64 << 20;
  private static final int MAX_SHARED_BLOB_BYTES = 1 << 20;

  private final GateClient gate;
  private final PublicationReader publicationReader;
  private final CapacityLimit memory;

  /** Lets all the subscribers of a stream share one read of each new window. */
  private final AsyncCache<Publication, byte[]> recentBlobs =
      Caffeine.newBuilder()
          .executor(Thread::startVirtualThread)
          .expireAfterWrite(Duration.ofSeconds(2))
          .maximumWeight(MAX_PREFETCH_BYTES)
          .weigher((Publication _, byte[] blob) -> blob.length)
          .buildAsync();

  /** Receives a window, which it decodes from {@code blob} as far as it needs. */
  interface WindowConsumer {
    void acceptWindow(ResultBlob blob, long window) throws IOException;
  }

  private record Fetch(Publication publication, Future<byte[]> blob) {
    int getByteCount() {
      return publication.blob().byteCount();
    }
  }

  WindowReader(ClusterClients cluster) {
    gate = cluster.gate();
    publicationReader = new PublicationReader(gate, cluster.blobs());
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
    try {
      for (Iterator<Publication> remaining = publications.iterator(); remaining.hasNext(); ) {
        Publication publication = remaining.next();
        reserveMemory(publication.blob().byteCount(), fetches, consumer);
        fetches.add(new Fetch(publication, fetchBlob(source.run().flowId(), publication)));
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
    ResultBlob blob = ResultBlob.open(Futures.await(fetches.getFirst().blob()));
    WindowRange windows = fetches.getFirst().publication().windows();
    for (long window = windows.start(); window < windows.end(); window++) {
      consumer.acceptWindow(blob, window);
    }
    memory.releaseCapacity(fetches.removeFirst().getByteCount());
  }

  private Future<byte[]> fetchBlob(ContentHash flowId, Publication publication) {
    Supplier<byte[]> read = () -> publicationReader.readResultBlob(flowId, publication);
    return publication.windows().getWindowCount() == 1
            && publication.blob().byteCount() <= MAX_SHARED_BLOB_BYTES
        ? recentBlobs.get(publication, _ -> read.get())
        : CompletableFuture.supplyAsync(read, Thread::startVirtualThread);
  }
}
