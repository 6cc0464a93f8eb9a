package io.fenceline.store;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.RestoreBarrier;
import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.protocol.blob.StoreProtocol.PollMissingBlobs;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.transport.Ack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds the reads of blobs that an unfinished restore has yet to write, and hands their ids to that
 * restore. Thread-safe.
 */
final class MissingBlobQueue {
  /** Readers repeat a failed read, which queues its blobs again. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_POLLED_COUNT = 500;

  private final NodeContext context;
  private final BlobDisk disk;
  private final Map<BlobId, CompletableFuture<Ack>> waits = new ConcurrentHashMap<>();
  private final BlockingQueue<BlobId> unpolledBlobIds = new LinkedBlockingQueue<>();

  /** Null once the coordinators have reported that no restore is unfinished. */
  private volatile @Nullable RestoreBarrier barrier;

  private volatile boolean isRestoring;
  private volatile long lastPollNanos = System.nanoTime() - READ_TIMEOUT.toNanos();

  MissingBlobQueue(NodeContext context, BlobDisk disk) {
    this.disk = disk;
    this.context = context;
    barrier = new RestoreBarrier(context);
  }

  boolean isRestoring() {
    return isRestoring;
  }

  /** Completes once the store has all of {@code blobIds} that the backup has. */
  CompletableFuture<?> requestBlobs(List<BlobId> blobIds) {
    List<BlobId> missingBlobIds =
        blobIds.stream().filter(blobId -> !disk.containsBlob(blobId)).toList();
    if (!missingBlobIds.isEmpty() && System.nanoTime() - lastPollNanos >= READ_TIMEOUT.toNanos()) {
      return CompletableFuture.failedFuture(createUnfinishedRestoreError());
    }
    return CompletableFuture.allOf(
            missingBlobIds.stream().map(this::requestBlob).toArray(CompletableFuture<?>[]::new))
        .exceptionallyCompose(_ -> CompletableFuture.failedFuture(createUnfinishedRestoreError()));
  }

  /** Blocks for up to a second. */
  List<BlobId> pollBlobs(PollMissingBlobs request) {
    lastPollNanos = System.nanoTime();
    synchronized (this) {
      if (barrier == null) {
        barrier = new RestoreBarrier(context);
      }
      isRestoring = true;
    }
    request.handledBlobIds().forEach(this::releaseReaders);
    List<BlobId> blobIds = new ArrayList<>();
    try {
      BlobId first =
          request.takesBlobs()
              ? unpolledBlobIds.poll(POLL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
              : null;
      if (first != null) {
        blobIds.add(first);
        unpolledBlobIds.drainTo(blobIds, MAX_POLLED_COUNT - 1);
      }
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
    return blobIds;
  }

  /** Asks the coordinators whether a restore is unfinished. Confined to one thread. */
  void refreshState() {
    RestoreBarrier current = barrier;
    if (current == null) {
      return;
    }
    boolean isOpen = current.isOpen();
    synchronized (this) {
      isRestoring = !isOpen;
      barrier = isOpen ? null : current;
    }
    if (isOpen) {
      unpolledBlobIds.clear();
      waits.keySet().forEach(this::releaseReaders);
    }
  }

  private CompletableFuture<Ack> requestBlob(BlobId blobId) {
    var wait = new CompletableFuture<Ack>();
    CompletableFuture<Ack> earlier = waits.putIfAbsent(blobId, wait);
    if (earlier != null) {
      return earlier;
    }
    unpolledBlobIds.add(blobId);
    if (!isRestoring) {
      wait.complete(Ack.INSTANCE);
    }
    return wait.orTimeout(READ_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, _) -> waits.remove(blobId, wait));
  }

  private void releaseReaders(BlobId blobId) {
    CompletableFuture<Ack> wait = waits.remove(blobId);
    if (wait != null) {
      wait.complete(Ack.INSTANCE);
    }
  }

  private static FencelineException createUnfinishedRestoreError() {
    return new FencelineException(
        ErrorCode.UNAVAILABLE,
        "The blob has not been restored yet. Repeat 'cluster restore' if it has ended");
  }
}
