package io.fenceline.ingest.kafka;

import io.fenceline.core.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds the partitions in which an open transaction hides all later records, also those that other
 * producers have committed. Not thread-safe.
 */
final class OpenTransactionCheck {
  private static final Duration MIN_REPORTED_AGE = Duration.ofSeconds(10);

  private record OpenTransaction(long offset, long firstSeenNanos) {}

  private final TopicConnection connection;
  private Map<TopicPartition, OpenTransaction> transactions = Map.of();

  /** A leader that does not answer it must not delay the other partitions' records. */
  private CompletableFuture<Map<TopicPartition, Long>> request;

  OpenTransactionCheck(TopicConnection connection) {
    this.connection = connection;
    request = startRequest(connection);
  }

  /** Takes the brokers' answer if it has arrived, and then asks them again. */
  void updateOffsets() {
    if (!request.isDone()) {
      return;
    }
    Map<TopicPartition, OpenTransaction> current = new HashMap<>();
    Futures.await(request)
        .forEach((partition, offset) -> {
          OpenTransaction earlier = transactions.get(partition);
          current.put(
              partition,
              earlier != null && earlier.offset() == offset
                  ? earlier
                  : new OpenTransaction(offset, System.nanoTime()));
        });
    transactions = current;
    request = startRequest(connection);
  }

  boolean hasOpenTransaction() {
    return !transactions.isEmpty();
  }

  /** Returns nothing unless a transaction has been open for {@link #MIN_REPORTED_AGE}. */
  Optional<String> describeBlockedPartitions() {
    List<String> positions =
        transactions.entrySet().stream()
            .filter(entry ->
                System.nanoTime() - entry.getValue().firstSeenNanos() >= MIN_REPORTED_AGE.toNanos())
            .map(entry ->
                "%s at offset %d"
                    .formatted(
                        KafkaCheckpoint.getPartitionName(entry.getKey()),
                        entry.getValue().offset()))
            .sorted()
            .toList();
    return positions.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "A producer's open transaction blocks %s, so later records wait until it ends. Kafka's kafka-transactions.sh describe-producers names that producer"
                .formatted(String.join(", ", positions)));
  }

  private static CompletableFuture<Map<TopicPartition, Long>> startRequest(
      TopicConnection connection) {
    return CompletableFuture.supplyAsync(
        () -> listTransactionOffsets(connection), Thread::startVirtualThread);
  }

  private static Map<TopicPartition, Long> listTransactionOffsets(TopicConnection connection) {
    // In the other order, a record that arrives between the requests would look uncommitted.
    Map<TopicPartition, Long> endOffsets =
        connection.listEndOffsets(connection.describeTopic().ledPartitions());
    var offsets = new HashMap<>(connection.listStableOffsets(endOffsets.keySet()));
    offsets
        .entrySet()
        .removeIf(entry -> entry.getValue() >= endOffsets.getOrDefault(entry.getKey(), 0L));
    return offsets;
  }
}
