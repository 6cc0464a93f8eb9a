package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.results.SinkApi.SinkStatus;
import io.fenceline.client.results.SinkApi.State;
import io.fenceline.core.Futures;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** More sinks than a small gateway has memory for. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaSinkHeapIT {
  private static final int SINK_COUNT = 55;

  @Test
  void runsTheSinksThatFitAndStartsTheOthersAfterRemovals(@TempDir Path brokerDirectory)
      throws IOException {
    try (var broker = new KafkaBroker(brokerDirectory);
        var topics = new SinkTopics(broker.getAddress());
        TestCluster cluster = startCluster()) {
      var sinks = new SinkFixture(cluster, topics);
      var client = cluster.getClient();
      topics.createTopic("wide", 64);
      sinks.importDays("wide", 300, 1);
      String runId = sinks.runFlow("wide", 1, 0, 1).runId();

      for (int index = 0; index < SINK_COUNT; index++) {
        client.addSink(sinks.createSink(runId, "wide").withName("sink" + index));
      }
      Recordings.waitUntil(() ->
          client.listSinks().stream().allMatch(status -> hasEnded(status) || lacksMemory(status)));

      List<SinkStatus> endedSinks =
          client.listSinks().stream().filter(KafkaSinkHeapIT::hasEnded).toList();
      assertThat(endedSinks).hasSizeBetween(45, SINK_COUNT - 1);
      endedSinks.stream()
          .limit(SINK_COUNT - endedSinks.size())
          .forEach(status -> client.removeSink(status.sink().name()));
      Recordings.waitUntil(() -> client.listSinks().stream().allMatch(KafkaSinkHeapIT::hasEnded));
      Map<String, Long> countsByKey =
          topics.readRecords("wide").stream()
              .collect(Collectors.groupingBy(ConsumerRecord::key, Collectors.counting()));
      assertThat(countsByKey.values()).containsOnly((long) SINK_COUNT);
    }
  }

  @Test
  void writesToAHealthyTopicWhileOtherSinksStall(@TempDir Path brokerDirectory) throws IOException {
    try (var broker = new KafkaBroker(brokerDirectory);
        var topics = new SinkTopics(broker.getAddress());
        TestCluster cluster = startCluster()) {
      var sinks = new SinkFixture(cluster, topics);
      List<String> stalledTopics = List.of("stalled1", "stalled2", "stalled3");
      // The first three partitions stay online, and show that a transaction is open.
      Map<Integer, List<Integer>> replicas =
          IntStream.range(0, 64)
              .boxed()
              .collect(Collectors.toMap(index -> index, index -> List.of(index < 3 ? 1 : 2)));
      topics.createTopic("healthy", 64);
      try (var _ = broker.startBroker(2)) {
        List<NewTopic> newTopics =
            stalledTopics.stream().map(name -> new NewTopic(name, replicas)).toList();
        Futures.await(topics.admin().createTopics(newTopics).all());
      }
      sinks.importDays("wide", 300, 1);
      String runId = sinks.runFlow("wide", 1, 0, 1).runId();
      Path properties =
          cluster.writeFile(
              "stalled.properties",
              "max.block.ms=300000\ndelivery.timeout.ms=300000\ntransaction.timeout.ms=300000");
      for (String topic : stalledTopics) {
        cluster
            .getClient()
            .addSink(sinks.createSink(runId, topic).withPropertiesFile(properties.toString()));
        Recordings.waitUntil(() -> topics.hasOpenTransaction(topic));
      }

      cluster.getClient().addSink(sinks.createSink(runId, "healthy"));

      Recordings.waitUntil(() -> {
        SinkStatus status = sinks.getStatus("healthy");
        assertThat(status.error()).isNull();
        return hasEnded(status);
      });
      assertThat(topics.readRecords("healthy")).isNotEmpty();
    }
  }

  private static TestCluster startCluster() {
    return SinkFixture.createCluster(1)
        .extraOptions(node ->
            node.role() == NodeRole.GATEWAY
                ? new ExtraOptions(List.of("-Xmx256m"), List.of())
                : ExtraOptions.NONE)
        .start();
  }

  private static boolean hasEnded(SinkStatus status) {
    return status.state() == State.ENDED;
  }

  private static boolean lacksMemory(SinkStatus status) {
    return status.error() != null && status.error().contains("Remove sinks, add gateways");
  }
}
