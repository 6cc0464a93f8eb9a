package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.runs.Run;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Models whose trees are stored apart from their records. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeModelIT {
  private static final int TREE_COUNT = 200_000;

  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).gateways(1).start();
    pipelines = new Pipelines(cluster);
  }

  /** Writes about 20 MB. Each tree gives 0 up to 1.5, and {@code leafValue} above. */
  private static Path writeModel(int leafValue) {
    String tree =
        "Tree=0\nsplit_feature=0\nthreshold=1.5\ndecision_type=2\nleft_child=-1\nright_child=-2\nleaf_value=0 %d\n\n"
            .formatted(leafValue);
    return cluster.writeFile(
        "model-%d.txt".formatted(leafValue),
        "tree\nnum_class=1\nmax_feature_idx=0\nobjective=regression\n"
            + tree.repeat(TREE_COUNT)
            + "end of trees\n");
  }

  private static long countDatasetBytes() {
    return cluster.getClient().listUsage().getFirst().datasetBytes();
  }

  @Test
  void scoresImportedVersionsAndStoresEachOnce() {
    pipelines.importDays("days", 1, 3);
    long oldByteCount = countDatasetBytes();
    for (int version : new int[] {1, 2, 2}) {
      cluster
          .runCli("model", "add", "big", writeModel(version), "--known-time", "2024-01-0" + version)
          .requireOutput();
    }
    cluster.runCli("snapshot", "seal", "big", "--frontier", "2024-01-03").requireOutput();
    assertThat(
            cluster
                .runCli("model", "add", "big", writeModel(3), "--known-time", "2024-01-01")
                .stderr())
        .contains("BEHIND_FRONTIER");

    Run run =
        pipelines.runFlow(
            "input days\ninput big\nbar 1d\noutput y = predict(big, [last(days.price)])");

    assertThat(pipelines.readRows(run.runId())).containsExactly("A,200000.0", "A,400000.0");
    assertThat(countDatasetBytes() - oldByteCount)
        .isBetween(2 * 61L * TREE_COUNT, 2 * 62L * TREE_COUNT);
    cluster.runCli("results", "drift", run.runId()).requireOutput();
  }

  @Test
  void streamScoresALiveVersion() {
    cluster.runCli("model", "add", "current", writeModel(5), "--live").requireOutput();
    Path feed =
        cluster.writeFile("feed.csv", "symbol,event_time,price\nA,%s,3\n".formatted(Instant.now()));
    cluster.runCli("feed", "send", "trades", feed, "--repeats", "records").requireOutput();

    Run run =
        pipelines.startStream(
            "input trades\ninput current\nbar 500ms\noutput y = predict(current, [latest(trades.price, 1h)])",
            null);

    waitUntil(() -> {
      cluster.getClient().getRun(run.runId()).checkNotFailed();
      return pipelines.readRows(run.runId()).contains("A,1000000.0");
    });
    cluster.getClient().stopStream(run.runId());
    cluster.runCli("results", "verify", run.runId()).requireOutput();
  }
}
