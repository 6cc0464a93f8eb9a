package io.fenceline.testing.ingest;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Reads what a cluster has recorded. */
final class Recordings {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private Recordings() {}

  /** Seals the dataset and returns its export as CSV. */
  static String exportDataset(TestCluster cluster, String dataset) {
    ContentHash snapshotId = cluster.getClient().sealSnapshot(List.of(dataset), null).snapshotId();
    return cluster.runCli("dataset", "export", dataset, "--snapshot", snapshotId).requireOutput();
  }

  /** Returns one column of every version, in append order. No cell may contain a comma. */
  static List<String> exportColumn(TestCluster cluster, String dataset, String column) {
    List<List<String>> rows =
        exportDataset(cluster, dataset).lines().map(line -> List.of(line.split(",", -1))).toList();
    int index = rows.getFirst().indexOf(column);
    return rows.stream().skip(1).map(row -> row.get(index)).toList();
  }

  static int countSegments(TestCluster cluster, String dataset) {
    ContentHash datasetId = cluster.getClient().getDataset(dataset).datasetId();
    return new CatalogClient(cluster.getContext()).getManifest(datasetId).segments().size();
  }

  /** Returns the gateway that has appended the most feed rows since it started. */
  static NodeProcess findFeedGateway(TestCluster cluster) {
    return Collections.max(
        cluster.listNodes(NodeRole.GATEWAY),
        Comparator.comparingLong(node -> cluster.readMetric(node, "feed_row_count")));
  }

  /** Waits until the dataset has more rows than it has now. */
  static void awaitGrowth(TestCluster cluster, String dataset) {
    long rowCount = cluster.getClient().getDataset(dataset).rowCount();
    waitUntil(() -> cluster.getClient().getDataset(dataset).rowCount() > rowCount);
  }

  static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
        throw new AssertionError("The condition does not hold after " + TIMEOUT);
      }
      Futures.sleep(Duration.ofMillis(50));
    }
  }
}
