package io.fenceline.ingest.kafka;

import static io.fenceline.ingest.kafka.KafkaCheckpoint.getPartitionName;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.core.Futures;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.ingest.kafka.KafkaCheckpoint.TopicIdentity;
import io.fenceline.ingest.kafka.SourcePosition.Discontinuity;
import io.fenceline.ingest.kafka.TopicConnection.TopicState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Reads every partition of a topic from a checkpoint, without a consumer group.
 *
 * <p>Invariant: it returns only records that directly follow the checkpoint in the same log. A
 * recreated topic, deleted or compacted offsets and a truncated log are each a {@link
 * DiscontinuityException}. Not thread-safe.
 */
final class TopicReader implements AutoCloseable {
  static final long TARGET_POLL_BYTE_COUNT = 8 << 20;

  private static final int TARGET_POLL_RECORD_COUNT = 20_000;
  private static final int NEWEST_OFFSET_COUNT = 100;
  private static final Duration NEWEST_RECORDS_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  /**
   * The checkpoint with the partitions' start positions, and the partitions that cannot be read.
   */
  record Assignment(KafkaCheckpoint checkpoint, List<String> unavailablePartitionNames) {}

  /** Records in their partitions' order, and the positions after them. */
  record Poll(
      List<ConsumerRecord<byte[], byte[]>> records,
      Map<TopicPartition, OffsetAndMetadata> nextOffsets) {
    Set<TopicPartition> listPartitionsWithRecords() {
      return records.stream()
          .map(record -> new TopicPartition(record.topic(), record.partition()))
          .collect(Collectors.toSet());
    }

    void addRecords(ConsumerRecords<byte[], byte[]> added) {
      added.forEach(records::add);
      // An empty fetch repeats its offset without the leader epoch.
      added
          .nextOffsets()
          .forEach((partition, next) ->
              nextOffsets.merge(
                  partition,
                  next,
                  (previous, _) -> previous.offset() == next.offset() ? previous : next));
    }
  }

  private final String topic;
  private final IntSupplier sourceCount;
  private final TopicConnection connection;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final LastRecordCheck lastRecordCheck;
  private final CompactionCheck compactionCheck;
  private @Nullable KafkaException pendingFailure;

  /** {@code sourceCount} returns how many sources share the heap. */
  TopicReader(KafkaSource source, TopicConnection connection, IntSupplier sourceCount) {
    this.sourceCount = sourceCount;
    topic = source.topic();
    this.connection = connection;
    consumer = connection.createConsumer(getPollByteCount());
    lastRecordCheck = new LastRecordCheck(connection, getPollByteCount());
    compactionCheck = new CompactionCheck(connection);
  }

  private long getPollByteCount() {
    return Math.min(
        TARGET_POLL_BYTE_COUNT,
        MemoryUse.KAFKA_POLLS.getLimit() / Math.max(1, sourceCount.getAsInt()));
  }

  /** Starts to read the partitions that are new to this reader. Fails unless one has a leader. */
  Assignment assignPartitions(KafkaCheckpoint previous) {
    TopicState state = describeSameTopic(previous);
    if (state.ledPartitions().isEmpty()) {
      throw connection.createError("none of its partitions has a leader");
    }
    KafkaCheckpoint checkpoint = addStartPositions(previous, state);
    List<TopicPartition> partitions = listPartitions(checkpoint);
    Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
    for (TopicPartition partition : partitions) {
      checkpoint.findPosition(partition).ifPresent(position -> positions.put(partition, position));
    }
    Set<TopicPartition> oldPartitions = Set.copyOf(consumer.assignment());
    consumer.assign(positions.keySet());
    positions.forEach((partition, position) -> {
      if (!oldPartitions.contains(partition)) {
        consumer.seek(partition, position);
      }
    });
    Set<TopicPartition> ledPartitions = Set.copyOf(state.ledPartitions());
    return new Assignment(
        compactionCheck.updateCheckpoint(checkpoint, partitions),
        partitions.stream()
            .filter(partition ->
                !ledPartitions.contains(partition) || !positions.containsKey(partition))
            .map(KafkaCheckpoint::getPartitionName)
            .toList());
  }

