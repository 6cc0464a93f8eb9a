package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullStoreIT {
  @Test
  void chainsPublishWhileOneOfThreeStoresIsFull() {
    try (TestCluster cluster =
        TestCluster.builder()
            .coordinators(1)
            .stores(3)
            .workers(1)
            .gateways(1)
            .extraOptions(node ->
                new ExtraOptions(
                    List.of(),
                    node.nodeId().toString().equals("store-3")
                        ? List.of("--capacity-bytes=1")
                        : List.of()))
            .start()) {
      var pipelines = new Pipelines(cluster);
      FencelineClient client = cluster.getClient();
      await()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(() ->
              assertThat(client.getClusterStatus().nodes())
                  .anyMatch(
                      node -> node.metrics().getOrDefault("free_bytes", Long.MAX_VALUE) <= 1));
      pipelines.importDays("prices", 1, 1);
      pipelines.runFlow("flow base\ninput prices\nbar 1s\noutput x = last(prices.price)");
      client.openDataset("prices");
      String text = "input \"base@1\" as base\nbar 1s\noutput x = last(base.x)";

      for (RunRequest request :
          List.of(
              RunRequest.builder(text).setOnSeal(true).build(),
              RunRequest.builder(text).setMode(Run.Mode.LIVE).build())) {
        String runId = client.submitRun(request).runId();
        waitUntil(() -> {
          Run run = client.getRun(runId);
          assertThat(run.error()).isNull();
          return run.publishedWindowCount() > 0;
        });
      }
    }
  }
}
