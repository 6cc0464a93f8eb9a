package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.Manifest;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(240)
class LateRowMergeIT {
  /** Two such imports fill a final segment, whose size falls with the column count. */
  private static final int IMPORT_ROW_COUNT = 16_000;

  private static final int COLUMN_COUNT = 100;
  private static final int COMPACTION_COUNT = 4;
  private static final Instant START = Instant.parse("2024-01-02T12:00:00Z");
  private static final String FLOW =
      "flow late\ninput trades\nbar 1s\ndelay 0s\noutput total = ts_sum(sum(trades.c0), 600, min_count = 1)\n";

  /** The third compaction widens a column, and the revert cuts through the merged late rows. */
  @Test
  void mergedLateRowsKeepExportsResultsAndReverts() {
    try (TestCluster cluster =
        TestCluster.builder()
            .withoutFaults()
            .coordinators(1)
            .stores(1)
            .gateShards(1)
            .workers(1)
            .start()) {
      FencelineClient client = cluster.getClient();
      List<ContentHash> snapshotIds = new ArrayList<>();
      List<String> exports = new ArrayList<>();

      for (int index = 0; index < 2 * COMPACTION_COUNT; index++) {
        cluster
            .runCli(
                "import",
                "trades",
                cluster.writeFile("part.csv", formatRows(index)),
                "--type=c0=" + (index < 4 ? "int64" : "float64"))
            .requireOutput();
        if (index % 2 == 1) {
          snapshotIds.add(client.sealSnapshot(List.of("trades"), null).snapshotId());
          if (index == 1 || index == 5) {
            exports.add(exportSnapshot(cluster, snapshotIds.getLast()));
          }
          client.runFlow(RunRequest.builder(FLOW).setFrom(START).build());
          await()
              .ignoreExceptions()
              .until(() -> cluster.runCli("dataset", "compact", "trades").requireOutput() != null);
        }
      }

      Manifest manifest =
          new CatalogClient(cluster.getContext())
              .getManifest(client.getDataset("trades").datasetId());
      assertThat(manifest.segments())
          .filteredOn(each -> each.statistics().isLate())
          .extracting(each -> each.statistics().rowCount())
          .containsExactly(4 * IMPORT_ROW_COUNT / 100, 4 * IMPORT_ROW_COUNT / 100);
      assertThat(exportSnapshot(cluster, snapshotIds.getFirst())).isEqualTo(exports.getFirst());

      client.runFlow(RunRequest.builder(FLOW).setFrom(START).setRecompute(true).build());

      cluster.runCli("dataset", "revert", "trades", "--to", snapshotIds.get(2)).requireOutput();
      assertThat(ContentHash.of(Recordings.exportDataset(cluster, "trades")).toString())
          .isEqualTo(exports.getLast());
    }
  }

  private static String exportSnapshot(TestCluster cluster, ContentHash snapshotId) {
    return ContentHash.of(
            cluster.runCli("dataset", "export", "trades", "--snapshot", snapshotId).requireOutput())
        .toString();
  }

  /** One row in 100 is at least 5 minutes late. */
  private static String formatRows(int importIndex) {
    var text = new StringBuilder("symbol,event_time,known_time");
    IntStream.range(0, COLUMN_COUNT).forEach(column -> text.append(",c").append(column));
    String otherValues = ",1".repeat(COLUMN_COUNT - 1);
    for (long row = (long) importIndex * IMPORT_ROW_COUNT;
        row < (importIndex + 1L) * IMPORT_ROW_COUNT;
        row++) {
      Instant knownTime = START.plusMillis(row);
      Instant eventTime = row % 100 == 50 ? knownTime.minusSeconds(300 + row % 7) : knownTime;
      text.append(
          "\nK%d,%s,%s,%d%s".formatted(row % 3, eventTime, knownTime, row % 1_000, otherValues));
    }
    return text.append('\n').toString();
  }
}
