package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.testing.bucket.TestBucket;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SharedBlobIT {
  @AutoClose private static final TestBucket BUCKET = TestBucket.start();

  @Test
  void sliceOutlivesTheRollUpOfOthersInTheBucketAndInABackup(@TempDir Path backup)
      throws IOException {
    Map<String, String> resultsByRunId = new LinkedHashMap<>();
    try (var tier = TieredCluster.start(createCluster(), BUCKET, "slices", Duration.ofSeconds(1))) {
      TestCluster cluster = tier.cluster();
      String rows = "symbol,event_time,price\nA," + Instant.now() + ",1.5\n";
      cluster
          .runCli(
              "feed", "send", "prices", "--repeats=records", cluster.writeFile("prices.csv", rows))
          .requireOutput();
      var gate = new GateClient(cluster.getContext());
      List<RunStatus> runs =
          IntStream.range(0, 3)
              .mapToObj(index -> gate.getRun(startStream(cluster, index)))
              .toList();
      Function<RunStatus, List<Publication>> listPublications =
          run -> gate.streamPublications(run.flowId(), WindowRange.ALL).toList();
      Function<RunStatus, List<BlobId>> listBlobIds =
          run -> listPublications.apply(run).stream().map(each -> each.blob().blobId()).toList();
      RunStatus stopped = runs.getLast();
      await()
          .atMost(TieredCluster.TIMEOUT)
          .until(() ->
              !Collections.disjoint(
                  listBlobIds.apply(stopped), listBlobIds.apply(runs.getFirst())));

      gate.stopStream(stopped.runId(), stopped.owner());
      for (RunStatus run : runs.subList(0, 2)) {
        await()
            .atMost(TieredCluster.TIMEOUT)
            .until(() -> Collections.disjoint(listBlobIds.apply(stopped), listBlobIds.apply(run)));
      }
      for (RunStatus run : runs) {
        gate.stopStream(run.runId(), run.owner());
      }
      tier.awaitAllMoved();

      assertThat(listPublications.apply(stopped)).anyMatch(each -> each.blob().offset() != null);
      for (RunStatus run : runs) {
        String runId = run.runId().text();
        cluster.runCli("results", "verify", runId).requireOutput();
        resultsByRunId.put(runId, cluster.runCli("results", "get", runId).requireOutput());
      }
      cluster
          .runCli("cluster", "backup", backup, "--dir", cluster.getDirectory().path())
          .requireOutput();
    }

    try (TestCluster restored = createCluster()) {
      restored
          .runCli("cluster", "restore", backup, "--dir", restored.getDirectory().path())
          .requireOutput();
      resultsByRunId.forEach((runId, results) ->
          assertThat(restored.runCli("results", "get", runId).requireOutput()).isEqualTo(results));
    }
  }

  private static TestCluster createCluster() {
    return TestCluster.builder().coordinators(1).stores(1).gateShards(1).workers(1).create();
  }

  private static RunId startStream(TestCluster cluster, int index) {
    String flow =
        "flow sliced%d\ninput prices\nbar 100ms\noutput value = latest(prices.price, 1h) * %d + bar_index()\n"
            .formatted(index, index + 2);
    return RunId.parse(
        cluster
            .getClient()
            .submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build())
            .runId());
  }
}
