package io.fenceline.cli.demo;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.TaskAttempt;
import io.fenceline.core.Directories;
import io.fenceline.node.config.ClusterDirectory;
import io.fenceline.node.config.NodeCounts;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A local cluster that is killed and deleted on close, or when this process is interrupted. */
final class DemoCluster implements AutoCloseable {
  private static final NodeCounts NODE_COUNTS = new NodeCounts(3, 3, 1, 3);
  private static final int GATE_SHARD_COUNT = 2;

  private final LocalCluster cluster;
  private final Thread shutdownHook = new Thread(this::deleteCluster);

  DemoCluster() throws IOException {
    var directory = new ClusterDirectory(Files.createTempDirectory("fenceline-demo-"));
    LocalCluster.initialize(directory, NODE_COUNTS, GATE_SHARD_COUNT);
    // The optimizing compiler would cost these short-lived processes more than it saves.
    var options =
        new LocalCluster.ExtraOptions(
            List.of("-XX:TieredStopAtLevel=1"),
            LocalCluster.ExtraOptions.createTemporary().arguments());
    cluster = new LocalCluster(directory, null, _ -> options);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Starts the nodes that are not running. */
  void startNodes() {
    cluster.start();
  }

  FencelineClient createClient() {
    return new FencelineClient(ClientConfig.read(cluster.getDirectory().getClientConfigFile()));
  }

  Path getDirectory() {
    return cluster.getDirectory().path();
  }

  NodeProcess getWorker(TaskAttempt attempt) {
    return cluster.listNodes().stream()
        .filter(node -> node.getNodeId().name().equals(attempt.workerId()))
        .findFirst()
        .orElseThrow();
  }

  @Override
  public void close() {
    deleteCluster();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private synchronized void deleteCluster() {
    if (Files.exists(getDirectory())) {
      cluster.kill();
      Directories.deleteRecursively(getDirectory());
    }
  }
}
