package io.fenceline.testing.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.runs.CriticalPath;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.ErrorCode;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class CriticalPathIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @AutoClose private static TestCluster cluster;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).workers(1).start();
    client = cluster.getClient();
    String rows =
        "symbol,event_time,known_time,close\nA,2024-01-02T12:00:00Z,2024-01-02T12:00:00Z,1\n";
    cluster.runCli("import", "prices", cluster.writeFile("prices.csv", rows)).requireOutput();
    client.sealSnapshot(List.of(), Instant.parse("2024-01-05T00:00:00Z"));
  }

  @Test
  void coversARunFromItsRequestToItsDownload() throws IOException {
    long startNanos = System.nanoTime();
    Run run = client.runFlow(createRequest(1));
    try (InputStream results = client.downloadResults(run.runId(), TableFormat.CSV)) {
      results.readAllBytes();
    }

    CriticalPath path =
        await()
            .atMost(TIMEOUT)
            .until(
                () -> client.getCriticalPath(run.runId()),
                found -> found.phaseMillis().containsKey("download"));

    assertThat(path.phaseMillis())
        .containsKeys("submission", "queue", "inputs", "evaluation", "fsync", "commit")
        .doesNotContainKey("unknown");
    assertThat(path.totalMillis())
        .isBetween(
            (double) Duration.between(run.submitTime(), run.finishTime()).toMillis(),
            (System.nanoTime() - startNanos) / 1e6);
    assertThat(cluster.runCli("runs", "show", run.runId()).requireOutput())
        .contains("critical path (ms)", "  fsync");
    JsonNode json =
        Codec.getJsonMapper()
            .readTree(cluster.runCli("runs", "show", run.runId(), "--json").requireOutput());
    assertThat(json.at("/run_id").asString()).isEqualTo(run.runId());
    assertThat(json.at("/critical_path/total_millis").asDouble()).isEqualTo(path.totalMillis());
  }

  @Test
  void showsAKilledWorkerAsLostTimeAlsoAfterACoordinatorsRestart() {
    client.runFlow(createRequest(2));
    NodeProcess worker = cluster.getNode("worker-1");
    worker.pause();
    String runId = client.submitRun(createRequest(3)).runId();
    await().atMost(TIMEOUT).until(() -> !client.listAttempts(runId).isEmpty());
    assertThatThrownBy(() -> client.getCriticalPath(runId))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_STATE);

    worker.kill();
    cluster.startNode(worker);
    client.awaitRun(runId).checkNotFailed();
    CriticalPath path = client.getCriticalPath(runId);
    NodeProcess coordinator = cluster.getNode("coordinator-1");
    coordinator.kill();
    cluster.startNode(coordinator);

    assertThat(path.fenceTokens()).hasSizeGreaterThan(1);
    assertThat(path.phaseMillis().get("lost")).isPositive();
    assertThat(client.getCriticalPath(runId).phaseMillis())
        .containsEntry("lost", path.phaseMillis().get("lost"))
        .containsEntry("evaluation", path.phaseMillis().get("evaluation"));
  }

  private static RunRequest createRequest(int factor) {
    return RunRequest.builder(
            "flow scaled\ninput prices\nbar 1d\noutput x = %d * last(prices.close)"
                .formatted(factor))
        .build();
  }
}
