package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.FeedSeeder;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A dataset whose manifest is read by time gives the results of the same rows in one segment. */
@Timeout(300)
class LongManifestIT {
  private static final int COMPACTION_COUNT = 1_500;
  private static final String FLOW =
      """
      flow compared
      input %1$s
      bar 10s
      delay 1s
      output total = ts_sum(sum(%1$s.bid), 30, min_count = 1)
      output peak = max(%1$s.bid)
      output first = first_release(count(%1$s.bid))
      output change = latest(%1$s.bid - previous(%1$s.bid, 10m), 20m)
      """;

  private final Instant end = Instant.now().truncatedTo(ChronoUnit.MINUTES);

  @Test
  void resultsSurviveRestartRevertAndRestore(@TempDir Path backup) {
    var seeder = new FeedSeeder(Times.toNanos(end), COMPACTION_COUNT, Times.MINUTE, Times.HOUR);
    try (TestCluster cluster = createCluster()) {
      cluster.startAllNodes();
      seeder.importSegments(cluster.getContext(), "packed");
      cluster
          .runCli(
              "import",
              "plain",
              cluster.writeFile("rows.csv", seeder.formatCsv()),
              "--record-id=record_id")
          .requireOutput();
      // The catalog is still packing.
      cluster.restartNode(cluster.listNodes(NodeRole.COORDINATOR).getFirst());
      ContentHash snapshotId = cluster.getClient().sealSnapshot(List.of(), end).snapshotId();
      assertEqualRuns(cluster, 3);
      assertEqualRuns(cluster, 700);

      for (String dataset : List.of("packed", "plain")) {
        String row =
            "K1,%s,%s,0,1000.5\n".formatted(end.minusSeconds(60 * 60), end.minusSeconds(60 * 60));
        Path file =
            cluster.writeFile("backfill.csv", "symbol,event_time,known_time,record_id,bid\n" + row);
        cluster
            .runCli("import", dataset, file, "--record-id=record_id", "--backfill")
            .requireOutput();
      }
      cluster.getClient().sealSnapshot(List.of(), end);
      assertThat(assertEqualRuns(cluster, 55)).contains("1000.5");

      for (String dataset : List.of("packed", "plain")) {
        cluster.runCli("dataset", "revert", dataset, "--to", snapshotId).requireOutput();
      }
      assertThat(assertEqualRuns(cluster, 55)).doesNotContain("1000.5");
      cluster
          .runCli("cluster", "backup", backup, "--dir", cluster.getDirectory().path())
          .requireOutput();
    }

    try (TestCluster restored = createCluster()) {
      restored
          .runCli("cluster", "restore", backup, "--dir", restored.getDirectory().path())
          .requireOutput();
      assertEqualRuns(restored, COMPACTION_COUNT - 20);
      assertEqualStreams(restored);
    }
  }

  /** Compares batch and replay runs over 10 minutes, and returns their rows. */
  private String assertEqualRuns(TestCluster cluster, int minutesBeforeEnd) {
    Instant to = end.minusSeconds(60L * minutesBeforeEnd);
    Function<String, RunRequest.Builder> requests =
        dataset ->
            RunRequest.builder(FLOW.formatted(dataset)).setFrom(to.minusSeconds(600)).setTo(to);
    String expected = readResults(cluster, requests.apply("plain"));
    assertThat(expected.lines()).hasSizeGreaterThan(400);
    assertThat(readResults(cluster, requests.apply("packed"))).isEqualTo(expected);
    assertThat(
            readResults(
                cluster, requests.apply("packed").setMode(Run.Mode.REPLAY).setRecompute(true)))
        .isEqualTo(expected);
    return expected;
  }

  private void assertEqualStreams(TestCluster cluster) {
    FencelineClient client = cluster.getClient();
    Instant from = Instant.now().minusSeconds(15);
    List<List<Object>> windows = new ArrayList<>();
    for (String dataset : List.of("packed", "plain")) {
      client.openDataset(dataset);
      String runId =
          client
              .submitRun(
                  RunRequest.builder(FLOW.formatted(dataset))
                      .setMode(Run.Mode.LIVE)
                      .setFrom(from)
                      .build())
              .runId();
      try (Subscription subscription = client.subscribeResults(runId, null)) {
        ResultWindow window = subscription.next();
        assertThat(window.keys()).hasSize(FeedSeeder.KEY_COUNT);
        windows.add(List.of(window.windowEnd(), window.contentHash()));
      }
    }
    assertThat(windows.getFirst()).isEqualTo(windows.getLast());
  }

  private static String readResults(TestCluster cluster, RunRequest.Builder request) {
    try (InputStream rows =
        cluster
            .getClient()
            .downloadResults(
                cluster.getClient().runFlow(request.build()).runId(), TableFormat.CSV)) {
      return new String(rows.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static TestCluster createCluster() {
    return TestCluster.builder().coordinators(1).stores(1).gateShards(1).workers(1).create();
  }
}