  /**
   * Returns the records after {@code checkpoint}, which must include all earlier polls. It joins
   * small polls of the consumer, which limits only their record count, not their decompressed size.
   */
  Poll pollRecords(KafkaCheckpoint checkpoint) {
    if (pendingFailure != null) {
      throw pendingFailure instanceof OffsetOutOfRangeException failure
          ? describeDiscontinuity(checkpoint, failure)
          : pendingFailure;
    }
    var poll = new Poll(new ArrayList<>(), new HashMap<>());
    if (consumer.assignment().isEmpty()) {
      Futures.sleep(POLL_TIMEOUT);
      return poll;
    }
    try {
      long byteCount = 0;
      ConsumerRecords<byte[], byte[]> records;
      do {
        records = consumer.poll(poll.records().isEmpty() ? POLL_TIMEOUT : Duration.ZERO);
        poll.addRecords(records);
        byteCount += countBytes(records);
      } while (!records.isEmpty()
          && poll.records().size() < TARGET_POLL_RECORD_COUNT
          && byteCount < getPollByteCount());
    } catch (KafkaException e) {
      // The records before the failure are stored first.
      pendingFailure = e;
    }
    // The consumer follows a recreated topic silently, so the id is compared after each fetch.
    if (!poll.nextOffsets().isEmpty()) {
      describeSameTopic(checkpoint);
      lastRecordCheck.checkPartitions(checkpoint, poll.listPartitionsWithRecords());
      compactionCheck.checkPoll(checkpoint, poll);
    }
    return poll;
  }

  /**
   * Passes the last few records of each partition that follow {@code checkpoint} to {@code action},
   * as far as the brokers return them in time. The positions of {@link #pollRecords} stay.
   */
  void readNewestRecords(
      KafkaCheckpoint checkpoint, Consumer<ConsumerRecords<byte[], byte[]>> action) {
    Map<TopicPartition, Long> endOffsets =
        connection.listStableOffsets(connection.describeTopic().ledPartitions());
    Map<TopicPartition, Long> startOffsets = new HashMap<>();
    endOffsets.forEach((partition, end) ->
        checkpoint
            .findPosition(partition)
            .filter(position -> position.offset() < end)
            .ifPresent(position ->
                startOffsets.put(
                    partition, Math.max(position.offset(), end - NEWEST_OFFSET_COUNT))));
    try (var reader = connection.createConsumer(getPollByteCount())) {
      reader.assign(startOffsets.keySet());
      startOffsets.forEach(reader::seek);
      long startNanos = System.nanoTime();
      while (!startOffsets.isEmpty()
          && System.nanoTime() - startNanos < NEWEST_RECORDS_TIMEOUT.toNanos()) {
        try {
          ConsumerRecords<byte[], byte[]> records = reader.poll(POLL_TIMEOUT);
          action.accept(records);
          records
              .nextOffsets()
              .forEach((partition, next) -> {
                if (next.offset() >= endOffsets.getOrDefault(partition, 0L)) {
                  startOffsets.remove(partition);
                }
              });
        } catch (OffsetOutOfRangeException e) {
          // The next call of pollRecords reports the lost offsets.
          startOffsets.keySet().removeAll(e.partitions());
        }
        reader.assign(startOffsets.keySet());
      }
    }
  }

