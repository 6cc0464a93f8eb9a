package io.fenceline.ingest.kafka;

import static java.util.Objects.requireNonNullElse;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads every partition of a topic from given offsets, without a consumer group. An offset that the
 * broker no longer has is an error, never a silent gap. Not thread-safe.
 */
final class TopicReader implements AutoCloseable {
  private static final Duration METADATA_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  private final KafkaSource source;
  private final Map<String, Long> startOffsets;
  private final KafkaConsumer<byte[], byte[]> consumer;

  /** A partition that {@code startOffsets} lacks is read from its beginning. */
  TopicReader(KafkaSource source, Map<String, Long> startOffsets) {
    this.source = source;
    this.startOffsets = startOffsets;
    var deserializer = new ByteArrayDeserializer();
    try {
      consumer = new KafkaConsumer<>(loadProperties(source), deserializer, deserializer);
    } catch (IOException | KafkaException e) {
      throw createError(requireNonNullElse(e.getCause(), e).toString());
    }
    try {
      assignPartitions();
    } catch (RuntimeException e) {
      consumer.close();
      throw e;
    }
  }

  static String getPartitionName(ConsumerRecord<?, ?> record) {
    return getPartitionName(record.topic(), record.partition());
  }

  private static String getPartitionName(String topic, int partition) {
    return topic + "-" + partition;
  }

  /** Takes up partitions that were added to the topic, and checks that the brokers answer. */
  void assignPartitions() {
    try {
      Set<TopicPartition> oldPartitions = Set.copyOf(consumer.assignment());
      List<TopicPartition> partitions =
          consumer.partitionsFor(source.topic(), METADATA_TIMEOUT).stream()
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList();
      if (partitions.isEmpty()) {
        throw createError("it does not exist");
      }
      consumer.assign(partitions);
      consumer
          .beginningOffsets(partitions, METADATA_TIMEOUT)
          .forEach((partition, firstOffset) -> {
            if (!oldPartitions.contains(partition)) {
              String name = getPartitionName(partition.topic(), partition.partition());
              consumer.seek(partition, startOffsets.getOrDefault(name, firstOffset));
            }
          });
    } catch (KafkaException e) {
      throw createError(e.toString());
    }
  }

  List<ConsumerRecord<byte[], byte[]>> pollRecords() {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    consumer.poll(POLL_TIMEOUT).forEach(records::add);
    return records;
  }

  @Override
  public void close() {
    consumer.close();
  }

  private FencelineException createError(String reason) {
    return new FencelineException(
        ErrorCode.INVALID_ARGUMENT,
        "Cannot read topic '%s' at %s: %s"
            .formatted(source.topic(), source.bootstrapServers(), reason));
  }

  private static Properties loadProperties(KafkaSource source) throws IOException {
    var properties = new Properties();
    properties.setProperty(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "20000");
    properties.setProperty(ConsumerConfig.METADATA_MAX_AGE_CONFIG, "10000");
    properties.setProperty(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, "100");
    if (source.propertiesFile() != null) {
      try (Reader reader = Files.newBufferedReader(Path.of(source.propertiesFile()))) {
        properties.load(reader);
      }
    }
    properties.setProperty(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, source.bootstrapServers());
    properties.setProperty(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false");
    properties.setProperty(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
    properties.setProperty(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    properties.setProperty(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    return properties;
  }
}
