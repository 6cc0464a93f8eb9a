package io.fenceline.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.KafkaApi.KafkaSource;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.feed.RevisionChecks;
import io.fenceline.node.launcher.NodeProcess;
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

/** Runs sessions without a gateway, to order their steps against a source's removal. */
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

  private static KafkaSource createTopicAndSource(String topic, String fieldName) {
    var serializer = new StringSerializer();
    Map<String, Object> config = Map.of("bootstrap.servers", broker.getAddress());
    String value =
        "{\"symbol\": \"A\", \"event_time\": \"2024-01-02T10:00:00Z\", \"%s\": 1, \"price\": 2}"
            .formatted(fieldName);
    try (var producer = new KafkaProducer<>(config, serializer, serializer)) {
      Futures.await(producer.send(new ProducerRecord<>(topic, value)));
    }
    return addSource(topic, "first");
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
