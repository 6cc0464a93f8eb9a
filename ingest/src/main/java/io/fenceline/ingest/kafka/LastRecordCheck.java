package io.fenceline.ingest.kafka;

import static io.fenceline.ingest.kafka.KafkaCheckpoint.getPartitionName;

import io.fenceline.ingest.kafka.KafkaCheckpoint.RecordFingerprint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Detects a recreated topic on brokers without topic ids, by reading each partition's last record
 * again. A record that retention or compaction has deleted proves nothing. Not thread-safe.
 */
final class LastRecordCheck implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final TopicConnection connection;
  private final long fetchByteCount;
  private @Nullable KafkaConsumer<byte[], byte[]> consumer;

  LastRecordCheck(TopicConnection connection, long fetchByteCount) {
    this.fetchByteCount = fetchByteCount;
    this.connection = connection;
  }

  /** Throws if one of {@code partitions} has another record at its last record's offset. */
  void checkPartitions(KafkaCheckpoint checkpoint, Collection<TopicPartition> partitions) {
    Map<TopicPartition, RecordFingerprint> expectedRecords = new HashMap<>();
    for (TopicPartition partition : partitions) {
      RecordFingerprint expected = checkpoint.lastRecords().get(getPartitionName(partition));
      if (expected != null) {
        expectedRecords.put(partition, expected);
      }
    }
    List<TopicPartition> replacedPartitions =
        expectedRecords.isEmpty() ? List.of() : listReplacedPartitions(expectedRecords);
    if (!replacedPartitions.isEmpty()) {
      throw new DiscontinuityException(
          "The last record read from %s was replaced, so the topic was recreated or truncated. Resuming reads each of these partitions from its oldest record"
              .formatted(
                  replacedPartitions.stream()
                      .map(KafkaCheckpoint::getPartitionName)
                      .sorted()
                      .collect(Collectors.joining(", "))),
          checkpoint.withoutPositions(replacedPartitions));
    }
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.close();
    }
  }

  /** Empties {@code pendingRecords}. */
  private List<TopicPartition> listReplacedPartitions(
      Map<TopicPartition, RecordFingerprint> pendingRecords) {
    if (consumer == null) {
      consumer = connection.createConsumer(fetchByteCount);
    }
    KafkaConsumer<byte[], byte[]> reader = consumer;
    reader.assign(pendingRecords.keySet());
    pendingRecords.forEach((partition, expected) -> reader.seek(partition, expected.offset()));
    List<TopicPartition> replacedPartitions = new ArrayList<>();
    long startNanos = System.nanoTime();
    while (!pendingRecords.isEmpty()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw connection.createError(
            "the last records of %s cannot be read again".formatted(pendingRecords.keySet()));
      }
      try {
        for (ConsumerRecord<byte[], byte[]> record : reader.poll(POLL_TIMEOUT)) {
          var partition = new TopicPartition(record.topic(), record.partition());
          RecordFingerprint expected = pendingRecords.remove(partition);
          if (expected != null
              && expected.offset() == record.offset()
              && !expected.equals(RecordFingerprint.of(record))) {
            replacedPartitions.add(partition);
          }
        }
      } catch (OffsetOutOfRangeException e) {
        pendingRecords.keySet().removeAll(e.partitions());
      }
      reader.assign(pendingRecords.keySet());
    }
    return replacedPartitions;
  }
}
