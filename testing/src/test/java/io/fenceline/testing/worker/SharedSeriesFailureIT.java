package io.fenceline.testing.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A series that two streams share covers all keys, and one that neither reads makes it fail. */
@Timeout(300)
class SharedSeriesFailureIT {
  private static final int JOIN_COUNT = 40;

  /** With that many joins, this many rows of one bar exceed half of the worker's heap. */
  private static final int HUGE_ROW_COUNT = 200_000;

  private static final int HEAP_MEGABYTES = 512;

  @Test
  void streamsContinueAloneAndEqualBatch() {
    try (TestCluster cluster =
        TestCluster.builder()
            .coordinators(1)
            .workers(1)
            .workerHeapMegabytes(HEAP_MEGABYTES)
            .start()) {
      FencelineClient client = cluster.getClient();
      cluster
          .runCli("import", "ticks", cluster.writeFile("ticks.csv", formatTicks()))
          .requireOutput();
      client.openDataset("ticks");

      Map<String, String> flowsByRunId = new LinkedHashMap<>();
      for (String key : List.of("A", "B")) {
        String flow = formatFlow(key);
        Run run = client.submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build());
        flowsByRunId.put(run.runId(), flow);
        StreamChecks.awaitProgress(client, flowsByRunId.keySet());
      }

      assertThat(cluster.listNodes(NodeRole.WORKER).getFirst().getLogFile())
          .content()
          .contains("continues alone");
      StreamChecks.assertStreamsEqualBatch(client, flowsByRunId);
    }
  }

  private static String formatFlow(String key) {
    return """
    input ticks keys ["%s"]
    bar 1s
    delay 0s
    output x = ts_sum(sum(%s), 900, min_count = 1)
    """
        .formatted(
            key,
            IntStream.rangeClosed(1, JOIN_COUNT)
                .mapToObj("previous(ticks.price, %ds)"::formatted)
                .collect(Collectors.joining(" + ")));
  }

  private static String formatTicks() {
    Instant time = Instant.now().minusSeconds(10);
    var text = new StringBuilder("symbol,event_time,known_time,record_id,price\n");
    for (int row = 0; row < HUGE_ROW_COUNT + 20; row++) {
      String key = row < 10 ? "A" : row < 20 ? "B" : "huge";
      text.append("%s,%2$s,%2$s,%3$d,%3$d\n".formatted(key, time, row));
    }
    return text.toString();
  }
}
