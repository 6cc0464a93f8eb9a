package io.fenceline.testing.ingest;

import io.fenceline.core.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Creates and reads the topics that sinks write to. */
record SinkTopics(String address, Admin admin) implements AutoCloseable {
  private static final int PARTITION_COUNT = 3;

  SinkTopics(String address) {
    this(address, Admin.create(Map.of("bootstrap.servers", address)));
  }

  void createTopic(String topic) {
    createTopic(topic, PARTITION_COUNT);
  }

  /** The other methods read only the first three partitions. */
  void createTopic(String topic, int partitionCount) {
    Futures.await(
        admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1))).all());
  }

  /** Returns the committed records, each partition's in order. */
  List<ConsumerRecord<String, String>> readRecords(String topic) {
    return readRecords(topic, IsolationLevel.READ_COMMITTED);
  }

  List<ConsumerRecord<String, String>> readRecords(String topic, IsolationLevel isolation) {
    var deserializer = new StringDeserializer();
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            address,
            "isolation.level",
            isolation.toString(),
            "auto.offset.reset",
            "earliest",
            "fetch.max.wait.ms",
            20);
    var records = new ArrayList<ConsumerRecord<String, String>>();
    try (var consumer = new KafkaConsumer<>(properties, deserializer, deserializer)) {
      consumer.assign(listPartitions(topic));
      consumer
          .endOffsets(consumer.assignment())
          .forEach((partition, endOffset) -> {
            while (consumer.position(partition) < endOffset) {
              consumer.poll(Duration.ofMillis(20)).forEach(records::add);
            }
          });
    }
    return records;
  }

  /** Returns the committed cursor of the sink that is named after {@code topic}. */
  String readCursor(String topic) {
    String group = "fenceline-sink:%s:%1$s".formatted(topic);
    return Futures.await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
        .get(new TopicPartition(topic, 0))
        .metadata();
  }

  boolean hasOpenTransaction(String topic) {
    long endOffsetSum = sumEndOffsets(topic, IsolationLevel.READ_UNCOMMITTED);
    return sumEndOffsets(topic, IsolationLevel.READ_COMMITTED) < endOffsetSum;
  }

  private long sumEndOffsets(String topic, IsolationLevel isolation) {
    Map<TopicPartition, OffsetSpec> specs =
        listPartitions(topic).stream()
            .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
    return Futures.await(admin.listOffsets(specs, new ListOffsetsOptions(isolation)).all())
        .values()
        .stream()
        .mapToLong(info -> info.offset())
        .sum();
  }

  private static List<TopicPartition> listPartitions(String topic) {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(index -> new TopicPartition(topic, index))
        .toList();
  }

  @Override
  public void close() {
    admin.close();
  }
}
