package io.fenceline.ingest.kafka;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A source's position, stored as JSON in the catalog entry of each of its batches. Partitions are
 * named {@code TOPIC-PARTITION}. See docs/formats/ingest.md.
 *
 * @param leaderEpochs the leader epoch of the record before each partition's next offset
 * @param seenFields the selected fields that at least one stored record had
 * @param lastRecords the last record read from each partition, only if the topic has no id
 * @param notes the first notes on stored records, such as that a field has another column's name
 * @param fieldAliases the path of the Avro field that declares each alias
 * @param omittedFields by selected field, the Avro fields left out of records that lacked it
 * @param acceptedGapEnds the offset of each partition below which compaction does not stop the
 *     source
 * @param compaction null unless the topic is compacted, or was while it had unread offsets
 */
record KafkaCheckpoint(
    int formatVersion,
    Map<String, TopicIdentity> topics,
    Map<String, Long> nextOffsets,
    Map<String, Integer> leaderEpochs,
    long skippedRecordCount,
    Set<String> seenFields,
    Map<String, RecordFingerprint> lastRecords,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> notes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, String> fieldAliases,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Set<String>> omittedFields,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> acceptedGapEnds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Compaction compaction) {
  private static final int FORMAT_VERSION = 2;
  private static final int MAX_NOTE_COUNT = 20;

  /**
   * A topic as the source has seen it.
   *
   * @param topicId null if the brokers report none
   * @param partitionCount a partition below it that has no next offset starts at its oldest record
   */
  record TopicIdentity(@Nullable String topicId, int partitionCount) {}

  /**
   * The shortest {@code min.compaction.lag.ms} that the source has seen for its unread offsets.
   *
   * @param endOffsets by partition, the offsets at which the source noticed a safer setting; empty
   *     until then
   */
  record Compaction(long minLagMillis, Map<String, Long> endOffsets) {}

  /** Identifies the record at {@code offset} by its timestamp and value. */
  record RecordFingerprint(long offset, ContentHash hash) {
    static RecordFingerprint of(ConsumerRecord<byte[], byte[]> record) {
      var valueHash = ContentHash.of(requireNonNullElse(record.value(), new byte[0]));
      return new RecordFingerprint(
          record.offset(), ContentHash.of(record.timestamp() + " " + valueHash));
    }
  }

  KafkaCheckpoint {
    notes = List.copyOf(requireNonNullElse(notes, List.of()));
    topics = sortEntries(topics);
    nextOffsets = sortEntries(nextOffsets);
    leaderEpochs = sortEntries(leaderEpochs);
    // A position that was reset or moved back no longer follows its last record.
    var precedingRecords = new TreeMap<>(sortEntries(lastRecords));
    Map<String, Long> offsets = nextOffsets;
    precedingRecords
        .entrySet()
        .removeIf(entry -> entry.getValue().offset() >= offsets.getOrDefault(entry.getKey(), 0L));
    lastRecords = sortEntries(precedingRecords);
    fieldAliases = sortEntries(fieldAliases);
    var pendingEnds = new TreeMap<>(sortEntries(acceptedGapEnds));
    pendingEnds
        .entrySet()
        .removeIf(end -> end.getValue() <= offsets.getOrDefault(end.getKey(), 0L));
    acceptedGapEnds = sortEntries(pendingEnds);
    seenFields = sortNames(seenFields);
    var omittedPaths = new TreeMap<>(sortEntries(omittedFields));
    omittedPaths.replaceAll((_, paths) -> sortNames(paths));
    omittedFields = sortEntries(omittedPaths);
  }

  static KafkaCheckpoint parseJson(@Nullable String json) {
    return json == null
        ? new KafkaCheckpoint(
            FORMAT_VERSION,
            Map.of(),
            Map.of(),
            Map.of(),
            0,
            Set.of(),
            Map.of(),
            List.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            null)
        : Codec.fromJson(json, KafkaCheckpoint.class).checkFormatVersion();
  }

  /**
   * Returns the names whose absence from the {@code seenFields} of {@code json} proves nothing.
   * Version 1 tracked no field, and release 0.4.0, which wrote no {@code last_records}, no nested
   * one.
   */
  static List<String> listUntrackedNames(String json, List<String> names) {
    JsonNode fields = Codec.getJsonMapper().readTree(json);
    return names.stream()
        .filter(name ->
            !fields.has("seen_fields") || (!fields.has("last_records") && name.contains(".")))
        .toList();
  }

  KafkaCheckpoint checkFormatVersion() {
    if (formatVersion < 1 || formatVersion > FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "A Kafka checkpoint has format_version=%d, expected 1 to %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
    return this;
  }

  static String getPartitionName(TopicPartition partition) {
    return partition.topic() + "-" + partition.partition();
  }

  Optional<OffsetAndMetadata> findPosition(TopicPartition partition) {
    String name = getPartitionName(partition);
    return Optional.ofNullable(nextOffsets.get(name))
        .map(offset ->
            new OffsetAndMetadata(offset, Optional.ofNullable(leaderEpochs.get(name)), ""));
  }

  KafkaCheckpoint withTopic(String topic, TopicIdentity identity) {
    var identities = new TreeMap<>(topics);
    identities.put(topic, identity);
    return copyWith(copy -> copy.topics = identities);
  }

  KafkaCheckpoint withPositions(Map<TopicPartition, OffsetAndMetadata> positions) {
    var offsets = new TreeMap<>(nextOffsets);
    var epochs = new TreeMap<>(leaderEpochs);
    positions.forEach((partition, position) -> {
      String name = getPartitionName(partition);
      // An empty fetch reports its unchanged offset without a leader epoch.
      boolean isUnchanged = Objects.equals(offsets.put(name, position.offset()), position.offset());
      epochs.compute(name, (_, epoch) -> position.leaderEpoch().orElse(isUnchanged ? epoch : null));
    });
    return copyWith(copy -> {
      copy.nextOffsets = offsets;
      copy.leaderEpochs = epochs;
    });
  }

  /** Notes each partition's last of {@code records}, which the positions must have passed. */
  KafkaCheckpoint withLastRecords(List<ConsumerRecord<byte[], byte[]>> records) {
    Map<TopicPartition, ConsumerRecord<byte[], byte[]>> recordsByPartition = new HashMap<>();
    records.forEach(record ->
        recordsByPartition.put(new TopicPartition(record.topic(), record.partition()), record));
    var fingerprints = new TreeMap<>(lastRecords);
    recordsByPartition.forEach((partition, record) -> {
      TopicIdentity identity = topics.get(partition.topic());
      if (identity == null || identity.topicId() == null) {
        fingerprints.put(getPartitionName(partition), RecordFingerprint.of(record));
      } else {
        fingerprints.remove(getPartitionName(partition));
      }
    });
    return copyWith(copy -> copy.lastRecords = fingerprints);
  }

  /** Makes {@code partitions} start at their oldest remaining records. */
  KafkaCheckpoint withoutPositions(Collection<TopicPartition> partitions) {
    var offsets = new TreeMap<>(nextOffsets);
    var epochs = new TreeMap<>(leaderEpochs);
    for (TopicPartition partition : partitions) {
      offsets.remove(getPartitionName(partition));
      epochs.remove(getPartitionName(partition));
    }
    return copyWith(copy -> {
      copy.nextOffsets = offsets;
      copy.leaderEpochs = epochs;
    });
  }

  /**
   * Adds the positions of {@code stopped} that this resume checkpoint lacks, if {@code topic} has
   * kept its id. Releases before 0.6.0 dropped them, which read the stored records again.
   */
  KafkaCheckpoint withMissingPositions(String topic, KafkaCheckpoint stopped) {
    TopicIdentity identity = stopped.topics.get(topic);
    if (identity == null
        || identity.topicId() == null
        || !KafkaRegistry.hasTopic(this, topic, identity)) {
      return this;
    }
    Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();
    for (int index = 0; index < identity.partitionCount(); index++) {
      var partition = new TopicPartition(topic, index);
      if (findPosition(partition).isEmpty()) {
        stopped.findPosition(partition).ifPresent(position -> positions.put(partition, position));
      }
    }
    return withPositions(positions);
  }

  /** Accepts the gaps that compaction leaves below {@code endOffsets}. */
  KafkaCheckpoint withAcceptedGaps(Map<TopicPartition, Long> endOffsets) {
    var ends = new TreeMap<>(acceptedGapEnds);
    endOffsets.forEach((partition, offset) -> ends.put(getPartitionName(partition), offset));
    return copyWith(copy -> copy.acceptedGapEnds = ends);
  }

  KafkaCheckpoint withCompaction(@Nullable Compaction newCompaction) {
    return copyWith(copy -> copy.compaction = newCompaction);
  }

  KafkaCheckpoint withSkippedRecord() {
    return copyWith(copy -> copy.skippedRecordCount = skippedRecordCount + 1);
  }

  KafkaCheckpoint withSeenFields(Collection<String> names) {
    var fields = new TreeSet<>(seenFields);
    fields.addAll(names);
    return copyWith(copy -> copy.seenFields = fields);
  }

  KafkaCheckpoint withAliases(Map<String, String> aliases) {
    return copyWith(copy -> copy.fieldAliases = aliases);
  }

  KafkaCheckpoint withOmittedFields(Map<String, Set<String>> paths) {
    return copyWith(copy -> copy.omittedFields = paths);
  }

  KafkaCheckpoint withNotes(List<String> addedNotes) {
    List<String> allNotes =
        Stream.concat(notes.stream(), addedNotes.stream())
            .distinct()
            .limit(MAX_NOTE_COUNT)
            .toList();
    return copyWith(copy -> copy.notes = allNotes);
  }

  private KafkaCheckpoint copyWith(Consumer<Components> change) {
    var copy = new Components();
    change.accept(copy);
    return new KafkaCheckpoint(
        FORMAT_VERSION,
        copy.topics,
        copy.nextOffsets,
        copy.leaderEpochs,
        copy.skippedRecordCount,
        copy.seenFields,
        copy.lastRecords,
        copy.notes,
        copy.fieldAliases,
        copy.omittedFields,
        copy.acceptedGapEnds,
        copy.compaction);
  }

  /** Starts with the components of this checkpoint. */
  private final class Components {
    Map<String, TopicIdentity> topics = topics();
    Map<String, Long> nextOffsets = nextOffsets();
    Map<String, Integer> leaderEpochs = leaderEpochs();
    long skippedRecordCount = skippedRecordCount();
    Set<String> seenFields = seenFields();
    Map<String, RecordFingerprint> lastRecords = lastRecords();
    List<String> notes = notes();
    Map<String, String> fieldAliases = fieldAliases();
    Map<String, Set<String>> omittedFields = omittedFields();
    Map<String, Long> acceptedGapEnds = acceptedGapEnds();
    @Nullable Compaction compaction = compaction();
  }

  private static Set<String> sortNames(@Nullable Set<String> names) {
    return Collections.unmodifiableSet(new TreeSet<>(requireNonNullElse(names, Set.of())));
  }

  /** Version 1 has no topics, leader epochs or seen fields. */
  private static <V> Map<String, V> sortEntries(@Nullable Map<String, V> entries) {
    return Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(entries, Map.of())));
  }
}
