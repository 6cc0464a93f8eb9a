package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class RepeatedRowsIT {
  private static final String HEADER = "symbol,event_time,known_time,size\n";
  private static final String FIRST_DAY = "A,2024-01-02T10:00Z,2024-01-02T10:00Z,";
  private static final String SECOND_DAY = "A,2024-01-03T10:00Z,2024-01-03T10:00Z,";

  private static TestCluster cluster;
  private static int fileCount;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().workers(0).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusesToSkipAFileThatHadOtherFlags() {
    Path file = cluster.writeFile("closes.csv", "symbol,event_time,price\nA,2024-01-02 16:00,10");
    cluster.runCli("import", "flags", file, "--timezone=UTC", "--known-delay=0s").requireOutput();

    CliResult corrected =
        cluster.runCli("import", "flags", file, "--timezone=Asia/Tokyo", "--known-delay=15m");
    CliResult repeated =
        cluster.runCli("import", "flags", file, "--timezone=UTC", "--known-delay=0s", "--backfill");

    assertThat(corrected.exitCode()).isNotZero();
    assertThat(corrected.stderr())
        .contains("--timezone was UTC and is now Asia/Tokyo", "--known-delay", "dataset revert");
    assertThat(repeated.exitCode()).isZero();
    assertThat(repeated.stderr()).contains("already imported");
  }

  @Test
  void feedsSimultaneousRecordsUnderTheRememberedRepeats() {
    Path history = writeRows(FIRST_DAY + 1, FIRST_DAY + 2);
    cluster.runCli("import", "ticks", history, "--repeats=records").requireOutput();

    for (Path batch :
        List.of(
            writeRows(SECOND_DAY + 3, SECOND_DAY + 4),
            writeRows(SECOND_DAY + 5, FIRST_DAY + 6),
            writeRows(SECOND_DAY + 7))) {
      cluster.runCli("feed", "send", "ticks", batch).requireOutput();
    }

    assertThat(Recordings.exportColumn(cluster, "ticks", "record_id"))
        .startsWith("0", "1", "0", "1");
    assertThat(readSizes("ticks")).containsExactly(1, 2, 6, 3, 4, 5, 7);
    cluster.runCli("dataset", "compact", "ticks").requireOutput();
    assertThat(readSizes("ticks")).containsExactly(1, 2, 6, 3, 4, 5, 7);
  }

  @Test
  void refusesAFeedWithoutRecordIdsOrRepeats() {
    Path rows = writeRows(FIRST_DAY + 1, FIRST_DAY + 2);

    assertThat(cluster.runCli("feed", "send", "quotes", rows).stderr()).contains("--repeats");
    assertThat(cluster.getClient().listDatasets()).noneMatch(each -> each.name().equals("quotes"));

    cluster.runCli("feed", "send", "quotes", rows, "--repeats=revisions").requireOutput();
    cluster.runCli("feed", "send", "quotes", writeRows(FIRST_DAY + 3)).requireOutput();
    assertThat(readSizes("quotes")).containsExactly(3);
    cluster.runCli("feed", "send", "quotes", rows, "--repeats=records").requireOutput();
    assertThat(readSizes("quotes")).containsExactly(3, 1, 2);
  }

  @Test
  void skipsTheSealedRowsOfAnOverlappingFile() {
    cluster.runCli("import", "daily", writeRows(FIRST_DAY + 1)).requireOutput();
    cluster.runCli("snapshot", "seal", "daily").requireOutput();

    var result =
        cluster
            .runCli("import", "daily", writeRows(FIRST_DAY + 1, SECOND_DAY + 2), "--json")
            .requireJson();

    assertThat(result.path("row_count").asInt()).isEqualTo(1);
    assertThat(result.path("skipped_row_count").asInt()).isEqualTo(1);
    assertThat(readSizes("daily")).containsExactly(1, 2);
  }

  private static Path writeRows(String... rows) {
    return cluster.writeFile("rows-" + fileCount++ + ".csv", HEADER + String.join("\n", rows));
  }

  private static List<Integer> readSizes(String dataset) {
    cluster.runCli("snapshot", "seal", dataset).requireOutput();
    String asOf = Recordings.exportColumn(cluster, dataset, "known_time").getLast();
    return Stream.of(
            cluster
                .runCli("dataset", "read", dataset, "--as-of", asOf, "--format=csv")
                .requireOutput()
                .split("\n"))
        .skip(1)
        .map(line -> Double.valueOf(line.substring(line.lastIndexOf(',') + 1)).intValue())
        .toList();
  }
}
