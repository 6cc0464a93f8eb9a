package io.fenceline.benchmarks.gate;

import io.fenceline.cluster.gate.GateClient;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * Measures fenced commits through coordinator processes, and then a leader's failover and restart.
 */
@CommandLine.Command(
    name = "GateCommitBenchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class GateCommitBenchmark implements Runnable {
  private static final int GATE_SHARD_COUNT = 8;
  private static final int MIN_FAILOVER_COORDINATOR_COUNT = 3;

  @Option(names = "--coordinators", description = "The number of replicas of each shard.")
  private int coordinatorCount = 3;

  @Option(names = "--shards", description = "The number of the 8 shards that receive commits.")
  private int shardCount = 1;

  @Option(names = "--streams", description = "Concurrent streams; each has one commit in flight.")
  private int streamCount = 1_000;

  @Option(names = "--commits", description = "The number of timed commits.")
  private long commitCount = 1_000_000;

  @Option(names = "--rate", description = "Commits a second, sent open-loop; 0 sends flat out.")
  private int commitsPerSecond = 0;

  @Option(names = "--intervals", description = "The number of equal parts that are reported.")
  private int intervalCount = 5;

  @Option(names = "--warm-up", description = "The seconds of untimed commits.")
  private int warmUpSeconds = 20;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new GateCommitBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    TestCluster.Builder builder =
        TestCluster.builder()
            .forBenchmark()
            .coordinators(coordinatorCount)
            .gateShards(GATE_SHARD_COUNT)
            .stores(1)
            .gateways(1)
            .workers(0);
    try (TestCluster cluster = builder.start();
        var keeper = new LeaseKeeper(cluster.getContext().getGroupClient())) {
      List<CommitStream> streams =
          LeasedStream.openStreams(cluster.getContext(), keeper, shardCount, streamCount).stream()
              .map(stream -> new CommitStream(cluster.getContext(), stream))
              .toList();
      long warmUpEndNanos = System.nanoTime() + warmUpSeconds * Times.SECOND;
      forEachStream(
          streams,
          stream -> {
            while (System.nanoTime() < warmUpEndNanos) {
              stream.commitWindow();
            }
          });
      System.out.println(
          "publications  commits/s  p50 ms  p99 ms  max ms  coordinator CPU us/commit   live heap MB");
      for (int index = 0; index < intervalCount; index++) {
        measureInterval(cluster, streams);
      }
      NodeProcess leader = cluster.awaitLeader(GroupId.ofGateShard(0));
      if (coordinatorCount >= MIN_FAILOVER_COORDINATOR_COUNT) {
        measureFailover(leader, streams);
      } else {
        leader.kill();
      }
      measureRestart(cluster, leader);
      forEachStream(streams, CommitStream::verifyPublications);
      System.out.println("Every cursor and sampled hash is correct");
    }
  }

  private void measureInterval(TestCluster cluster, List<CommitStream> streams) {
    var latencies = new ConcurrentHistogram(3);

    long startCpuNanos = readCoordinatorCpuNanos(cluster);
    long startNanos = System.nanoTime();
    forEachStream(streams, stream -> sendCommits(stream, startNanos, latencies));
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%12d %10.0f %7.1f %7.1f %7.0f %26.1f %14d%n",
        new GateClient(cluster.getContext()).getStatistics().commitCount(),
        latencies.getTotalCount() / seconds,
        latencies.getValueAtPercentile(50) / 1e6,
        latencies.getValueAtPercentile(99) / 1e6,
        latencies.getMaxValue() / 1e6,
        (readCoordinatorCpuNanos(cluster) - startCpuNanos) / 1e3 / latencies.getTotalCount(),
        measureLiveHeapBytes(cluster) >> 20);
  }

  private void sendCommits(CommitStream stream, long startNanos, Histogram latencies) {
    long periodNanos = commitsPerSecond == 0 ? 0 : Times.SECOND * streamCount / commitsPerSecond;
    long dueNanos = startNanos + ThreadLocalRandom.current().nextLong(periodNanos + 1);
    for (long count = commitCount / intervalCount / streamCount; count > 0; count--) {
      if (periodNanos > 0) {
        Futures.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
      }
      stream.commitWindow();
      long endNanos = System.nanoTime();
      latencies.recordValue(endNanos - dueNanos);
      dueNanos = periodNanos == 0 ? endNanos : dueNanos + periodNanos;
    }
  }

  private static long measureLiveHeapBytes(TestCluster cluster) {
    NodeProcess leader = cluster.awaitLeader(GroupId.ofGateShard(0));
    long pid =
        streamCoordinators(cluster)
            .filter(node -> node.address().equals(leader.getSpec().address()))
            .findFirst()
            .orElseThrow()
            .pid();
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    try {
      Futures.await(
          new ProcessBuilder(jcmd.toString(), Long.toString(pid), "GC.run").start().onExit());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return cluster.readMetric(leader, "heap_used_bytes");
  }

  private static Stream<NodeInfo> streamCoordinators(TestCluster cluster) {
    return cluster.getContext().getNodeDirectory().getNodes(NodeRole.COORDINATOR).stream()
        .map(NodeStatus::node);
  }

  /** Kills {@code leader} while every stream commits. */
  private static void measureFailover(NodeProcess leader, List<CommitStream> streams) {
    CompletableFuture<?> kill =
        CompletableFuture.runAsync(
            leader::kill, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
    var maxLatencyNanos = new LongAccumulator(Math::max, 0);
    forEachStream(
        streams,
        stream -> {
          boolean isKilled;
          do {
            isKilled = kill.isDone();
            long startNanos = System.nanoTime();
            stream.commitWindow();
            maxLatencyNanos.accumulate(System.nanoTime() - startNanos);
          } while (!isKilled);
        });
    Futures.await(kill);
    System.out.printf(
        "The slowest commit around its leader's SIGKILL took %.0f ms%n",
        maxLatencyNanos.get() / 1e6);
  }

  private static void measureRestart(TestCluster cluster, NodeProcess leader) {
    long startNanos = System.nanoTime();
    cluster.startNode(leader);
    while (cluster.readMetric(leader, "recovering_group_count") > 0) {
      Futures.sleep(Duration.ofMillis(50));
    }
    IntStream.range(0, GATE_SHARD_COUNT)
        .mapToObj(GroupId::ofGateShard)
        .forEach(cluster::awaitLeader);
    System.out.printf(
        "A killed coordinator restarted and caught up in %.1f s%n",
        (System.nanoTime() - startNanos) / 1e9);
  }

  private static long readCoordinatorCpuNanos(TestCluster cluster) {
    return streamCoordinators(cluster)
        .mapToLong(node ->
            ProcessHandle.of(node.pid())
                .orElseThrow()
                .info()
                .totalCpuDuration()
                .orElseThrow()
                .toNanos())
        .sum();
  }

  private static void forEachStream(List<CommitStream> streams, Consumer<CommitStream> action) {
    streams.stream()
        .map(stream ->
            CompletableFuture.runAsync(() -> action.accept(stream), Thread::startVirtualThread))
        .toList()
        .forEach(Futures::await);
  }
}
