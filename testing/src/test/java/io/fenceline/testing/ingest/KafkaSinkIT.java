package io.fenceline.testing.ingest;

import static io.fenceline.testing.ingest.SinkFixture.getDay;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.results.SinkApi.KafkaSink;
import io.fenceline.client.results.SinkApi.State;
import io.fenceline.client.runs.Run;
import io.fenceline.core.Futures;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kafka sinks with a real broker. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaSinkIT {
  @AutoClose private static KafkaBroker broker;
  @AutoClose private static SinkTopics topics;
  @AutoClose private static TestCluster cluster;
  private static SinkFixture sinks;
  private static FencelineClient client;

  @BeforeAll
  static void startServers(@TempDir Path brokerDirectory) throws IOException {
    broker = new KafkaBroker(brokerDirectory);
    topics = new SinkTopics(broker.getAddress());
    cluster = SinkFixture.createCluster(1).start();
    sinks = new SinkFixture(cluster, topics);
    client = cluster.getClient();
  }

  @AfterEach
  void removeSinks() {
    client.listSinks().forEach(status -> client.removeSink(status.sink().name()));
  }

  private static CliResult addSink(String source, String topic, Object... options) {
    var arguments =
        new ArrayList<Object>(
            List.of("sink", "add", source, "--topic", topic, "--bootstrap-servers"));
    arguments.add(broker.getAddress());
    arguments.addAll(List.of(options));
    return cluster.runCli(arguments.toArray());
  }

  @Test
  void writesTheRowsOfARunAndEnds() {
    sinks.createInput("plain", 20, 5);
    Run run = sinks.runFlow("plain", 1, -2, 5);

    addSink(run.runId(), "plain").requireOutput();

    assertThat(sinks.awaitState("plain", State.ENDED).lastWindowEnd()).isEqualTo(getDay(5));
    sinks.assertRows("plain", run.runId());
    assertThat(topics.readRecords("plain"))
        .allMatch(record -> SinkFixture.getHeader(record, "row_count").equals("20"));
    assertThat(cluster.runCli("sink", "list").requireOutput()).contains(run.runId(), "ended");
    assertThat(cluster.runCli("audit", "plain").requireOutput()).contains("sink add");
  }

  @Test
  void selectsCellsAndRepeatsNoWindowWhenAddedAgain() {
    sinks.createInput("cells", 3, 5);
    sinks.runFlow("cells", 1, 0, 2);
    Object[] options = {"--key=K1", "--column=x", "--latest"};
    addSink("cells@latest", "cells", options).requireOutput();
    sinks.awaitState("cells", State.ENDED);

    cluster.runCli("sink", "remove", "cells").requireOutput();
    sinks.runFlow("cells", 1, 2, 5);
    addSink("cells@1", "cells", options).requireOutput();
    addSink("cells@1", "cells", options).requireOutput();

    sinks.awaitWindow("cells", getDay(5));
    assertThat(sinks.readValues("cells")).containsExactly(2.0, 3.0, 4.0, 5.0);
    ConsumerRecord<String, String> first = topics.readRecords("cells").getFirst();
    assertThat(first.value())
        .isEqualTo(
            "{\"window_end\":\"%s\",\"as_of\":\"%1$s\",\"key\":\"K1\",\"x\":2.0}"
                .formatted(getDay(2)));
  }

  @Test
  void refusesTheCursorOfAnotherCluster() {
    sinks.createInput("shared", 1, 5);
    sinks.runFlow("shared", 1, 0, 2);
    addSink("shared@1", "shared").requireOutput();
    sinks.awaitState("shared", State.ENDED);
    client.removeSink("shared");

    try (TestCluster other = SinkFixture.createCluster(1).start()) {
      var otherSinks = new SinkFixture(other, topics);
      otherSinks.importDays("shared", 1, 5);
      otherSinks.runFlow("shared", -1, 0, 4);
      var sink = otherSinks.createSink("shared@1", "shared");

      assertThatThrownBy(() -> other.getClient().addSink(sink))
          .hasMessageContaining("another cluster");
      other.getClient().addSink(sink.withAfter(getDay(2)));
      otherSinks.awaitWindow("shared", getDay(4));
    }
    assertThat(sinks.readValues("shared")).containsExactly(1.0, 2.0, -3.0, -4.0);
  }

  @Test
  void startsAtTheLatestWindowWhenASinkWithoutACursorIsAddedAgain() {
    sinks.createInput("later", 1, 5);
    sinks.runFlow("later", 1, 2, 5);
    addSink("later@1", "later", "--after=" + getDay(0)).requireOutput();
    sinks.awaitState("later", State.FAILING);

    addSink("later@1", "later", "--latest").requireOutput();

    sinks.awaitWindow("later", getDay(5));
    assertThat(sinks.readValues("later")).containsExactly(5.0);
  }

  @Test
  void stopsAtAGapUntilItIsFilledOrSkipped() {
    sinks.createInput("gaps", 1, 7);
    sinks.runFlow("gaps", 1, 0, 1);
    sinks.runFlow("gaps", 1, 2, 3);
    sinks.runFlow("gaps", 1, 5, 7);
    client.setAlias("gaps@1", "production", getDay(0));
    client.addSink(sinks.createSink("gaps@production", "gaps"));

    assertThat(sinks.awaitState("gaps", State.FAILING).error()).contains("sink resume gaps");
    assertThat(client.getClusterStatus().warnings()).anyMatch(text -> text.contains("sink gaps"));
    assertThat(sinks.readValues("gaps")).containsExactly(1.0);

    sinks.runFlow("gaps", 1, 1, 2);
    sinks.awaitWindow("gaps", getDay(3));
    cluster.runCli("sink", "resume", "gaps", "--after", getDay(5)).requireOutput();

    sinks.awaitWindow("gaps", getDay(7));
    assertThat(sinks.readValues("gaps")).containsExactly(1.0, 2.0, 3.0, 6.0, 7.0);
  }

  @Test
  void refusesToStartOverWhenKafkaHasLostItsCursor() {
    sinks.createInput("lost", 1, 3);
    sinks.runFlow("lost", 1, 0, 2);
    KafkaSink sink = sinks.createSink("lost@1", "lost");
    client.addSink(sink);
    sinks.awaitState("lost", State.ENDED);

    Futures.await(topics.admin().deleteConsumerGroups(List.of("fenceline-sink:lost:lost")).all());
    cluster.restartNode(cluster.getNode("gateway-1"));

    assertThat(sinks.awaitState("lost", State.FAILING).error()).contains("lost the cursor");
    assertThatThrownBy(() -> client.addSink(sink)).hasMessageContaining("lost the cursor");
    sinks.runFlow("lost", 1, 2, 3);
    client.resumeSink("lost", getDay(2));
    sinks.awaitWindow("lost", getDay(3));
    assertThat(sinks.readValues("lost")).containsExactly(1.0, 2.0, 3.0);
  }

  @Test
  void continuesWithAnotherSourceOnlyFromAStatedTime() {
    sinks.createInput("switched", 1, 3);
    sinks.runFlow("switched", 1, 0, 2);
    sinks.runFlow("switched", 10, 0, 3);
    addSink("switched@1", "switched").requireOutput();
    sinks.awaitState("switched", State.ENDED);

    assertThat(addSink("switched@2", "switched").stderr()).contains("Remove it first");
    client.removeSink("switched");
    assertThat(addSink("switched@2", "switched").stderr()).contains("through " + getDay(2));
    addSink("switched@2", "switched", "--after", getDay(2)).requireOutput();

    sinks.awaitWindow("switched", getDay(3));
    assertThat(sinks.readValues("switched")).containsExactly(1.0, 2.0, 30.0);
  }

  @Test
  void refusesInvalidSinksAndNamesTheRemedyForALargeWindow() {
    sinks.createInput("large", 500, 1);
    sinks.runFlow("large", 1, 0, 1);
    Path properties = cluster.writeFile("small.properties", "max.request.size=2000");

    assertThat(addSink("large@1", "absent").stderr()).contains("'absent'", "does not exist");
    assertThat(addSink("large@1", "large", "--column=z").stderr()).contains("no output 'z'");
    assertThat(client.listSinks()).isEmpty();
    addSink("large@1", "large", "--layout=windows", "--properties-file", properties)
        .requireOutput();
    assertThat(sinks.awaitState("large", State.FAILING).error()).contains("max.request.size");
    addSink("large@1", "large", "--layout=rows").requireOutput();

    sinks.awaitState("large", State.ENDED);
    sinks.assertRows("large", "large@1");
  }

  @Test
  void onlyAdminsChangeSinksAndPrivateOnesAreNotListed(@TempDir Path directory) {
    sinks.createInput("secret", 1, 1);
    sinks.runFlow("secret", 1, 0, 1);
    Path config = directory.resolve("ann.json");
    cluster.runCli("user", "add", "ann", "--role=analyst", "--output", config).requireOutput();
    var analyst = new FencelineClient(ClientConfig.read(config));
    KafkaSink sink = sinks.createSink("admin:secret@1", "secret");
    client.addSink(sink);

    assertThatThrownBy(() -> analyst.addSink(sink)).hasMessageContaining("ADMIN");
    assertThatThrownBy(() -> analyst.resumeSink("secret", null)).hasMessageContaining("ADMIN");
    assertThatThrownBy(() -> analyst.removeSink("secret")).hasMessageContaining("ADMIN");
    assertThat(analyst.listSinks()).hasSize(1);
    cluster.runCli("dataset", "update", "secret", "--private").requireOutput();
    assertThat(analyst.listSinks()).isEmpty();
  }

  @Test
  void revertKeepsWrittenWindowsAndTheAliasContinuesInTheNewGeneration() {
    sinks.createInput("undone", 1, 2);
    sinks.runFlow("undone", 1, 0, 2);
    client.setAlias("undone@1", "production", getDay(0));
    client.addSink(sinks.createSink("undone@production", "undone"));
    sinks.awaitWindow("undone", getDay(2));

    client.revertDataset(DatasetApi.RevertRequest.of("undone", "empty").withStopStreams(true));
    sinks.importDays("undone", 1, 3);
    sinks.runFlow("undone", 10, 0, 3);
    client.setAlias("undone@latest", "production", null);

    sinks.awaitWindow("undone", getDay(3));
    assertThat(sinks.readValues("undone")).containsExactly(1.0, 2.0, 30.0);
  }

  @Test
  void restoredSinkWaitsForItsResumeAndContinuesAtKafkasCursor(@TempDir Path backup) {
    sinks.createInput("restored", 1, 4);
    sinks.runFlow("restored", 1, 0, 1);
    client.setAlias("restored@1", "production", getDay(0));
    client.addSink(sinks.createSink("restored@production", "restored"));
    cluster
        .runCli("cluster", "backup", backup, "--dir", cluster.getDirectory().path())
        .requireOutput();
    sinks.runFlow("restored", 1, 1, 2);
    sinks.awaitWindow("restored", getDay(2));
    client.removeSink("restored");

    try (TestCluster copy = SinkFixture.createCluster(1).create()) {
      copy.runCli("cluster", "restore", backup, "--dir", copy.getDirectory().path())
          .requireOutput();
      var restored = new SinkFixture(copy, topics);
      copy.getClient().sealSnapshot(List.of("restored"), null);
      restored.runFlow("restored", 10, 0, 4);
      copy.getClient().setAlias("restored@latest", "production", null);
      assertThat(restored.awaitState("restored", State.FAILING).error()).contains("sink resume");
      assertThat(sinks.readValues("restored")).containsExactly(1.0, 2.0);

      copy.runCli("sink", "resume", "restored").requireOutput();

      restored.awaitWindow("restored", getDay(4));
      assertThat(sinks.readValues("restored")).containsExactly(1.0, 2.0, 30.0, 40.0);
    }
  }

  @Test
  void copiedSinkWaitsForItsResume(@TempDir Path parent) throws IOException {
    try (TestCluster original = SinkFixture.createCluster(1).start()) {
      var originals = new SinkFixture(original, topics);
      originals.createInput("copied", 1, 4);
      originals.runFlow("copied", 1, 0, 1);
      original.getClient().addSink(originals.createSink("copied@1", "copied"));
      originals.awaitWindow("copied", getDay(1));
      original.getLauncher().stop();
      Path directory = parent.resolve("copy-" + parent.getFileName());
      FileUtils.copyDirectory(original.getDirectory().path().toFile(), directory.toFile());

      try (TestCluster copy = TestCluster.builder().open(new ClusterDirectory(directory))) {
        copy.startAllNodes();
        var copies = new SinkFixture(copy, topics);
        copies.runFlow("copied", 1, 1, 2);
        assertThat(copies.awaitState("copied", State.FAILING).error()).contains("copied or moved");
        assertThat(sinks.readValues("copied")).containsExactly(1.0);
        copy.runCli("sink", "resume", "copied").requireOutput();
        copies.awaitWindow("copied", getDay(2));
      }

      original.startAllNodes();
      assertThat(originals.awaitState("copied", State.FAILING).error())
          .contains("a copy of this one");
      original.runCli("sink", "resume", "copied", "--after", getDay(2)).requireOutput();
      originals.runFlow("copied", 1, 1, 4);
      originals.awaitWindow("copied", getDay(4));
    }
    assertThat(sinks.readValues("copied")).containsExactly(1.0, 2.0, 3.0, 4.0);
  }

  @Test
  void gatewayThatJoinedAfterASinkWritesOnlyInTheOriginal(@TempDir Path parent) throws IOException {
    Path directory = parent.resolve("copy-" + parent.getFileName());
    try (TestCluster original = SinkFixture.createCluster(2).create()) {
      startNodesExcept(original, "gateway-2");
      var originals = new SinkFixture(original, topics);
      originals.createInput("joined", 1, 3);
      originals.runFlow("joined", 1, 0, 1);
      original.getClient().addSink(originals.createSink("joined@1", "joined"));
      original.startNode(original.getNode("gateway-2"));
      original.getLauncher().stopNodes(List.of(original.getNode("gateway-1")));
      originals.runFlow("joined", 1, 1, 2);
      originals.awaitWindow("joined", getDay(2));
      original.getLauncher().stop();
      FileUtils.copyDirectory(original.getDirectory().path().toFile(), directory.toFile());
    }

    try (TestCluster copy = TestCluster.builder().open(new ClusterDirectory(directory))) {
      startNodesExcept(copy, "gateway-1");
      var copies = new SinkFixture(copy, topics);
      copies.runFlow("joined", 1, 2, 3);

      Recordings.waitUntil(() ->
          String.valueOf(copies.getStatus("joined").error()).contains("copied or moved")
              || sinks.readValues("joined").size() > 2);
    }
    assertThat(sinks.readValues("joined")).containsExactly(1.0, 2.0);
  }

  private static void startNodesExcept(TestCluster target, String name) {
    List<NodeProcess> nodes =
        target.listNodes().stream()
            .filter(node -> !node.getSpec().nodeId().name().equals(name))
            .toList();
    target.getLauncher().startNodes(nodes);
    target.getLauncher().awaitReady(nodes);
  }
}
