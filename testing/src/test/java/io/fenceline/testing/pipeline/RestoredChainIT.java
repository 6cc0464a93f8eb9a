package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.Directories;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredChainIT {
  private static final String FLOW =
      "flow %s\ninput \"%s\" as x\nparam n = %d\nbar 1d\ndelay 0s\noutput price = n * last(x.price)";

  /** A backup copies gate-1 before gate-0, so it can have a reader's run without its upstream's. */
  @Test
  void readsChainWhoseUpstreamRunTheBackupLacks(@TempDir Path earlier, @TempDir Path backup)
      throws IOException {
    String snapshotId;
    try (TestCluster cluster = createBuilder().start()) {
      var pipelines = new Pipelines(cluster);
      Path directory = cluster.getDirectory().path();
      pipelines.importDays("prices", 1, 3);
      snapshotId = cluster.runCli("snapshot", "seal").requireOutput();
      String feature = runOnShard(pipelines, "feature", "prices", 1);
      String forecast = runOnShard(pipelines, "forecast", "feature@latest", 0);
      cluster.runCli("cluster", "backup", earlier, "--dir", directory).requireOutput();
      for (String flow : List.of(feature, forecast)) {
        cluster.getClient().submitRun(RunRequest.builder(flow).setOnSeal(true).build());
      }
      cluster.runCli("cluster", "backup", backup, "--dir", directory).requireOutput();
    }
    replaceUpstreamCheckpoint(backup, earlier);

    try (TestCluster cluster = createBuilder().create()) {
      cluster
          .runCli("cluster", "restore", backup, "--dir", cluster.getDirectory().path())
          .requireOutput();

      assertThat(
              cluster
                  .runCli("results", "explain", "forecast@latest", "--window=2024-01-03", "--key=A")
                  .requireOutput())
          .contains("admin:feature@");
      Path flow = cluster.writeFile("top.flow", FLOW.formatted("top", "forecast@latest", 1));
      cluster.runCli("run", flow, "--snapshot", snapshotId).requireOutput();
      assertThat(new Pipelines(cluster).readRows("top@1")).hasSize(3);
    }
  }

  @Test
  void finishesReplayWhoseUpstreamWindowsTheBackupLacks(@TempDir Path earlier, @TempDir Path backup)
      throws IOException {
    String runId;
    try (TestCluster cluster = createBuilder().start()) {
      var pipelines = new Pipelines(cluster);
      Path directory = cluster.getDirectory().path();
      pipelines.importDays("prices", 1, 3);
      runOnShard(pipelines, "feature", "prices", 1);
      Path flow =
          cluster.writeFile(
              "forecast.flow", runOnShard(pipelines, "forecast", "feature@latest", 0));
      cluster.runCli("cluster", "backup", earlier, "--dir", directory).requireOutput();
      pipelines.importDays("prices", 4, 15);
      runId =
          cluster
              .runCli("run", flow, "--mode=replay", "--speed=86400", "--detach", "--json")
              .requireJson()
              .get("run_id")
              .asString();
      var flows = new FlowClient(cluster.getContext());
      Pipelines.waitUntil(
          () -> flows.listSupervisedRuns().stream().noneMatch(run -> run.isBlocked()));
      cluster.getNode("worker-1").kill();
      cluster.runCli("cluster", "backup", backup, "--dir", directory).requireOutput();
    }
    replaceUpstreamCheckpoint(backup, earlier);

    try (TestCluster cluster = createBuilder().create()) {
      cluster
          .runCli("cluster", "restore", backup, "--dir", cluster.getDirectory().path())
          .requireOutput();

      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(() -> assertThat(new Pipelines(cluster).readRows(runId)).hasSize(15));
    }
  }

  private static void replaceUpstreamCheckpoint(Path backup, Path earlier) throws IOException {
    Path checkpoint = findUpstreamCheckpoint(backup);
    Directories.deleteRecursively(checkpoint);
    Files.move(findUpstreamCheckpoint(earlier), checkpoint);
  }

  private static TestCluster.Builder createBuilder() {
    return TestCluster.builder().coordinators(1).stores(1).workers(1).gateShards(2);
  }

  /** Runs versions of a flow until one belongs to {@code shardIndex}, and returns its text. */
  private static String runOnShard(Pipelines pipelines, String name, String input, int shardIndex) {
    return IntStream.range(1, 50)
        .mapToObj(factor -> FLOW.formatted(name, input, factor))
        .filter(flow -> pipelines.runFlow(flow).runId().startsWith("r" + shardIndex + "-"))
        .findFirst()
        .orElseThrow();
  }

  private static Path findUpstreamCheckpoint(Path backup) throws IOException {
    try (Stream<Path> checkpoints = Files.list(backup.resolve("state"))) {
      return checkpoints.filter(path -> path.toString().endsWith("gate-1")).findAny().orElseThrow();
    }
  }
}
