package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.catalog.CatalogCommand.AppendBatch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class BatchSequencerTest {
  private static final long APPLIED_SEQUENCE = 5;

  private final List<Long> proposedSequences = new CopyOnWriteArrayList<>();

  @Test
  void proposesInOrderWithoutWaitingForCommits() {
    BatchSequencer sequencer = createSequencer(Duration.ofHours(1), new CompletableFuture<>());

    List.of(7L, 6L).forEach(sequence -> proposeBatch(sequencer, "a", sequence));
    assertThat(proposedSequences).isEmpty();
    List.of(5L, 8L, 4L).forEach(sequence -> proposeBatch(sequencer, "a", sequence));

    assertThat(proposedSequences).containsExactly(5L, 6L, 7L, 8L, 4L);
  }

  @Test
  void doesNotReleaseAnotherProducersBatch() {
    BatchSequencer sequencer = createSequencer(Duration.ofHours(1), new CompletableFuture<>());

    proposeBatch(sequencer, "a", 6);
    proposeBatch(sequencer, "b", 5);

    assertThat(proposedSequences).containsExactly(5L);
  }

  @Test
  void proposesABatchWithoutItsPredecessorAtTheTimeout() {
    BatchSequencer sequencer =
        createSequencer(Duration.ofMillis(1), CompletableFuture.completedFuture("rejected"));

    Object reply = sequencer.proposeBatch(createBatch("a", 9)).join();

    assertThat(reply).isEqualTo("rejected");
  }

  private BatchSequencer createSequencer(Duration timeout, CompletableFuture<?> reply) {
    return new BatchSequencer(
        batch -> {
          proposedSequences.add(batch.sequence());
          return reply;
        },
        _ -> APPLIED_SEQUENCE,
        timeout);
  }

  private static void proposeBatch(BatchSequencer sequencer, String producerId, long sequence) {
    var _ = sequencer.proposeBatch(createBatch(producerId, sequence));
  }

  private static AppendBatch createBatch(String producerId, long sequence) {
    return new AppendBatch(
        "ticks", producerId, 1, sequence, null, null, null, null, null, null, null);
  }
}
