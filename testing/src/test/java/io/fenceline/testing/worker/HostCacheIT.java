package io.fenceline.testing.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.client.cluster.CacheApi;
import io.fenceline.client.http.Empty;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.inject.FileDamage;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A recomputation fails its run if it differs from the windows that a replay has published. */
@Timeout(300)
@EnabledOnOs(OS.LINUX)
class HostCacheIT {
  private static final String FLOW =
      """
      input ticks
      bar 1s
      window 1m
      output total = ts_sum(sum(ticks.price), 600, min_count = 1)
      """;

  private static TestCluster cluster;
  private static Path directory;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).stores(1).start();
    directory = cluster.getLauncher().resolveHostCacheDirectory();
    var random = new SplittableRandom(1);
    var text = new StringBuilder("symbol,event_time,known_time,price\n");
    for (int row = 0; row < 200_000; row++) {
      Instant time = Instant.parse("2024-01-02T00:00:00Z").plusMillis(10L * row);
      text.append(
          "S%d,%2$s,%2$s,%3$s\n".formatted(random.nextInt(50), time, random.nextDouble(1, 2)));
    }
    cluster
        .runCli("import", "ticks", cluster.writeFile("ticks.csv", text.toString()))
        .requireOutput();
    cluster.getClient().sealSnapshot(List.of(), null);
    runFlow(RunRequest.builder(FLOW).setMode(Run.Mode.REPLAY));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    assertThat(directory).doesNotExist();
  }

  @Test
  void hostKeepsItsBlocksAndSegmentsWhenAllWorkersAreKilled() {
    recomputeFlow();
    assertThat(sumMetric("bar_cache_bytes")).isZero();

    cluster.listNodes(NodeRole.WORKER).forEach(NodeProcess::kill);
    cluster.startAllNodes();
    recomputeFlow();
    assertThat(sumMetric("computed_bar_block_count")).isZero();
    dropBlocks();
    recomputeFlow();

    assertThat(sumMetric("computed_bar_block_count")).isEqualTo(listFiles("BLOCK").length);
    assertThat(sumMetric("downloaded_segment_bytes")).isLessThan(100_000);
  }

  @Test
  void workerReadsTheBlocksOfAPausedOne() {
    recomputeFlow();
    NodeProcess paused = cluster.getNode("worker-1");
    NodeProcess running = cluster.getNode("worker-2");
    long oldCount = cluster.readMetric(running, "computed_bar_block_count");

    paused.pause();
    try {
      recomputeFlow();
    } finally {
      paused.resume();
    }

    assertThat(cluster.readMetric(running, "computed_bar_block_count")).isEqualTo(oldCount);
  }

  @ParameterizedTest
  @EnumSource
  void runningWorkersReplaceDamagedFiles(FileDamage damage) throws IOException {
    recomputeFlow();
    var random = new SplittableRandom(1);
    for (String kind : List.of("BLOCK", "SEGMENT")) {
      assertThat(listFiles(kind)).isNotEmpty();
      for (File file : listFiles(kind)) {
        damage.damageFile(file.toPath(), random);
      }
    }

    recomputeFlow();
    dropBlocks();
    recomputeFlow();

    assertThat(cluster.listNodes(NodeRole.WORKER)).allMatch(NodeProcess::isRunning);
  }

  private static File[] listFiles(String kind) {
    return directory.toFile().listFiles((_, name) -> name.startsWith(kind));
  }

  private static void dropBlocks() {
    cluster.getClient().getConnection().call(CacheApi.DROP_CACHES, new Empty());
  }

  private static void recomputeFlow() {
    runFlow(RunRequest.builder(FLOW).setRecompute(true));
  }

  private static void runFlow(RunRequest.Builder request) {
    assertThat(cluster.getClient().runFlow(request.build()).checkNotFailed().computedWindowCount())
        .isPositive();
  }

  private static long sumMetric(String name) {
    return cluster.listNodes(NodeRole.WORKER).stream()
        .mapToLong(worker -> cluster.readMetric(worker, name))
        .sum();
  }
}
