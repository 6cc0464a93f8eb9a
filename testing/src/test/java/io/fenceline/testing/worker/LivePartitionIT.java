package io.fenceline.testing.worker;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Compares streams with batch while the hosts of their partitions fail. The ticks are imported with
 * known times that reach into the future, and are enough for old revisions to be read from
 * segments.
 */
@Timeout(600)
class LivePartitionIT {

  private static final int KEY_COUNT = 1_500;
  private static final int ROW_COUNT = 450_000;
  private static final Duration PAST = Duration.ofMinutes(10);
  private static final Duration FUTURE = Duration.ofMinutes(5);
  private static final String WATCHLIST =
      """
      input ticks %s
      bar 500ms
      output last_price = latest(ticks.price, 8h)
      output variance = ts_sum(sum(pow(ticks.price - previous(ticks.price, 8h), 2)), %d, min_count = 1)
      """;

  /** Its lookback is too long for the hosts, so it starts from bar blocks. */
  private static final String LONG_LOOKBACK =
      """
      input ticks
      bar 200ms
      window 1s
      output volume = cs_sum(ts_sum(sum(ticks.price), 2900, min_count = 1))
      """;

  private final Map<String, String> flowsByRunId = new LinkedHashMap<>();
  private TestCluster cluster;
  private FencelineClient client;

  @BeforeEach
  void startCluster() {
    cluster = TestCluster.builder().coordinators(1).workers(3).start();
    client = cluster.getClient();
    cluster.runCli("import", "ticks", writeTicks(Instant.now().minus(PAST))).requireOutput();
    client.openDataset("ticks");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void streamsEqualBatchWhileEveryHostFailsInTurn() {
    startStream(WATCHLIST.formatted("keys [\"S0\", \"S3\", \"S1400\", \"quiet\", \"absent\"]", 5));
    startStream(LONG_LOOKBACK);
    awaitProgress();
    startStream(WATCHLIST.formatted("keys [\"S0\", \"S7\"]", 200));
    awaitProgress();

    for (NodeProcess worker : cluster.listNodes(NodeRole.WORKER)) {
      worker.kill();
      startStream(WATCHLIST.formatted("", 20 + flowsByRunId.size()));
      awaitProgress();
      cluster.startNode(worker);
    }
    NodeProcess paused = cluster.listNodes(NodeRole.WORKER).getFirst();
    paused.pause();
    awaitProgress();
    paused.resume();
    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
    cluster.startAllNodes();
    awaitProgress();

    StreamChecks.assertStreamsEqualBatch(client, flowsByRunId);
  }

  private void startStream(String flow) {
    Run run = client.submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build());
    flowsByRunId.put(run.runId(), flow);
  }

  private void awaitProgress() {
    StreamChecks.awaitProgress(client, flowsByRunId.keySet());
  }

  /** One tick in ten revises or cancels an earlier one, of any age. */
  private Path writeTicks(Instant startTime) {
    var random = new SplittableRandom(1);
    long intervalMillis = PAST.plus(FUTURE).toMillis() / ROW_COUNT;
    var text = new StringBuilder("symbol,event_time,known_time,record_id,deleted,price\n");
    text.append("quiet,%1$s,%1$s,0,false,7\n".formatted(startTime));
    for (int row = 1; row < ROW_COUNT; row++) {
      boolean isRevision = random.nextInt(10) == 0;
      int id = isRevision ? row - (int) Math.pow(row, random.nextDouble()) : row;
      int key = (int) (KEY_COUNT * Math.pow(new SplittableRandom(id).nextDouble(), 4));
      text.append(
          "S%d,%s,%s,%d,%b,%d\n"
              .formatted(
                  key,
                  startTime.plusMillis(id * intervalMillis),
                  startTime.plusMillis(row * intervalMillis),
                  id,
                  isRevision && random.nextInt(4) == 0,
                  random.nextInt(1_000)));
    }
    return cluster.writeFile("ticks.csv", text.toString());
  }
}
