package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.coordinator.backup.BackupDirectory;
import io.fenceline.coordinator.backup.BackupRestorer;
import io.fenceline.coordinator.backup.CompleteBackup;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs and calendars continue in a restored cluster. */
class RestoredWorkIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String FLOW = "input prices\nbar 1d\noutput close = last(prices.price)\n";

  @TempDir private Path backup;

  @Test
  void workerTakesNoTaskBeforeTheBlobsAreRestored() throws IOException {
    String runId;
    try (TestCluster original = createBuilder().start()) {
      importDays(original, 2, 5);
      original.getNode("worker-1").kill();
      runId = original.getClient().submitRun(RunRequest.builder(FLOW).build()).runId();
      runOnBackup(original, "backup").requireOutput();
    }

    try (TestCluster restored = createBuilder().create()) {
      Files.move(backup.resolve("blobs"), backup.resolve("hidden"));
      assertThat(runOnBackup(restored, "restore").stderr()).contains("CORRUPT_DATA");
      // As `cluster up` does on another host.
      restored.startNode(restored.getNode("worker-1"));
      restored.startNode(restored.getNode("gateway-1"));
      FencelineClient client = restored.getClient();

      await()
          .during(Duration.ofSeconds(3))
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(client.getRun(runId).waitReason()).containsIgnoringCase("no worker"));
      CliResult status = restored.runCli("cluster", "status");
      assertThat(status.stdout() + status.stderr()).contains("A restore is unfinished");

      Files.move(backup.resolve("hidden"), backup.resolve("blobs"));
      runOnBackup(restored, "restore").requireOutput();
      assertThat(client.awaitRun(runId).state()).isEqualTo(Run.State.SUCCEEDED);
    }
  }

  @Test
  void restoreOutlastsAStoreWhoseCopiesAreThenRepaired() throws IOException {
    String export;
    try (TestCluster original = createBuilder().start()) {
      importDays(original, 2, 5);
      export = original.runCli("dataset", "export", "prices").requireOutput();
      runOnBackup(original, "backup").requireOutput();
    }

    try (TestCluster restored = createBuilder().stores(3).create();
        CompleteBackup source = new BackupDirectory(backup).openForRestore(() -> false)) {
      var restorer =
          new BackupRestorer(
              source,
              restored.getDirectory().readConfig(),
              restored.getNode("coordinator-1").getDataDirectory());
      restorer.restoreMetadata();
      restored.getLauncher().startNodes(restored.getLauncher().listStorageNodes());
      restored.getLauncher().awaitReady(restored.getLauncher().listStorageNodes());
      NodeProcess failedStore = restored.getNode("store-3");

      restorer.restoreBlobs(restored.getContext(), failedStore::kill);

      long blobCount = restored.readMetric(restored.getNode("store-1"), "blob_count");
      assertThat(blobCount)
          .isPositive()
          .isEqualTo(restored.readMetric(restored.getNode("store-2"), "blob_count"));
      restored.startAllNodes();
      await()
          .atMost(Duration.ofMinutes(3))
          .until(() -> restored.readMetric(failedStore, "blob_count") == blobCount);
      restored.getNode("store-1").kill();
      restored.getNode("store-2").kill();
      assertThat(restored.runCli("dataset", "export", "prices").requireOutput()).isEqualTo(export);
    }
  }

  @Test
  void keepsClosuresAndVerifiesEarlierRuns() {
    String flow = "calendar XNYS\n" + FLOW;
    Run batchRun;
    String streamId;
    try (TestCluster original = createBuilder().start()) {
      FencelineClient client = original.getClient();
      importDays(original, 2, 6);
      original.runCli("calendar", "close", "XNYS", "2024-01-03").requireOutput();
      batchRun = client.runFlow(RunRequest.builder(flow).build());
      Path ticks =
          original.writeFile("ticks.csv", "symbol,event_time,price\nA," + Instant.now() + ",1\n");
      original.runCli("feed", "send", "ticks", ticks, "--repeats=records").requireOutput();
      streamId =
          client
              .submitRun(
                  RunRequest.builder("input ticks\nbar 1s\noutput x = latest(ticks.price, 1h)")
                      .setMode(Run.Mode.LIVE)
                      .build())
              .runId();
      await().atMost(TIMEOUT).until(() -> client.getRun(streamId).publishedWindowCount() > 0);
      client.stopStream(streamId);
      runOnBackup(original, "backup").requireOutput();
    }

    try (TestCluster restored = createBuilder().create()) {
      runOnBackup(restored, "restore").requireOutput();

      restored.runCli("results", "verify", streamId).requireOutput();
      assertThat(restored.runCli("calendar", "close", "XNYS", "2024-01-04").stderr())
          .contains("through 2024-01-05T21:00:00Z");
      restored.runCli("calendar", "close", "XNYS", "2024-01-08").requireOutput();
      restored.runCli("results", "verify", batchRun.runId()).requireOutput();
      importDays(restored, 7, 10);
      String runId = restored.getClient().runFlow(RunRequest.builder(flow).build()).runId();
      assertThat(restored.runCli("results", "get", runId).requireOutput().lines().skip(1))
          .map(line -> line.substring(line.lastIndexOf(',') + 1))
          .containsExactly("2.0", "4.0", "5.0", "9.0");
    }
  }

  private static TestCluster.Builder createBuilder() {
    return TestCluster.builder().coordinators(1).stores(1).workers(1);
  }

  /** Imports and seals one row for each of the days of January 2024. Its price is its day. */
  private static void importDays(TestCluster cluster, int firstDay, int lastDay) {
    String rows =
        IntStream.rangeClosed(firstDay, lastDay)
            .mapToObj("A,2024-01-%1$02dT16:00Z,%1$d\n"::formatted)
            .collect(Collectors.joining("", "symbol,event_time,price\n", ""));
    cluster
        .runCli("import", "prices", cluster.writeFile("prices.csv", rows), "--known-delay=0s")
        .requireOutput();
    cluster.runCli("snapshot", "seal", "prices").requireOutput();
  }

  private CliResult runOnBackup(TestCluster cluster, String command) {
    return cluster.runCli("cluster", command, backup, "--dir", cluster.getDirectory().path());
  }
}
