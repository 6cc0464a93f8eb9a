package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.NodeContext;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.protocol.tier.TierState;
import io.fenceline.testing.bucket.TestBucket;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A test cluster that moves its blobs under {@code prefix} of a bucket. */
record TieredCluster(TestCluster cluster, TestBucket bucket, String prefix)
    implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Starts a cluster that has never run. */
  static TieredCluster start(
      TestCluster cluster, TestBucket bucket, String prefix, Duration moveAfter)
      throws IOException {

    cluster.getDirectory().writeTierSettings(bucket.createSettings(prefix, moveAfter));
    cluster.startAllNodes();
    return new TieredCluster(cluster, bucket, prefix);
  }

  long sumStoreMetric(String name) {
    return cluster.listNodes(NodeRole.STORE).stream()
        .mapToLong(store -> cluster.readMetric(store, name))
        .sum();
  }

  List<TierState> listStates() {
    NodeContext context = cluster.getContext();
    return context.getConfig().listGroupIds().stream()
        .map(groupId -> context.getGroupClient().call(new TierQuery.GetTierState(groupId)))
        .toList();
  }

  Map<String, Long> listObjects() {
    return bucket.listObjects(prefix + "/");
  }

  /** Waits until no store has a blob, and the bucket has exactly the committed objects. */
  void awaitAllMoved() {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          assertThat(sumStoreMetric("blob_count")).isZero();
          assertThat(listObjects().values().stream().mapToLong(Long::longValue).sum())
              .isEqualTo(listStates().stream().mapToLong(TierState::objectByteCount).sum());
        });
  }

  /**
   * Imports {@code rowCount} random prices into a new dataset, seals 3 days of it, and returns its
   * export.
   */
  String importPrices(String dataset, int rowCount) {
    var random = new SplittableRandom(dataset.hashCode());
    String rows =
        IntStream.range(0, rowCount)
            .mapToObj(key ->
                "K%d,2024-01-01T00:00Z,2024-01-01T00:00Z,%s\n"
                    .formatted(key % 1_000, random.nextDouble()))
            .collect(Collectors.joining("", "symbol,event_time,known_time,price\n", ""));
    cluster
        .runCli("import", dataset, cluster.writeFile(dataset + ".csv", rows), "--repeats=records")
        .requireOutput();
    cluster.runCli("snapshot", "seal", dataset, "--frontier=2024-01-04").requireOutput();
    String export = exportDataset(dataset).requireOutput();
    assertThat(export).hasLineCount(1 + rowCount);
    return export;
  }

  CliResult exportDataset(String dataset) {
    return cluster.runCli("dataset", "export", dataset);
  }

  @Override
  public void close() {
    cluster.close();
  }
}
