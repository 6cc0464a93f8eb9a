package io.fenceline.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.feed.FeedAppender;
import io.fenceline.ingest.feed.RevisionChecks;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.ProducerInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.ingest.KafkaBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs sessions without a gateway, to order their steps against a source's removal or upgrade. */
@Timeout(300)
class RemovedSourceIT {
  private static KafkaBroker broker;
  private static TestCluster cluster;
  private static IngestContext context;
  private static KafkaRegistry registry;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws IOException {
    broker = new KafkaBroker(directory);
    cluster = TestCluster.builder().coordinators(1).gateways(1).workers(0).start();
    cluster.listNodes(NodeRole.GATEWAY).forEach(NodeProcess::kill);
    context = IngestContext.open(cluster.getContext());
    registry = new KafkaRegistry(context.catalog());
  }

  @AfterAll
  static void stopServers() {
    context.close();
    cluster.close();
    broker.close();
  }

  @Test
  void refusesANameWhosePositionWasSavedAfterItsSuccessorWasAdded() {
    KafkaSource first = createTopicAndSource("late-position", "size");
    registry.removeSource(first.dataset(), first.name());
    KafkaSource second = addSource(first.topic(), "second");
    try (var connection = new TopicConnection(first)) {
      SourcePosition position = registry.readPosition(first);
      position.saveCheckpoint(
          position.getCheckpoint().withTopic(first.topic(), connection.describeTopic().identity()));
    }

    assertThatThrownBy(() -> registry.addSource(first)).hasMessageContaining("--name second");
    consumeRecord(openSession(second), second);
    registry.removeSource(second.dataset(), second.name());
    assertThatThrownBy(() -> registry.addSource(first)).hasMessageContaining("--name second");
    registry.addSource(second);
  }

  @Test
  void fencesTheOpenSessionOfARemovedSource() {
    KafkaSource first = createTopicAndSource("open-session", "size");
    KafkaSession session = openSession(first);
    registry.removeSource(first.dataset(), first.name());
    addSource(first.topic(), "second");

    assertThatThrownBy(() -> consumeRecord(session, first)).isInstanceOf(FencelineException.class);
    assertThat(countRows(first)).isZero();
  }

  @Test
  void refusesANewSessionOfARemovedSource() {
    KafkaSource first = createTopicAndSource("new-session", "size");
    registry.removeSource(first.dataset(), first.name());

    assertThatThrownBy(() -> openSession(first)).hasMessageContaining("was removed");
  }

  @Test
  void acceptsARemovedNameWithRecordIdsBesideItsSuccessor() {
    KafkaSource first = createTopicAndSource("identified", "record_id");
    consumeRecord(openSession(first), first);
    registry.removeSource(first.dataset(), first.name());
    KafkaSource second = addSource(first.topic(), "second");

    registry.addSource(first);

    assertThat(registry.listSources()).contains(first, second);
  }

  /** Version 1 recorded no fields, and release 0.4.0 no nested ones. */
  @ParameterizedTest
  @CsvSource({"1, ''", "2, ', \"seen_fields\": []'"})
  void continuesAnEarlierCheckpointWhenARecordOmitsAStoredField(int version, String seenFields) {
    String topic = "nested-" + version;
    sendRecord(topic, "\"trade\": {\"price\": 2, \"side\": 1}");
    var options = ReadOptions.fromJson("{\"columns\": [\"trade.price\", \"trade.size\"]}");
    var source =
        KafkaSource.of(topic, "first", broker.getAddress(), topic)
            .withOptions(options)
            .withRepeats(Repeats.RECORDS);
    registry.addSource(source);
    ProducerInfo producer = registry.acquireLease(source, "earlier", false);
    var schema = Schema.of(new Schema.Column("trade.size", ColumnType.INT64));
    var row = new RecordBatchBuilder(schema).addRow("A", 1, RecordBatch.NO_RECORD_ID, 0, false);
    new FeedAppender(context)
        .appendBatch(
            new FeedApi.ProducerLease(topic, producer.producerId(), producer.lease().fenceToken()),
            producer.nextSequence(),
            new FeedAppender.DecodedBatch(row.setLong(0, 5).build(), Schema.of()),
            "{\"format_version\": %d%s}".formatted(version, seenFields));

    openSession(source).consumeUntil(() -> countRows(source) > 1, () -> 1);

    assertThat(registry.readPosition(source).getCheckpoint().seenFields()).contains("trade.size");
  }

  private static KafkaSource createTopicAndSource(String topic, String fieldName) {
    sendRecord(topic, "\"%s\": 1, \"price\": 2".formatted(fieldName));
    return addSource(topic, "first");
  }

  private static void sendRecord(String topic, String fields) {
    var serializer = new StringSerializer();
    Map<String, Object> config = Map.of("bootstrap.servers", broker.getAddress());
    String value =
        "{\"symbol\": \"A\", \"event_time\": \"2024-01-02T10:00:00Z\", %s}".formatted(fields);
    try (var producer = new KafkaProducer<>(config, serializer, serializer)) {
      Futures.await(producer.send(new ProducerRecord<>(topic, value)));
    }
  }

  private static KafkaSource addSource(String topic, String name) {
    var source =
        KafkaSource.of(topic, name, broker.getAddress(), topic).withRepeats(Repeats.RECORDS);
    registry.addSource(source);
    return source;
  }

  private static KafkaSession openSession(KafkaSource source) {
    return new KafkaSession(context, new RevisionChecks(context), registry, source);
  }

  private static void consumeRecord(KafkaSession session, KafkaSource source) {
    session.consumeUntil(() -> countRows(source) > 0, () -> 1);
  }

  private static long countRows(KafkaSource source) {
    return context.findDataset(source.dataset()).orElseThrow().statistics().rowCount();
  }
}
