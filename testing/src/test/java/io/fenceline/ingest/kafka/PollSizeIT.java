package io.fenceline.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.testing.ingest.KafkaBroker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class PollSizeIT {
  private static final String TOPIC = "books";
  private static final int PARTITION_COUNT = 8;
  private static final int RECORD_COUNT = 80;
  private static final int RECORD_BYTE_COUNT = 100_000;

  /** Each source's share of the heap is smaller than one record. */
  @Test
  void oneOfManySourcesReadsItsBacklogInSmallPolls(@TempDir Path directory) throws Exception {
    try (var broker = new KafkaBroker(directory)) {
      sendRecords(Map.of("bootstrap.servers", broker.getAddress()));
      var source = KafkaSource.of(TOPIC, TOPIC, broker.getAddress(), TOPIC);
      try (var connection = new TopicConnection(source);
          var reader = new TopicReader(source, connection, () -> 100_000)) {
        KafkaCheckpoint checkpoint = KafkaCheckpoint.parseJson(null);
        int recordCount = 0;
        while (recordCount < RECORD_COUNT) {
          checkpoint = reader.assignPartitions(checkpoint).checkpoint();
          TopicReader.Poll poll = reader.pollRecords(checkpoint);
          assertThat(poll.records().size()).isLessThanOrEqualTo(1);
          checkpoint = checkpoint.withPositions(poll.nextOffsets());
          recordCount += poll.records().size();
        }
        assertThat(countFirstFetch(connection)).isOne();
      }
    }
  }

  private static int countFirstFetch(TopicConnection connection) {
    try (var consumer = connection.createConsumer(RECORD_BYTE_COUNT)) {
      consumer.assign(connection.describeTopic().ledPartitions());
      consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
      int recordCount = 0;
      while (recordCount == 0) {
        recordCount = consumer.poll(Duration.ofSeconds(1)).count();
      }
      return recordCount;
    }
  }

  private static void sendRecords(Map<String, Object> config) throws Exception {
    var serializer = new ByteArraySerializer();
    try (Admin admin = Admin.create(config);
        var producer = new KafkaProducer<>(config, serializer, serializer)) {
      admin.createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 1))).all().get();
      for (int index = 0; index < RECORD_COUNT; index++) {
        producer
            .send(
                new ProducerRecord<>(
                    TOPIC, index % PARTITION_COUNT, null, new byte[RECORD_BYTE_COUNT]))
            .get();
      }
    }
  }
}
