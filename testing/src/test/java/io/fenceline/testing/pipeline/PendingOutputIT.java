package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Which unfinished runs count toward max_stored_bytes. Without a worker, none finishes. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PendingOutputIT {
  /** Its 1,441 windows exceed the quota of 100 kB by 4 kB. */
  private static final String MINUTE_FLOW = "input prices\nbar 1m\noutput x = last(prices.price)";

  @AutoClose private static TestCluster cluster;
  private static GateClient gate;
  @TempDir private Path configDirectory;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).gateways(1).start();
    gate = ClusterClients.create(cluster.getContext()).gate();
    var pipelines = new Pipelines(cluster);
    pipelines.importDays("prices", 1, 1);
    pipelines.runFlow("flow base\ninput prices\nbar 10m\noutput x = last(prices.price)");
    pipelines.importDays("prices", 2, 2);
  }

  @BeforeEach
  void killWorkers() {
    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
  }

  @Test
  void previewDoesNotCount() {
    FencelineClient client = addUser("alice");
    Run preview = client.submitRun(RunRequest.builder(MINUTE_FLOW).setPreview(true).build());
    var hashes =
        CompletableFuture.supplyAsync(
            () -> client.readHashes(preview.runId()), Thread::startVirtualThread);
    waitUntil(() -> !gate.listRunningRuns("alice").isEmpty());

    Run run = client.submitRun(RunRequest.builder(MINUTE_FLOW.replace("1m", "1d")).build());

    cluster.startAllNodes();
    assertThat(client.awaitRun(run.runId()).state()).isEqualTo(Run.State.SUCCEEDED);
    assertThat(hashes.join()).hasSize(1_441);
  }

  @Test
  void estimateOfAnotherRunDoesNotFailAnOnSealChain() {
    FencelineClient client = addUser("bob");
    client.submitRun(
        RunRequest.builder(MINUTE_FLOW + " * 2")
            .setTo(Instant.parse("2024-01-01T22:00:00Z"))
            .build());
    String text = "input \"admin:base@1\" as base\nbar 1d\noutput x = last(base.x)";

    String runId = client.submitRun(RunRequest.builder(text).setOnSeal(true).build()).runId();
    // The cluster starts one run for each flow of the chain.
    waitUntil(
        () -> gate.listRunningRuns("bob").size() == 4 || client.getRun(runId).error() != null);

    assertThat(client.getRun(runId).error()).isNull();
    cluster.startAllNodes();
    waitUntil(() -> client.getRun(runId).publishedWindowCount() == 2);
  }

  private FencelineClient addUser(String name) {
    Path config = configDirectory.resolve(name + ".json");
    cluster
        .runCli(
            "user", "add", name, "--role=analyst", "--max-stored-bytes=100kB", "--output", config)
        .requireOutput();
    return new FencelineClient(ClientConfig.read(config));
  }
}
