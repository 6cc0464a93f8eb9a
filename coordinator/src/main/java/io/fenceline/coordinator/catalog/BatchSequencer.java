package io.fenceline.coordinator.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.protocol.catalog.CatalogCommand.AppendBatch;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Proposes a producer's concurrent batches in order of their sequences. A batch waits until its
 * predecessor is proposed, not committed, so they share the log's syncs. It decides nothing: the
 * state machine rejects a batch that is out of order. Thread-safe.
 */
final class BatchSequencer {
  private static final int MAX_PRODUCER_COUNT = 10_000;

  private record Producer(String datasetName, String producerId, long fenceToken) {}

  private record BatchId(Producer producer, long sequence) {}

  private final Function<AppendBatch, CompletableFuture<?>> proposer;
  private final ToLongFunction<AppendBatch> appliedSequenceReader;
  private final Duration timeout;

  /** The sequence after each producer's last proposed one. */
  private final Cache<Producer, Long> nextSequences =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MAX_PRODUCER_COUNT).build();

  private final Map<BatchId, CompletableFuture<Boolean>> turns = new HashMap<>();

  /**
   * @param appliedSequenceReader returns the next sequence of the batch's producer in the applied
   *     state, or the maximum if the batch should not wait
   * @param timeout after which a batch is proposed without its predecessor
   */
  BatchSequencer(
      Function<AppendBatch, CompletableFuture<?>> proposer,
      ToLongFunction<AppendBatch> appliedSequenceReader,
      Duration timeout) {
    this.proposer = proposer;
    this.appliedSequenceReader = appliedSequenceReader;
    this.timeout = timeout;
  }

  CompletableFuture<?> proposeBatch(AppendBatch batch) {
    var id =
        new BatchId(
            new Producer(batch.datasetName(), batch.producerId(), batch.fenceToken()),
            batch.sequence());
    CompletableFuture<Boolean> turn =
        followsProposal(id) || batch.sequence() <= appliedSequenceReader.applyAsLong(batch)
            ? null
            : requestTurn(id);
    return turn == null ? proposeNow(id, batch) : turn.thenCompose(_ -> proposeNow(id, batch));
  }

  private boolean followsProposal(BatchId id) {
    Long nextSequence = nextSequences.getIfPresent(id.producer());
    return nextSequence != null && id.sequence() <= nextSequence;
  }

  /** Returns null if the predecessor has been proposed meanwhile. */
  private synchronized @Nullable CompletableFuture<Boolean> requestTurn(BatchId id) {
    return followsProposal(id)
        ? null
        : turns.computeIfAbsent(
            id,
            _ ->
                new CompletableFuture<Boolean>()
                    .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS));
  }

  private CompletableFuture<?> proposeNow(BatchId id, AppendBatch batch) {
    try {
      return proposer.apply(batch);
    } finally {
      CompletableFuture<Boolean> nextTurn = recordProposal(id);
      if (nextTurn != null) {
        nextTurn.complete(true);
      }
    }
  }

  /** Returns the successor's turn, if it is waiting. */
  private synchronized @Nullable CompletableFuture<Boolean> recordProposal(BatchId id) {
    turns.remove(id);
    nextSequences.put(id.producer(), id.sequence() + 1);
    return turns.get(new BatchId(id.producer(), id.sequence() + 1));
  }
}