  static long countBytes(Iterable<ConsumerRecord<byte[], byte[]>> records) {
    long byteCount = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      byteCount += Math.max(0, record.serializedKeySize());
      byteCount += Math.max(0, record.serializedValueSize());
    }
    return byteCount;
  }

  @Override
  public void close() {
    try (lastRecordCheck) {
      consumer.close();
    }
  }

  private TopicState describeSameTopic(KafkaCheckpoint checkpoint) {
    TopicState state = connection.describeTopic();
    TopicIdentity known = checkpoint.topics().get(topic);
    if (known != null
        && known.topicId() != null
        && !known.topicId().equals(state.identity().topicId())) {
      throw new DiscontinuityException(
          ("Topic '%s' was recreated: its id changed from %s to %s, and its unread records are"
                  + " lost. Resuming reads the new topic from its oldest records")
              .formatted(topic, known.topicId(), state.identity().topicId()),
          checkpoint
              .withoutPositions(listPartitions(checkpoint))
              .withTopic(topic, state.identity()));
    }
    return state;
  }

  /**
   * A partition that was added after the source first saw the topic starts at offset 0. The others
   * start with the records that retention and compaction have left.
   */
  private KafkaCheckpoint addStartPositions(KafkaCheckpoint previous, TopicState state) {
    int knownCount = previous.topics().getOrDefault(topic, state.identity()).partitionCount();
    // A broker's metadata can lag, but a topic never loses a partition.
    int partitionCount = Math.max(knownCount, state.identity().partitionCount());
    Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
    for (int index = knownCount; index < partitionCount; index++) {
      positions.put(new TopicPartition(topic, index), new OffsetAndMetadata(0));
    }
    List<TopicPartition> startedPartitions =
        state.ledPartitions().stream()
            .filter(partition ->
                partition.partition() < knownCount && previous.findPosition(partition).isEmpty())
            .toList();
    connection
        .listStartOffsets(startedPartitions)
        .forEach((partition, offset) -> positions.put(partition, new OffsetAndMetadata(offset)));
    positions.keySet().removeIf(partition -> previous.findPosition(partition).isPresent());
    return previous
        .withTopic(topic, new TopicIdentity(state.identity().topicId(), partitionCount))
        .withPositions(positions)
        .withAcceptedGaps(connection.listEndOffsets(startedPartitions));
  }

  /** Examines all partitions, because the consumer reports only the first that is out of range. */
  private RuntimeException describeDiscontinuity(
      KafkaCheckpoint checkpoint, OffsetOutOfRangeException failure) {
    TopicState state = describeSameTopic(checkpoint);
    Map<TopicPartition, Long> startOffsets = connection.listStartOffsets(state.ledPartitions());
    Map<TopicPartition, Long> endOffsets = connection.listEndOffsets(failure.partitions());
    Map<TopicPartition, OffsetAndMetadata> divergentPositions =
        failure instanceof LogTruncationException truncation
            ? truncation.divergentOffsets()
            : Map.of();
    Map<TopicPartition, OffsetAndMetadata> resumePositions = new HashMap<>(divergentPositions);
    List<String> reasons = new ArrayList<>();
    List<TopicPartition> restartedPartitions = new ArrayList<>();
    for (TopicPartition partition : listPartitions(checkpoint)) {
      Optional<Long> nextOffset = checkpoint.findPosition(partition).map(OffsetAndMetadata::offset);
      Long startOffset = startOffsets.get(partition);
      Long endOffset = endOffsets.get(partition);
      OffsetAndMetadata divergent = divergentPositions.get(partition);
      String name = getPartitionName(partition);
      if (divergent != null) {
        reasons.add(
            ("Partition %s was truncated to offset %d after it had been read up to offset %d."
                    + " Resuming reads the records that replaced those")
                .formatted(name, divergent.offset(), nextOffset.orElseThrow()));
      } else if (startOffset != null && startOffset > nextOffset.orElse(startOffset)) {
        reasons.add(describeDeletion(partition, nextOffset.orElseThrow(), startOffset));
        restartedPartitions.add(partition);
        // Resuming skips only the reported offsets.
        resumePositions.put(partition, new OffsetAndMetadata(startOffset));
      } else if (endOffset != null && endOffset < nextOffset.orElse(endOffset)) {
        restartedPartitions.add(partition);
        if (state.identity().topicId() == null) {
          reasons.add(
              ("Partition %s no longer reaches offset %d, so it was recreated or truncated. Resuming"
                      + " reads it from its oldest record")
                  .formatted(name, nextOffset.orElseThrow()));
        } else {
          reasons.add(
              ("Partition %s no longer reaches offset %d, so it was truncated. Resuming continues at"
                      + " offset %d, and skips the earlier records because they may be stored already")
                  .formatted(name, nextOffset.orElseThrow(), endOffset));
          resumePositions.put(partition, new OffsetAndMetadata(endOffset));
        }
      }
    }
    // Without a reason, the brokers have the position again or do not answer. The source retries.
    return reasons.isEmpty()
        ? connection.createError(failure.toString())
        : new DiscontinuityException(
            String.join(". ", reasons),
            checkpoint.withoutPositions(restartedPartitions).withPositions(resumePositions));
  }

  /** Extends a discontinuity by the offsets that were deleted from its partitions since. */
  static Discontinuity addLaterDeletions(
      TopicConnection connection, KafkaCheckpoint checkpoint, Discontinuity discontinuity) {
    KafkaCheckpoint resumed = discontinuity.resumeCheckpoint();
    TopicState state = connection.describeTopic();
    if (!KafkaRegistry.hasTopic(resumed, discontinuity.topic(), state.identity())) {
      return discontinuity;
    }
    List<String> reasons = new ArrayList<>(List.of(discontinuity.description()));
    Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
    connection
        .listStartOffsets(state.ledPartitions())
        .forEach((partition, startOffset) -> {
          Optional<OffsetAndMetadata> position = resumed.findPosition(partition);
          if (position.isPresent()
              && position.get().offset() < startOffset
              && !position.equals(checkpoint.findPosition(partition))) {
            reasons.add(describeDeletion(partition, position.get().offset(), startOffset));
            positions.put(partition, new OffsetAndMetadata(startOffset));
          }
        });
    return new Discontinuity(
        discontinuity.bootstrapServers(),
        discontinuity.topic(),
        String.join(". ", reasons),
        resumed.withPositions(positions));
  }

  private static String describeDeletion(
      TopicPartition partition, long fromOffset, long endOffset) {
    return "Offsets %d to %d of partition %s were deleted before they were read"
        .formatted(fromOffset, endOffset - 1, getPartitionName(partition));
  }

  private List<TopicPartition> listPartitions(KafkaCheckpoint checkpoint) {
    TopicIdentity identity = checkpoint.topics().get(topic);
    return IntStream.range(0, identity == null ? 0 : identity.partitionCount())
        .mapToObj(index -> new TopicPartition(topic, index))
        .toList();
  }
}
