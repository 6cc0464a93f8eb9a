package io.fenceline.ingest.kafka;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.Times;
import io.fenceline.ingest.kafka.KafkaCheckpoint.Compaction;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Detects the unread records that Kafka's compaction may have removed. Compaction leaves gaps among
 * the offsets, as transaction markers and aborted records do. So every gap in a compacted topic is
 * a loss, unless {@code min.compaction.lag.ms} protected it under every setting that the source has
 * seen. Not thread-safe.
 */
final class CompactionCheck {
  private static final long MAX_POLICY_AGE_NANOS = 30 * Times.SECOND;
  private static final long MAX_POLICY_AGE_AT_GAP_NANOS = 2 * Times.SECOND;

  /** Stands for a topic that is not compacted. */
  static final long UNLIMITED_LAG = Long.MAX_VALUE;

  private static final String UNCHECKED_NOTE =
      "Some offsets have no records, because of transactions or compaction. The source needs DescribeConfigs on the topic to detect records that compaction has removed";

  /** The offsets [start, end) of a partition, which gave no record. */
  private record Gap(long start, long end) {}

  private final TopicConnection connection;

  /** Empty if the brokers refuse to describe the topic. */
  private OptionalLong currentLagMillis = OptionalLong.empty();

  private long policyNanos = System.nanoTime() - MAX_POLICY_AGE_NANOS;
  private boolean hasUncheckedGaps;

  CompactionCheck(TopicConnection connection) {
    this.connection = connection;
  }

  /**
   * Returns {@code previous} with the topic's setting, which applies only to later offsets if it is
   * safer.
   */
  KafkaCheckpoint updateCheckpoint(KafkaCheckpoint previous, List<TopicPartition> partitions) {
    refreshPolicy(MAX_POLICY_AGE_NANOS);
    if (currentLagMillis.isEmpty()) {
      return hasUncheckedGaps ? previous.withNotes(List.of(UNCHECKED_NOTE)) : previous;
    }
    long lagMillis = currentLagMillis.getAsLong();
    Compaction known = previous.compaction();
    if (known == null || lagMillis <= known.minLagMillis() || hasPassedEnds(previous, known)) {
      return previous.withCompaction(
          lagMillis == UNLIMITED_LAG ? null : new Compaction(lagMillis, Map.of()));
    }
    if (!known.endOffsets().isEmpty()) {
      return previous;
    }
    Map<String, Long> ends = new TreeMap<>();
    connection
        .listEndOffsets(partitions)
        .forEach(
            (partition, offset) -> ends.put(KafkaCheckpoint.getPartitionName(partition), offset));
    return ends.size() < partitions.size()
        ? previous
        : previous.withCompaction(new Compaction(known.minLagMillis(), ends));
  }

  private static boolean hasPassedEnds(KafkaCheckpoint checkpoint, Compaction compaction) {
    return !compaction.endOffsets().isEmpty()
        && compaction.endOffsets().entrySet().stream()
            .allMatch(
                end -> checkpoint.nextOffsets().getOrDefault(end.getKey(), 0L) >= end.getValue());
  }

  private void refreshPolicy(long maxAgeNanos) {
    if (System.nanoTime() - policyNanos >= maxAgeNanos) {
      currentLagMillis = connection.readMinCompactionLag();
      policyNanos = System.nanoTime();
    }
  }

  private long getLagMillis(@Nullable Compaction known, TopicPartition partition, Gap gap) {
    boolean isUnderKnownLag =
        known != null
            && (known.endOffsets().isEmpty()
                || gap.start()
                    < known
                        .endOffsets()
                        .getOrDefault(KafkaCheckpoint.getPartitionName(partition), 0L));
    long lagMillis = currentLagMillis.orElse(UNLIMITED_LAG);
    return isUnderKnownLag ? Math.min(lagMillis, requireNonNull(known).minLagMillis()) : lagMillis;
  }

  /** Throws a {@link DiscontinuityException} if {@code poll} has such a gap. */
  void checkPoll(KafkaCheckpoint checkpoint, TopicReader.Poll poll) {
    Map<TopicPartition, Gap> gaps = findFirstGaps(checkpoint, poll);
    if (gaps.isEmpty()) {
      return;
    }
    refreshPolicy(currentLagMillis.isEmpty() ? MAX_POLICY_AGE_NANOS : MAX_POLICY_AGE_AT_GAP_NANOS);
    hasUncheckedGaps |= currentLagMillis.isEmpty();
    Map<Long, List<TopicPartition>> partitionsByLag =
        gaps.entrySet().stream()
            .collect(
                Collectors.groupingBy(
                    gap -> getLagMillis(checkpoint.compaction(), gap.getKey(), gap.getValue()),
                    Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
    partitionsByLag.forEach((lagMillis, partitions) -> {
      if (lagMillis == UNLIMITED_LAG) {
        partitions.forEach(gaps::remove);
      } else if (lagMillis > 0) {
        // Kafka compacts neither a segment with such a record nor any later one.
        connection
            .listFirstOffsets(partitions, Instant.now().minusMillis(lagMillis))
            .forEach((partition, offset) ->
                gaps.computeIfPresent(
                    partition, (_, gap) -> offset >= 0 && offset <= gap.start() ? null : gap));
      }
    });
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
