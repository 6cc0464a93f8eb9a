package io.fenceline.testing.operations;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.coordinator.backup.BackupDirectory;
import io.fenceline.coordinator.backup.BackupRestorer;
import io.fenceline.coordinator.backup.CompleteBackup;
import io.fenceline.core.ContentHash;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** The damage is in a segment, or in its hash in the list of its pack. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresEveryIntactBlobOfADamagedBackup(boolean damagesList) throws IOException {
    String key = "DAMAGEDKEY";
    String runId;
    String results;
    ContentHash hash;
    try (TestCluster original = createBuilder().start()) {
      Path file =
          original.writeFile("other.csv", "symbol,event_time,x\n" + key + ",2024-01-02T16:00Z,1");
      original.runCli("import", "other", file, "--known-delay=0s").requireOutput();
      hash = readSegmentHash(original, "other");
      importDays(original, 2, 5);
      runId = original.getClient().runFlow(RunRequest.builder(FLOW).build()).runId();
      results = original.runCli("results", "get", runId).requireOutput();
      runOnBackup(original, "backup").requireOutput();
    }
    flipBit(damagesList ? new String(hash.toBytes(), ISO_8859_1) : key);

    try (TestCluster restored = createBuilder().create()) {
      String error = runOnBackup(restored, "restore").stderr();

      assertThat(error).contains("CORRUPT_DATA", "all but 1 of", "missing-blobs.txt");
      Matcher paths = Pattern.compile("(\\S+) lists them.*delete (\\S+) ").matcher(error);
      assertThat(paths.find()).isTrue();
      assertThat(Path.of(paths.group(1))).content().hasLineCount(1).contains(hash.toString());
      Files.delete(Path.of(paths.group(2)));
      restored.startAllNodes();
      assertThat(restored.runCli("results", "get", runId).requireOutput()).isEqualTo(results);
      assertThat(restored.runCli("dataset", "export", "prices").requireOutput()).hasLineCount(5);
    }
  }

  private static ContentHash readSegmentHash(TestCluster cluster, String dataset) {
    var catalog = new CatalogClient(cluster.getContext());
    ContentHash datasetId = catalog.call(new CatalogQuery.GetDataset(dataset)).datasetId();
    return catalog.getManifest(datasetId).segments().getFirst().blob().contentHash();
  }

  private void flipBit(String text) throws IOException {
    try (Stream<Path> packs = Files.list(backup.resolve("blobs"))) {
      for (Path pack : packs.toList()) {
        byte[] bytes = Files.readAllBytes(pack);
        int offset = new String(bytes, ISO_8859_1).indexOf(text);
        if (offset >= 0) {
          bytes[offset] ^= 1;
          Files.write(pack, bytes);
        }
      }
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
