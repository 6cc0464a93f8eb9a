package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.results.SinkApi.SinkStatus;
import io.fenceline.client.results.SinkApi.State;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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
        TestCluster cluster =
            SinkFixture.createCluster(1)
                .extraOptions(node ->
                    node.role() == NodeRole.GATEWAY
                        ? new ExtraOptions(List.of("-Xmx256m"), List.of())
                        : ExtraOptions.NONE)
                .start()) {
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

  private static boolean hasEnded(SinkStatus status) {
    return status.state() == State.ENDED;
  }

  private static boolean lacksMemory(SinkStatus status) {
    return status.error() != null && status.error().contains("Remove sinks, add gateways");
  }
}
