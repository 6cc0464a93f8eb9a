package io.fenceline.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.core.Codec;
import io.fenceline.core.Futures;
import io.fenceline.testing.ingest.KafkaBroker;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Hides the topic id of a current broker, as brokers before Kafka 2.8 have none. */
@Timeout(300)
class TopicWithoutIdIT {
  private static final String TOPIC = "trades";

  private KafkaSource source;
  private KafkaCheckpoint checkpoint = KafkaCheckpoint.parseJson(null);

  @Test
  void continuesInSameLogAndStopsAtRecreatedTopic(@TempDir Path directory) throws Exception {
    try (var broker = new KafkaBroker(directory);
        Admin admin = Admin.create(Map.of("bootstrap.servers", broker.getAddress()))) {
      source = KafkaSource.of(TOPIC, TOPIC, broker.getAddress(), TOPIC);
      var topics = List.of(new NewTopic(TOPIC, 1, (short) 1));
      admin.createTopics(topics).all().get();
      sendRecords(1);
      assertThat(readNextOffset()).isZero();
      sendRecords(1);
      assertThat(readNextOffset()).isEqualTo(1);
      admin
          .deleteRecords(Map.of(new TopicPartition(TOPIC, 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();
      sendRecords(1);
      assertThat(readNextOffset()).as("after retention deleted the last record").isEqualTo(2);

      admin.deleteTopics(List.of(TOPIC)).all().get();
      admin.createTopics(topics).all().get();
      sendRecords(5);

      var failure = catchThrowableOfType(DiscontinuityException.class, this::readNextOffset);
      assertThat(failure).hasMessageContaining("trades-0 was replaced");
      checkpoint = failure.getResumeCheckpoint();
      assertThat(readNextOffset()).isZero();
    }
  }

  /** Reads one poll in a new session, and returns the offset of its first record. */
  private long readNextOffset() {
    try (var connection = createConnection();
        var reader = new TopicReader(source, connection, () -> 1)) {
      while (true) {
        checkpoint = reader.assignPartitions(checkpoint).checkpoint();
        TopicReader.Poll poll = reader.pollRecords(checkpoint);
        if (!poll.records().isEmpty()) {
          var next = checkpoint.withPositions(poll.nextOffsets()).withLastRecords(poll.records());
          checkpoint = KafkaCheckpoint.parseJson(Codec.toJson(next));
          return poll.records().getFirst().offset();
        }
      }
    }
  }

  private TopicConnection createConnection() {
    return new TopicConnection(source) {
      @Override
      TopicState describeTopic() {
        return new TopicState(
            new KafkaCheckpoint.TopicIdentity(null, 1), super.describeTopic().ledPartitions());
      }
    };
  }

  private void sendRecords(int recordCount) {
    var serializer = new StringSerializer();
    Map<String, Object> config = Map.of("bootstrap.servers", source.bootstrapServers());
    try (var producer = new KafkaProducer<>(config, serializer, serializer)) {
      for (int index = 0; index < recordCount; index++) {
        Futures.await(producer.send(new ProducerRecord<>(TOPIC, "record " + index)));
      }
    }
  }
}
