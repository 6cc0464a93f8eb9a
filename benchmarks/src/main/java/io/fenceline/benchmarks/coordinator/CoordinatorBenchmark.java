package io.fenceline.benchmarks.coordinator;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Measures 3 coordinators with 9 groups: request latency, idle cost, failover and restart. */
public final class CoordinatorBenchmark {
  private static final int REQUEST_COUNT = 3_000;
  private static final int TRIAL_COUNT = 5;
  private static final Duration IDLE_TIME = Duration.ofSeconds(10);
  private static final String KEY = "benchmark";

  private final TestCluster cluster;
  private final CatalogClient catalog;
  private long version = RegistryEntry.ABSENT;

  private CoordinatorBenchmark(TestCluster cluster) {
    this.cluster = cluster;
    catalog = new CatalogClient(cluster.getContext());
  }

  public static void main(String[] arguments) {
    try (TestCluster cluster =
        TestCluster.builder().forBenchmark().gateShards(8).stores(1).workers(0).start()) {
      new CoordinatorBenchmark(cluster).runMeasurements();
    }
  }

  private void runMeasurements() {
    measureLatency("write", this::writeEntry);
    measureLatency("linearizable read", this::verifyEntry);
    measureIdleCpu();
    measureFailover("SIGKILL", NodeProcess::kill, cluster::startNode);
    measureFailover("SIGSTOP", NodeProcess::pause, NodeProcess::resume);
  }

  /** The compare-and-set fails if an acknowledged write was lost or applied twice. */
  private void writeEntry() {
    catalog.putEntry(KEY, KEY, new byte[200], version++);
  }

  private void verifyEntry() {
    long actualVersion = catalog.findEntry(KEY, KEY).orElseThrow().version();
    if (actualVersion != version) {
      throw new IllegalStateException(
          "Read version %d; expected %d".formatted(actualVersion, version));
    }
  }

  private static void measureLatency(String name, Runnable request) {
    IntStream.range(0, 2 * REQUEST_COUNT).forEach(_ -> request.run());
    double[] millis =
        IntStream.range(0, REQUEST_COUNT)
            .mapToDouble(_ -> measureMillis(request))
            .sorted()
            .toArray();
    System.out.printf(
        "%s: p50 %.2f ms, p99 %.2f ms%n",
        name, millis[REQUEST_COUNT / 2], millis[REQUEST_COUNT * 99 / 100]);
  }

  private void measureIdleCpu() {
    Futures.sleep(IDLE_TIME);
    long startNanos = readCpuNanos();
    Futures.sleep(IDLE_TIME);
    System.out.printf(
        "idle: %.1f%% of a core for each coordinator%n",
        100.0 * (readCpuNanos() - startNanos) / IDLE_TIME.toNanos() / 3);
  }

  private long readCpuNanos() {
    return cluster.listNodes(NodeRole.COORDINATOR).stream()
        .mapToLong(node ->
            node.findProcess().orElseThrow().info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  private void measureFailover(
      String name, Consumer<NodeProcess> fault, Consumer<NodeProcess> repair) {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      NodeProcess leader = cluster.awaitLeader(GroupId.CATALOG);
      writeEntry();
      double gapMillis =
          measureMillis(() -> {
            fault.accept(leader);
            writeEntry();
          });
      double repairMillis = measureMillis(() -> repair.accept(leader));
      verifyEntry();
      System.out.printf(
          "%s of the leader: next write after %.0f ms; node back in %.0f ms%n",
          name, gapMillis, repairMillis);
      Futures.sleep(Duration.ofSeconds(1));
    }
  }

  private static double measureMillis(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    return (System.nanoTime() - startNanos) / 1e6;
  }
}
