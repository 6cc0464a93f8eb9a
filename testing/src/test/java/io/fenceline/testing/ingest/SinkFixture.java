package io.fenceline.testing.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.SinkApi.KafkaSink;
import io.fenceline.client.results.SinkApi.SinkStatus;
import io.fenceline.client.results.SinkApi.State;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The steps that the tests of Kafka sinks share. A dataset, its flow and a sink share a name. */
record SinkFixture(TestCluster cluster, SinkTopics topics) {
  static TestCluster.Builder createCluster(int gatewayCount) {
    return TestCluster.builder().coordinators(1).stores(1).workers(1).gateways(gatewayCount);
  }

  static Instant getDay(int day) {
    return Instant.parse("2024-01-01T00:00:00Z").plus(Duration.ofDays(day));
  }

  static String getHeader(ConsumerRecord<String, String> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }

  FencelineClient getClient() {
    return cluster.getClient();
  }

  /** Creates the dataset and the topic. */
  void createInput(String name, int keyCount, int dayCount) {
    topics.createTopic(name);
    importDays(name, keyCount, dayCount);
  }

  /** Imports and seals the days from 1, with the day as each key's price. */
  void importDays(String name, int keyCount, int dayCount) {
    var text = new StringBuilder("symbol,event_time,known_time,price\n");
    for (int day = 1; day <= dayCount; day++) {
      for (int key = 0; key < keyCount; key++) {
        text.append("K" + key + "," + getDay(day) + "," + getDay(day) + "," + day + "\n");
      }
    }
    cluster.runCli("import", name, cluster.writeFile("rows.csv", text.toString())).requireOutput();
    getClient().sealSnapshot(List.of(name), null);
  }

  /** Publishes the days in (fromDay, toDay]. Each {@code factor} is another version. */
  Run runFlow(String name, int factor, int fromDay, int toDay) {
    String text =
        "flow %s\ninput %1$s\nbar 1d\noutput x = %d * last(%1$s.price)\noutput y = lag(x, 1)"
            .formatted(name, factor);
    return getClient()
        .runFlow(RunRequest.builder(text).setFrom(getDay(fromDay)).setTo(getDay(toDay)).build());
  }

  KafkaSink createSink(String source, String topic) {
    return KafkaSink.of(source, topics.address(), topic);
  }

  SinkStatus getStatus(String name) {
    return getClient().listSinks().stream()
        .filter(status -> status.sink().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  void awaitWindow(String name, Instant windowEnd) {
    Recordings.waitUntil(() -> {
      Instant last = getStatus(name).lastWindowEnd();
      return last != null && !last.isBefore(windowEnd);
    });
  }

  SinkStatus awaitState(String name, State state) {
    Recordings.waitUntil(() -> getStatus(name).state() == state);
    return getStatus(name);
  }

  /** Returns the output x of the topic's committed rows, which must have one key. */
  List<Double> readValues(String topic) {
    return topics.readRecords(topic).stream()
        .map(record -> Codec.getJsonMapper().readTree(record.value()).get("x").asDouble())
        .toList();
  }

  /** Asserts that each key has the rows of {@code source} once and in order. */
  void assertRows(String topic, String source) {
    Map<String, List<String>> expected =
        cluster
            .runCli("results", "get", source, "--format=jsonl")
            .requireOutput()
            .lines()
            .collect(
                Collectors.groupingBy(
                    line -> Codec.getJsonMapper().readTree(line).get("key").asString(),
                    Collectors.mapping(Function.identity(), Collectors.toList())));
    Map<String, List<String>> actual =
        topics.readRecords(topic).stream()
            .collect(
                Collectors.groupingBy(
                    ConsumerRecord::key,
                    Collectors.mapping(ConsumerRecord::value, Collectors.toList())));
    assertThat(actual.keySet()).isNotEmpty().isEqualTo(expected.keySet());
    expected.forEach((key, rows) -> assertThat(actual.get(key)).isEqualTo(rows));
  }
}
