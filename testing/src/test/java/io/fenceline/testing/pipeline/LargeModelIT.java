package io.fenceline.testing.pipeline;

import static io.fenceline.testing.pipeline.Pipelines.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.runs.Run;
import io.fenceline.client.users.UserApi;
import io.fenceline.flow.model.Model;
import io.fenceline.flow.model.ModelDataset;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Models whose trees are stored apart from their records. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargeModelIT {
  private static final int TREE_COUNT = 200_000;

  /** These trees still have over 25,000 nodes. */
  private static final int SMALL_TREE_COUNT = 10_000;

  @AutoClose private static TestCluster cluster;
  private static Pipelines pipelines;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withoutFaults().coordinators(1).stores(1).gateways(1).start();
    pipelines = new Pipelines(cluster);
  }

  /** Writes about 20 MB. Each tree gives 0 up to 1.5, and {@code leafValue} above. */
  private static Path writeModel(int leafValue) {
    return writeModel(leafValue, TREE_COUNT);
  }

  private static Path writeModel(int leafValue, int treeCount) {
    String tree =
        "Tree=0\nsplit_feature=0\nthreshold=1.5\ndecision_type=2\nleft_child=-1\nright_child=-2\nleaf_value=0 %d\n\n"
            .formatted(leafValue);
    return cluster.writeFile(
        "model-%d.txt".formatted(leafValue),
        "tree\nnum_class=1\nmax_feature_idx=0\nobjective=regression\n"
            + tree.repeat(treeCount)
            + "end of trees\n");
  }

  private static long countDatasetBytes() {
    return countDatasetBytes("admin");
  }

  private static long countDatasetBytes(String user) {
    return cluster.getClient().listUsage().stream()
        .filter(usage -> usage.name().equals(user))
        .mapToLong(UserApi.Usage::datasetBytes)
        .sum();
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
  void transferMovesTheTreesOfRevertedVersionsToTheNewOwner() {
    cluster.runCli("user", "add", "dave", "--role=analyst").requireOutput();
    long oldByteCount = countDatasetBytes();
    for (int leafValue : new int[] {6, 7}) {
      cluster
          .runCli(
              "model",
              "add",
              "moved",
              writeModel(leafValue, SMALL_TREE_COUNT),
              "--known-time",
              "2024-01-01")
          .requireOutput();
      if (leafValue == 6) {
        cluster.runCli("dataset", "revert", "moved", "--to=empty").requireOutput();
      }
    }

    cluster.runCli("dataset", "update", "moved", "--owner=dave").requireOutput();

    assertThat(countDatasetBytes()).isEqualTo(oldByteCount);
    assertThat(countDatasetBytes("dave")).isGreaterThan(2 * 61L * SMALL_TREE_COUNT);
  }

  @Test
  void transferMovesTreesThatAnEarlierReleaseStored() throws IOException {
    cluster.runCli("user", "add", "erin", "--role=analyst").requireOutput();
    long oldByteCount = countDatasetBytes();
    try (var context = IngestContext.open(cluster.getContext());
        var file = Files.newInputStream(writeModel(8, SMALL_TREE_COUNT))) {
      Model.Encoded model = Model.parseFile(file, null).encode();
      try (var session = new StagingSession(context)) {
        session.commitAttachment(model.attachmentHash(), "admin", model.chunks(), null);
      }
      try (var producer = cluster.getClient().openProducer("earlier", "model")) {
        producer.appendBatch(ModelDataset.createVersion(model.text(), 0));
      }
    }

    cluster.runCli("dataset", "update", "earlier", "--owner=erin").requireOutput();

    assertThat(countDatasetBytes()).isEqualTo(oldByteCount);
    assertThat(countDatasetBytes("erin")).isGreaterThan(61L * SMALL_TREE_COUNT);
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
