package io.fenceline.testing.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.extensions.ExtensionApi.AddModelRequest;
import io.fenceline.client.extensions.ExtensionApi.ModelVersion;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests that resemble an earlier one. */
@Timeout(180)
class RepeatedRequestIT {
  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;
  private static FencelineClient client;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).workers(1).start();
    pipelines = new Pipelines(cluster);
    client = cluster.getClient();
  }

  @Test
  void repeatReturnsItsRunAlthoughANewRequestIsRefused() {
    pipelines.importDays("left", 1, 3);
    pipelines.importDays("right", 1, 3);
    String text =
        "input left\ninput right\nbar 1d\noutput x = last(left.price) + last(right.price)";
    RunRequest request = RunRequest.builder(text).setIdempotencyKey("first").build();
    Run expected = client.runFlow(request);
    pipelines.importDays("left", 4, 28);

    assertThatThrownBy(() -> pipelines.runFlow(text)).hasMessageContaining("right");
    assertThat(client.submitRun(request).runId()).isEqualTo(expected.runId());
  }

  @Test
  void refusesARunWithTheKeyOfAPreview() {
    pipelines.importDays("previewed", 1, 3);
    RunRequest.Builder request =
        RunRequest.builder("input previewed\nbar 1d\noutput x = last(previewed.price)")
            .setIdempotencyKey("key");
    Run preview = client.submitRun(request.setPreview(true).build());

    assertThat(client.submitRun(request.build()).runId()).isEqualTo(preview.runId());
    assertThatThrownBy(() -> client.submitRun(request.setPreview(false).build()))
        .hasMessageContaining("use a new key");
  }

  @Test
  void modelThatIsAddedAgainReplacesTheOneBetween() {
    pipelines.importDays("scored", 2, 2);
    List.of(1, 2, 1, 1).forEach(RepeatedRequestIT::addModel);
    cluster.runCli("snapshot", "seal", "signal", "--frontier=2024-01-02").requireOutput();
    addModel(1);

    assertThat(client.getDataset("signal").rowCount()).isEqualTo(3);
    Run run =
        pipelines.runFlow(
            "input scored\ninput signal\nbar 1d\noutput x = predict(signal, [last(scored.price)])");
    assertThat(pipelines.readRows(run.runId())).containsExactly("A,1.0");
  }

  @Test
  void versionBehindTheFrontierNamesARemedyForModels() {
    tryAddModel("ranker", 1).requireOutput();
    cluster.runCli("snapshot", "seal", "ranker").requireOutput();
    assertThat(tryAddModel("ranker", 2).stderr())
        .contains("BEHIND_FRONTIER", "dataset revert")
        .doesNotContain("--backfill");
  }

  @Test
  void modelThatWasRevertedToEmptyAcceptsAVersion() {
    for (int score : List.of(1, 2, 1)) {
      tryAddModel("emptied", score).requireOutput();
      assertThat(client.getDataset("emptied").rowCount()).isEqualTo(1);
      cluster.runCli("snapshot", "seal", "emptied").requireOutput();
      cluster.runCli("dataset", "revert", "emptied", "--to=empty").requireOutput();
    }
  }

  @Test
  void liveModelIsAddedOnceForEachIdempotencyKey() {
    var request = AddModelRequest.of("repeated").withLive(true);
    ModelVersion expected = client.addModel(request.withIdempotencyKey("first"), writeModel(1));
    client.addModel(request, writeModel(2));

    assertThat(client.addModel(request.withIdempotencyKey("first"), writeModel(1)))
        .isEqualTo(expected);
    assertThat(client.getDataset("repeated").rowCount()).isEqualTo(2);
    assertThatThrownBy(() -> client.addModel(request.withIdempotencyKey("first"), writeModel(2)))
        .hasMessageContaining("use a new key");
    assertThat(client.addModel(request, writeModel(1)).knownTime()).isAfter(expected.knownTime());
  }

  @Test
  void liveModelIsAddedAfterItsLeaseHasExpired() throws Exception {
    var request = AddModelRequest.of("stalled").withLive(true).withIdempotencyKey("key");
    Path file = writeModel(1);
    var version = new FutureTask<>(() -> client.addModel(request, file));
    NodeProcess store = cluster.getNode("store-1");
    store.pause();
    try {
      Thread.ofVirtual().start(version);
      // A dataset can be closed once it exists and no producer has a lease.
      Pipelines.waitUntil(
          () -> catchThrowable(() -> client.closeDataset("stalled", false)) == null);
    } finally {
      store.resume();
    }

    assertThat(version.get().name()).isEqualTo("stalled");
    assertThat(client.getDataset("stalled").rowCount()).isEqualTo(1);
  }

  private static void addModel(int score) {
    tryAddModel("signal", score).requireOutput();
  }

  private static CliResult tryAddModel(String name, int score) {
    return cluster.runCli("model", "add", name, writeModel(score), "--known-time=2024-01-01");
  }

  private static Path writeModel(int score) {
    return cluster.writeFile(
        "model.txt",
        "tree\nnum_class=1\nmax_feature_idx=0\nobjective=regression\nTree=0\nsplit_feature=0\nthreshold=0.5\ndecision_type=2\nleft_child=-1\nright_child=-2\nleaf_value=0 %d\n\nend of trees\n"
            .formatted(score));
  }
}
