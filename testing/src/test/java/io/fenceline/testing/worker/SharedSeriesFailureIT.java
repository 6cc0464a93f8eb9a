package io.fenceline.testing.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two streams share a series, and a key that only one of them reads exceeds a worker's limit. */
@Timeout(600)
class SharedSeriesFailureIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int HEAP_MEGABYTES = 160;
  private static final int NOTE_LENGTH = 10_000;
  private static final String FLOW =
      """
      input ticks KEYS
      bar 1s
      output total = ts_sum(sum(ticks.price, where = ticks.note != "skip"), 600, min_count = 1)
      """;

  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder().coordinators(1).workers(2).workerHeapMegabytes(HEAP_MEGABYTES).start();

  private final FencelineClient client = cluster.getClient();

  @Test
  void failsOnlyTheStreamThatReadsTheKey() {
    sendRows("quiet", 1);
    String oneKey = startStream("keys [\"quiet\"]");
    String allKeys = startStream("");
    awaitProgress(oneKey);
    awaitProgress(allKeys);

    // Distinct strings may take a quarter of the heap.
    sendRows("busy", (HEAP_MEGABYTES << 20) / 3 / NOTE_LENGTH);

    Run failed =
        await()
            .atMost(TIMEOUT)
            .until(() -> client.getRun(allKeys), run -> run.state() == Run.State.FAILED);
    assertThat(failed.error().message()).contains("distinct values");
    awaitProgress(oneKey);
    client.stopStream(oneKey);
    assertThat(
            cluster
                .runCli("results", "get", oneKey, "--format=csv")
                .requireOutput()
                .lines()
                .toList()
                .getLast())
        .contains(",quiet,7");
  }

  private String startStream(String keyClause) {
    return client
        .submitRun(
            RunRequest.builder(FLOW.replace("KEYS", keyClause)).setMode(Run.Mode.LIVE).build())
        .runId();
  }

  private void awaitProgress(String runId) {
    Instant targetTime = Instant.now().plusSeconds(2);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> client.getRun(runId).checkNotFailed().publishedThrough(),
            time -> time != null && time.isAfter(targetTime));
  }

  private void sendRows(String key, int rowCount) {
    Instant time = Instant.now();
    var text = new StringBuilder("symbol,event_time,record_id,price,note\n");
    for (int row = 0; row < rowCount; row++) {
      text.append("%s,%s,%d,7,%s%d\n".formatted(key, time, row, "n".repeat(NOTE_LENGTH), row));
    }
    cluster
        .runCli("feed", "send", "ticks", cluster.writeFile(key + ".csv", text.toString()))
        .requireOutput();
  }
}
