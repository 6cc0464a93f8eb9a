package io.fenceline.testing.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The workers' heaps are so small that a few thousand keys exceed them. */
@Timeout(300)
class WorkerMemoryIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).slots(2).workerHeapMegabytes(128).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** The gateway takes the largest input's keys for the flow's, but these have none in common. */
  @Test
  void splitsTaskWithMoreKeysThanEstimated() {
    List.of("a", "b", "c", "d").forEach(name -> importPrices(name, 1_000, 1));

    double total =
        runFlow(
            """
            flow wide
            input a
            input b
            input c
            input d
            bar 1d
            let x = coalesce(last(a.price), last(b.price), last(c.price), last(d.price))
            output total = cs_sum(ts_sum(x, 700, min_count = 1))
            """);

    assertThat(total).isEqualTo(4 * 999 * 1_000 / 2.0);
    assertThat(cluster.listNodes(NodeRole.WORKER))
        .allMatch(NodeProcess::isRunning)
        .anyMatch(worker -> worker.readLogTail().contains("is planned again"));
  }

  @Test
  void restartedWorkersKeepTheirDiskCache() {
    importPrices("large", 5_000, 60);
    String flow = "flow f\ninput large\nbar 1d\noutput total = cs_sum(%s(large.price))";
    runFlow(flow.formatted("last"));
    long byteCount = sumDiskCacheBytes();
    assertThat(byteCount).isPositive();

    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
    cluster.startAllNodes();

    assertThat(sumDiskCacheBytes()).isGreaterThanOrEqualTo(byteCount);
    assertThat(runFlow(flow.formatted("sum"))).isEqualTo(60 * 4_999 * 5_000 / 2.0);
  }

  /** Gives key k {@code rowCount} records on one day, each with the price k. */
  private static void importPrices(String name, int keyCount, int rowCount) {
    var random = new SplittableRandom(1);
    var text = new StringBuilder("symbol,event_time,known_time,price\n");
    for (int row = 0; row < keyCount * rowCount; row++) {
      Instant time =
          Instant.parse("2024-01-02T12:00:00Z")
              .plusNanos(1_000_000L * row + random.nextInt(1_000_000));
      text.append("%1$s%2$d,%3$s,%3$s,%2$d\n".formatted(name, row % keyCount, time));
    }
    cluster
        .runCli("import", name, cluster.writeFile(name + ".csv", text.toString()))
        .requireOutput();
  }

  /** Returns the run's last value. */
  private static double runFlow(String flow) {
    cluster.getClient().sealSnapshot(List.of(), Instant.parse("2024-01-03T00:00:00Z"));
    Run run = cluster.getClient().runFlow(RunRequest.builder(flow).build()).checkNotFailed();
    String rows = cluster.runCli("results", "get", run.runId()).requireOutput();
    return Double.parseDouble(rows.substring(rows.lastIndexOf(',') + 1));
  }

  private static long sumDiskCacheBytes() {
    return cluster.listNodes(NodeRole.WORKER).stream()
        .mapToLong(worker -> cluster.readMetric(worker, "disk_cache_bytes"))
        .sum();
  }
}
