package io.fenceline.client.ingest;

import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.ingest.FeedApi.AppendRequest;
import io.fenceline.client.ingest.FeedApi.OpenProducerRequest;
import io.fenceline.client.ingest.FeedApi.ProducerLease;
import io.fenceline.client.ingest.FeedApi.ProducerState;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The exactly-once protocol of one producer. A batch can have one early attempt, while those before
 * it are in flight. One thread starts the batches.
 *
 * <p>Invariant: a batch keeps its sequence number until the catalog is known to have committed it.
 */
final class ProducerSession {
  static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);

  private static final int MAX_RESUME_COUNT = 5;

  private final GatewayConnection connection;
  private final String dataset;
  private final String producerId;
  private final ProducerOptions options;
  private final String sessionId = UUID.randomUUID().toString();
  private final AtomicLong fenceToken = new AtomicLong();
  private final Set<String> loggedNotes = ConcurrentHashMap.newKeySet();
  private long nextSequence;
  private CompletableFuture<?> intervalQuery = CompletableFuture.completedFuture(true);
  private volatile int batchIntervalMillis;

  ProducerSession(
      GatewayConnection connection, String dataset, String producerId, ProducerOptions options) {
    this.options = options;
    this.connection = connection;
    this.dataset = dataset;
    this.producerId = producerId;
    nextSequence = openProducer(false).nextSequence();
  }

  /**
   * Starts to encode and append the next batch. Unless {@code previous}, the result of the batch
   * before it, is complete, it makes one early attempt, and after a failure is sent again in its
   * turn.
   */
  CompletableFuture<FeedApi.AppendResult> startBatch(
      Supplier<byte[]> encoder, CompletableFuture<?> previous) {
    long sequence = nextSequence++;
    return CompletableFuture.supplyAsync(
        () -> appendBatch(sequence, encoder.get(), previous), Thread::startVirtualThread);
  }

  /** Renews the lease meanwhile, because an upload over a slow link can outlast it. */
  private FeedApi.AppendResult appendBatch(
      long sequence, byte[] nativeBatch, CompletableFuture<?> previous) {
    var completion = new CountDownLatch(1);
    var _ = previous.thenRunAsync(() -> renewLeaseUntil(completion), Thread::startVirtualThread);
    try {
      if (!previous.isDone()) {
        try {
          return uploadBatch(sequence, nativeBatch, true);
        } catch (FencelineException _) {
          // Its predecessor may not have been committed yet.
        }
      }
      Futures.await(previous);
      return commitBatch(sequence, nativeBatch);
    } finally {
      completion.countDown();
    }
  }

  private FeedApi.AppendResult uploadBatch(long sequence, byte[] nativeBatch, boolean isPipelined) {
    var request =
        new AppendRequest(
            dataset,
            producerId,
            fenceToken.get(),
            sequence,
            NativeBatch.READ_OPTIONS,
            isPipelined,
            null);
    FeedApi.AppendResult result = connection.upload(FeedApi.APPEND, request, nativeBatch);
    result.notes().forEach(this::logNote);
    return result;
  }

  /** Returns the dataset's last known batch interval, and refreshes it in the background. */
  long getBatchIntervalNanos() {
    if (!options.disablesPacing() && intervalQuery.isDone()) {
      intervalQuery =
          CompletableFuture.runAsync(this::queryBatchInterval, Thread::startVirtualThread);
    }
    return batchIntervalMillis * Times.MILLISECOND;
  }

  private void queryBatchInterval() {
    try {
      FeedApi.FeedSchema schema =
          connection.call(FeedApi.GET_SCHEMA, new FeedApi.SchemaRequest(dataset));
      batchIntervalMillis = Objects.requireNonNullElse(schema.batchIntervalMillis(), 0);
    } catch (FencelineException _) {
      // An append reports a failure that persists.
    }
    Futures.sleep(RENEWAL_INTERVAL);
  }

  private void renewLeaseUntil(CountDownLatch completion) {
    try {
      while (!completion.await(RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        synchronized (this) { // A renewal must not follow the release.
          if (completion.getCount() > 0) {
            renewLease();
          }
        }
      }
    } catch (FencelineException | InterruptedException _) {
      // The append reports a failure that persists.
    }
  }

  private FeedApi.AppendResult commitBatch(long sequence, byte[] nativeBatch) {
    for (int resumeCount = 0; ; resumeCount++) {
      try {
        return uploadBatch(sequence, nativeBatch, false);
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.STALE_FENCE_TOKEN || resumeCount == MAX_RESUME_COUNT) {
          throw e;
        }
      }
      // Replaces an expired lease, and fails if another session has taken the producer id.
      openProducer(true);
    }
  }

  private void logNote(String note) {
    if (loggedNotes.add(note)) {
      System.getLogger(FeedProducer.class.getName())
          .log(System.Logger.Level.WARNING, dataset + ": " + note);
    }
  }

  /** Ignores an outage, because an idle producer has nothing to lose and can resume later. */
  void renewLease() {
    try {
      openProducer(true);
    } catch (FencelineException e) {
      throwUnlessTransient(e);
    }
  }

  /** Ignores an outage, because every batch is committed and the lease expires by itself. */
  synchronized void releaseLease() {
    try {
      connection.call(FeedApi.CLOSE, new ProducerLease(dataset, producerId, fenceToken.get()));
    } catch (FencelineException e) {
      throwUnlessTransient(e);
    }
  }

  private static void throwUnlessTransient(FencelineException failure) {
    if (!failure.getErrorCode().isRetryable()) {
      throw failure;
    }
  }

  private ProducerState openProducer(boolean isResume) {
    ProducerState state =
        connection.call(
            FeedApi.OPEN,
            new OpenProducerRequest(
                dataset,
                producerId,
                sessionId,
                isResume,
                options.repeats(),
                options.isPrivate() && !isResume,
                null,
                isResume ? null : options.keyFileName()));
    fenceToken.accumulateAndGet(state.fenceToken(), Math::max);
    return state;
  }
}
