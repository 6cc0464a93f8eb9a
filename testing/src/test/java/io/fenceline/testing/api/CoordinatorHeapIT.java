package io.fenceline.testing.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.node.launcher.LocalCluster.ExtraOptions;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.TestCluster;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requests whose stored data would not fit a small coordinator all at once. */
@Timeout(900)
class CoordinatorHeapIT {
  @AutoClose
  private final TestCluster cluster =
      ApiCluster.createSmallCluster()
          .workers(0)
          .extraOptions(node ->
              node.role() == NodeRole.COORDINATOR
                  ? new ExtraOptions(
                      List.of("-Xms96m", "-Xmx96m", "-XX:G1HeapRegionSize=1m"), List.of())
                  : ExtraOptions.NONE)
          .start();

  @Test
  void restartsWithManyGenerationsOfAWideDataset() {
    String header =
        IntStream.range(0, 4_000)
            .mapToObj(index -> "x".repeat(240) + index)
            .collect(Collectors.joining(",", "symbol,event_time,known_time,", "\n"));
    String row = "A,2024-01-01T00:00Z,2024-01-01T00:00Z" + ",1".repeat(4_000);
    cluster.runCli("import", "wide", cluster.writeFile("wide.csv", header + row)).requireOutput();
    String snapshotId = cluster.runCli("snapshot", "seal", "wide").requireOutput();
    for (int count = 0; count < 90; count++) {
      cluster.runCli("dataset", "revert", "wide", "--to", snapshotId).requireOutput();
    }

    cluster.restartNode(cluster.getNode("coordinator-1"));

    assertThat(
            cluster
                .runCli("dataset", "export", "wide", "--snapshot", snapshotId)
                .requireOutput()
                .lines()
                .count())
        .isEqualTo(2);
  }

  @Test
  void holdsManyWideDatasets() {
    var schema =
        new Schema(
            IntStream.range(0, 4_000)
                .mapToObj(index -> new Schema.Column("factor_" + index, ColumnType.FLOAT64))
                .toList());
    var groups = cluster.getContext().getGroupClient();
    for (int index = 0; index < 250; index++) {
      String name = "wide" + index;
      groups.call(new CatalogCommand.OpenProducer(name, schema, "feed", "session", false));
      groups.call(new CatalogCommand.SealSnapshot(List.of(name), null));
    }

    assertThat(cluster.getClient().getDataset("wide0").columns()).isEqualTo(schema.columns());
    assertThat(groups.call(new CatalogQuery.GetSealedDataset(null, "wide1")).schema())
        .isEqualTo(schema);
  }

  @Test
  void refusesALongSessionId() {
    var response =
        ApiCluster.sendRequest(
            cluster,
            ApiCluster.readConfig(cluster).token(),
            "POST",
            "/v1/datasets/ticks/producers/feed/open",
            "{\"session_id\": \"%s\"}".formatted("x".repeat(1_025)));

    assertThat(response.body()).contains("INVALID_ARGUMENT", "session_id");
  }
}
