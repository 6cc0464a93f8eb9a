package io.fenceline.client.ingest;

import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.ingest.FeedApi.AppendRequest;
import io.fenceline.client.ingest.FeedApi.OpenProducerRequest;
import io.fenceline.client.ingest.FeedApi.ProducerLease;
import io.fenceline.client.ingest.FeedApi.ProducerState;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.UUID;

/**
 * The exactly-once protocol of one producer, with one batch in flight. Not thread-safe.
 *
 * <p>Invariant: a batch keeps its sequence number until the catalog is known to have committed it.
 */
final class ProducerSession {
  private static final int MAX_RESUME_COUNT = 5;

  private final GatewayConnection connection;
  private final String dataset;
  private final String producerId;
  private final ProducerOptions options;
  private final String sessionId = UUID.randomUUID().toString();
  private ProducerState state;
  private long nextSequence;

  ProducerSession(
      GatewayConnection connection, String dataset, String producerId, ProducerOptions options) {
    this.options = options;
    this.connection = connection;
    this.dataset = dataset;
    this.producerId = producerId;
    state = openProducer(false);
    nextSequence = state.nextSequence();
  }

  void appendBatch(byte[] nativeBatch) {
    long sequence = nextSequence++;
    for (int resumeCount = 0; ; resumeCount++) {
      try {
        connection.upload(
            FeedApi.APPEND,
            new AppendRequest(
                dataset, producerId, state.fenceToken(), sequence, NativeBatch.READ_OPTIONS),
            nativeBatch);
        return;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.STALE_FENCE_TOKEN || resumeCount == MAX_RESUME_COUNT) {
          throw e;
        }
      }
      // Replaces an expired lease, and fails if another session has taken the producer id.
      state = openProducer(true);
    }
  }

  /** Ignores an outage, because an idle producer has nothing to lose and can resume later. */
  void renewLease() {
    try {
      state = openProducer(true);
    } catch (FencelineException e) {
      throwUnlessTransient(e);
    }
  }

  /** Ignores an outage, because every batch is committed and the lease expires by itself. */
  void releaseLease() {
    try {
      connection.call(FeedApi.CLOSE, new ProducerLease(dataset, producerId, state.fenceToken()));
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
    return connection.call(
        FeedApi.OPEN,
        new OpenProducerRequest(
            dataset,
            producerId,
            sessionId,
            isResume,
            options.repeats(),
            options.isPrivate() && !isResume));
  }
}
