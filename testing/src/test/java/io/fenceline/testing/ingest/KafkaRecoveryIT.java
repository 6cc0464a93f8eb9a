package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Futures;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaRecoveryIT {
  @Test
  void rereadsBatchesLostByForcedRecoveryWhileTopicIsIdle(@TempDir Path brokerDirectory)
      throws IOException {
    try (var broker = new KafkaBroker(brokerDirectory);
        TestCluster cluster = TestCluster.builder().stores(1).gateways(1).workers(0).start()) {
      Path directory = cluster.getDirectory().path();
      NodeProcess gateway = cluster.listNodes(NodeRole.GATEWAY).getFirst();
      NodeProcess survivor = cluster.getNode("coordinator-3");
      sendRecord(broker, 1);
      cluster
          .runCli(
              "kafka",
              "add",
              "trades",
              "--topic=trades",
              "--bootstrap-servers",
              broker.getAddress())
          .requireOutput();
      waitForRowCount(cluster, 1);
      cluster.restartNode(survivor);
      survivor.kill();
      sendRecord(broker, 2);
      waitForRowCount(cluster, 2);

      // The pause keeps the session from failing during the outage.
      gateway.pause();
      cluster.getNode("coordinator-1").kill();
      cluster.getNode("coordinator-2").kill();
      cluster.getLauncher().startNodes(List.of(survivor));
      Recordings.waitUntil(() ->
          cluster
              .runCli("cluster", "recover", "--dir", directory)
              .stderr()
              .contains("catalog: entries up to"));
      cluster
          .runCli("cluster", "recover", "--dir", directory, "--accept-data-loss")
          .requireOutput();
      gateway.resume();

      waitForRowCount(cluster, 2);
      assertThat(Recordings.exportColumn(cluster, "trades", "record_id")).containsExactly("1", "2");
    }
  }

  private static void sendRecord(KafkaBroker broker, int id) {
    var serializer = new StringSerializer();
    String value =
        "{\"symbol\": \"A\", \"event_time\": \"2024-01-02T10:00:00Z\", \"record_id\": %d}"
            .formatted(id);
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", broker.getAddress()), serializer, serializer)) {
      Futures.await(producer.send(new ProducerRecord<>("trades", 0, null, value)));
    }
  }

  private static void waitForRowCount(TestCluster cluster, long expected) {
    Recordings.waitUntil(() -> cluster.getClient().getDataset("trades").rowCount() == expected);
  }
}
