package io.fenceline.testing.faults.inject;

import io.fenceline.core.Futures;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.MembershipProtocol.GetMetrics;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.agent.NodeConditions;
import io.fenceline.transport.Address;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** A local cluster whose nodes run the fault agent behind a {@link ProxyNetwork}. Thread-safe. */
final class FaultCluster implements Closeable {
  /** A node listens here, at the port that its proxy has on 127.0.0.1. */
  private static final String LISTEN_HOST = "127.0.0.2";

  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  /** Peers notice a restarted store within a heartbeat and a round of repair. */
  private static final Duration REPAIR_START_DELAY = Duration.ofSeconds(3);

  private final ProxyNetwork network = new ProxyNetwork();
  private final Path logDirectory;
  private final TestCluster cluster;

  FaultCluster(TestCluster.Builder builder, Path logDirectory) {
    this.logDirectory = logDirectory;
    cluster =
        builder
            .withFaultAgent(NodeConditions.HEALTHY)
            .extraOptions(FaultCluster::createOptions)
            .create();
  }

  void startNodes() throws IOException {
    for (NodeProcess node : cluster.listNodes()) {
      network.startProxy(
          node.toString(), node.getSpec().address(), getListenAddress(node.getSpec()));
    }
    cluster.startAllNodes();
  }

  TestCluster getCluster() {
    return cluster;
  }

  ProxyNetwork getNetwork() {
    return network;
  }

  /** Starts the node if needed, and waits until it serves requests and, as a coordinator, votes. */
  void recoverNode(NodeProcess node) {
    cluster.getLauncher().startNodes(List.of(node));
    switch (node.getSpec().role()) {
      case COORDINATOR -> awaitZero(node, "recovering_group_count");
      case GATEWAY -> cluster.getLauncher().awaitReady(List.of(node));
      case STORE, WORKER -> awaitMetrics(node, "metrics", _ -> true);
    }
  }

  /** Waits as docs/operations.md requires before another store may lose data. */
  void awaitRepair() {
    Futures.sleep(REPAIR_START_DELAY);
    cluster.listNodes(NodeRole.STORE).forEach(store -> awaitZero(store, "repair_pending_count"));
  }

  /** Returns false if {@code condition} did not hold within {@code timeout}. */
  static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > timeout.toNanos()) {
        return false;
      }
      Futures.sleep(Duration.ofMillis(50));
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    try (network;
        cluster) {
      for (NodeProcess node : cluster.listNodes()) {
        if (Files.exists(node.getLogFile())) {
          Files.move(
              node.getLogFile(),
              logDirectory.resolve(node + ".log"),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
  }

  /** A starting node answers before it has the metric, which must not count as 0. */
  private void awaitZero(NodeProcess node, String metricName) {
    awaitMetrics(node, metricName + "=0", metrics -> metrics.getOrDefault(metricName, -1L) == 0);
  }

  private void awaitMetrics(
      NodeProcess node, String description, Predicate<Map<String, Long>> condition) {
    BooleanSupplier probe =
        () ->
            cluster
                .getContext()
                .getTransport()
                .send(node.getSpec().address(), new GetMetrics())
                .thenApply(condition::test)
                .exceptionally(_ -> !node.isRunning())
                .join();
    if (!waitUntil(probe, RECOVERY_TIMEOUT)) {
      throw new IllegalStateException(
          "%s did not report %s within %s".formatted(node, description, RECOVERY_TIMEOUT));
    }
  }

  private static ExtraOptions createOptions(NodeSpec node) {
    return new ExtraOptions(
        List.of("-Xmx512m"),
        List.of("--listen=" + getListenAddress(node), "--snapshot-entries=200"));
  }

  private static Address getListenAddress(NodeSpec node) {
    return new Address(LISTEN_HOST, node.address().port());
  }
}
