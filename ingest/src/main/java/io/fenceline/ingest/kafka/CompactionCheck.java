package io.fenceline.ingest.kafka;

import io.fenceline.core.Times;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Detects the unread records that Kafka's compaction may have removed. Compaction leaves gaps among
 * the offsets, as transaction markers and aborted records do. So every gap in a compacted topic is
 * a loss, unless {@code min.compaction.lag.ms} still protects it. Not thread-safe.
 */
final class CompactionCheck {
  private static final long POLICY_REFRESH_NANOS = 2 * Times.SECOND;

  /** The offsets [start, end) of a partition, which gave no record. */
  private record Gap(long start, long end) {}

  private final TopicConnection connection;
  private Optional<Duration> minCompactionLag = Optional.empty();
  private long policyNanos = System.nanoTime() - POLICY_REFRESH_NANOS;

  CompactionCheck(TopicConnection connection) {
    this.connection = connection;
  }

  /** Throws a {@link DiscontinuityException} if {@code poll} has such a gap. */
  void checkPoll(KafkaCheckpoint checkpoint, TopicReader.Poll poll) {
    Map<TopicPartition, Gap> gaps = findFirstGaps(checkpoint, poll);
    if (gaps.isEmpty()) {
      return;
    }
    if (System.nanoTime() - policyNanos >= POLICY_REFRESH_NANOS) {
      minCompactionLag = connection.findMinCompactionLag();
      policyNanos = System.nanoTime();
    }
    if (minCompactionLag.isEmpty()) {
      return;
    }
    if (minCompactionLag.get().isPositive()) {
      // Kafka compacts neither a segment with such a record nor any later one.
      connection
          .listFirstOffsets(gaps.keySet(), Instant.now().minus(minCompactionLag.get()))
          .forEach((partition, offset) ->
              gaps.computeIfPresent(
                  partition, (_, gap) -> offset >= 0 && offset <= gap.start() ? null : gap));
    }
    if (!gaps.isEmpty()) {
      throw describeLoss(checkpoint, gaps);
    }
  }

  private DiscontinuityException describeLoss(
      KafkaCheckpoint checkpoint, Map<TopicPartition, Gap> gaps) {
    List<String> ranges = new ArrayList<>();
    gaps.forEach((partition, gap) ->
        ranges.add(
            "%d to %d of partition %s"
                .formatted(
                    gap.start(), gap.end() - 1, KafkaCheckpoint.getPartitionName(partition))));
    return new DiscontinuityException(
        ("Offsets %s have no records, so compaction may have removed them before they were read."
                + " To prevent that, and for a producer with transactions, set the topic's"
                + " min.compaction.lag.ms above the source's longest outage. Resuming accepts all"
                + " such gaps among the offsets that the topic had at the stop")
            .formatted(String.join(", ", ranges.stream().sorted().toList())),
        checkpoint.withAcceptedGaps(
            connection.listEndOffsets(connection.describeTopic().ledPartitions())));
  }

  /** Returns each partition's first gap that {@code checkpoint} does not accept. */
  private static Map<TopicPartition, Gap> findFirstGaps(
      KafkaCheckpoint checkpoint, TopicReader.Poll poll) {
    Map<TopicPartition, Gap> gaps = new HashMap<>();
    Map<TopicPartition, Long> expectedOffsets = new HashMap<>();
    BiConsumer<TopicPartition, Long> addOffset =
        (partition, offset) -> {
          long expected =
              expectedOffsets.computeIfAbsent(
                  partition,
                  _ ->
                      Math.max(
                          checkpoint.findPosition(partition).orElseThrow().offset(),
                          checkpoint
                              .acceptedGapEnds()
                              .getOrDefault(KafkaCheckpoint.getPartitionName(partition), 0L)));
          if (offset > expected) {
            gaps.putIfAbsent(partition, new Gap(expected, offset));
          }
          expectedOffsets.put(partition, Math.max(expected, offset + 1));
        };
    for (ConsumerRecord<byte[], byte[]> record : poll.records()) {
      addOffset.accept(new TopicPartition(record.topic(), record.partition()), record.offset());
    }
    poll.nextOffsets().forEach((partition, next) -> addOffset.accept(partition, next.offset()));
    return gaps;
  }
}
