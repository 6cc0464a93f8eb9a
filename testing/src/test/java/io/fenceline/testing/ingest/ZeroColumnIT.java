package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A column with only zeros and nulls gets its type from a later delivery. */
class ZeroColumnIT {
  private static final AtomicInteger FILE_COUNT = new AtomicInteger();
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.builder()
            .withoutFaults()
            .coordinators(1)
            .stores(1)
            .workers(1)
            .gateways(1)
            .start();
  }

  @ParameterizedTest
  @CsvSource({
    "identifier, , 9007199254740993, , int64, 0",
    "code, , 037833100, string, string, 0",
    "word, int64, T1, string, string, 0",
    "flag, , true, boolean, boolean, false"
  })
  void changesTheTypeAndKeepsEarlierSnapshots(
      String dataset, String firstType, String value, String laterType, String type, String zero) {
    importRow(dataset, 1, "0", listTypeFlags(firstType)).requireOutput();
    importRow(dataset, 2, "").requireOutput();
    String snapshotId = cluster.runCli("snapshot", "seal", dataset).requireOutput();
    String export = Recordings.exportDataset(cluster, dataset);

    CliResult result = importRow(dataset, 3, value, listTypeFlags(laterType));
    result.requireOutput();
    importRow(dataset, 4, value).requireOutput();
    cluster.runCli("dataset", "compact", dataset).requireOutput();

    assertThat(result.stderr()).contains("'x' had only zeros and nulls, and is now " + type);
    assertThat(exportValues(dataset)).containsExactly(zero, "", value, value);
    assertThat(
            cluster.runCli("dataset", "export", dataset, "--snapshot", snapshotId).requireOutput())
        .isEqualTo(export);
    cluster.runCli("dataset", "revert", dataset, "--to", snapshotId).requireOutput();
    assertThat(Recordings.exportDataset(cluster, dataset)).isEqualTo(export);
  }

  @Test
  void keepsTheTypeOfAColumnWithAValueAndAfterARefusedFile() {
    importRow("kept", 1, "0").requireOutput();
    assertThat(importRow("kept", 2, "T1").stderr()).contains("--type COLUMN=string");
    assertThat(importRow("kept", 99, "T1", "--type=x=string").stderr()).contains("2024-01-99");
    importRow("kept", 2, "5").requireOutput();

    assertThat(importRow("kept", 3, "T1", "--type=x=string").stderr())
        .contains("SCHEMA_MISMATCH", "Only a column of zeros and nulls");
    assertThat(importRow("kept", 3, "9007199254740993").stderr()).contains("identifier");
    assertThat(exportValues("kept")).containsExactly("0", "5");
  }

  @Test
  void stopsStreamsOnlyOnRequestAndComputesWithTheNewType() {
    importRow("halts", 1, "0").requireOutput();
    cluster.runCli("snapshot", "seal", "halts").requireOutput();
    Path numbers = writeFlow("numbers", "halts", "last(halts.x)");
    cluster.runCli("dataset", "open", "halts").requireOutput();
    cluster.runCli("live", "start", numbers).requireOutput();
    importRow("halts", 2, "0").requireOutput();
    List<String> visibleTimes = Recordings.exportColumn(cluster, "halts", "visible_time");

    assertThat(importRow("halts", 3, "T1", "--type=x=string").stderr()).contains("--stop-streams");
    importRow("halts", 3, "T1", "--type=x=string", "--stop-streams").requireOutput();
    importRow("halts", 4, "0").requireOutput();

    assertThat(Recordings.exportColumn(cluster, "halts", "visible_time"))
        .startsWith(visibleTimes.toArray(String[]::new));
    Path words = writeFlow("words", "halts as stated", "sum(if(halts.x == \"0\", 1, 0))");
    cluster.runCli("run", words, "--to", "2024-01-04T00:00Z").requireOutput();
    assertThat(cluster.runCli("results", "get", "words@1").requireOutput().lines().skip(1))
        .extracting(line -> line.substring(line.lastIndexOf(',') + 1))
        .containsExactly("1.0", "1.0", "0.0");
  }

  @Test
  void needsAWriterAndAClosedFeed() {
    Path rows = cluster.writeFile("feed.csv", "symbol,event_time,x\nA,2024-01-01T10:00Z,0\n");
    cluster.runCli("feed", "send", "fed", rows, "--repeats=revisions").requireOutput();
    Path config = cluster.writeFile("dave.json", "");
    cluster.runCli("user", "add", "dave", "--role=producer", "--output", config).requireOutput();

    assertThat(importRow("fed", 2, "T1", "--type=x=string").stderr()).contains("dataset close fed");
    cluster.runCli("dataset", "close", "fed").requireOutput();
    List<Object> arguments =
        List.of("import", "fed", writeRow(2, "T1"), "--type=x=string", "--config", config);
    assertThat(CliResult.runCommand(InputStream.nullInputStream(), arguments).stderr())
        .contains("PERMISSION_DENIED");
    importRow("fed", 2, "T1", "--type=x=string", "--backfill").requireOutput();

    assertThat(exportValues("fed")).containsExactly("0", "T1");
  }

  private static Path writeFlow(String name, String input, String expression) {
    return cluster.writeFile(
        name + ".flow",
        "flow %s\ninput %s\nbar 1d\noutput y = %s\n".formatted(name, input, expression));
  }

  private static List<String> exportValues(String dataset) {
    return Recordings.exportColumn(cluster, dataset, "x").stream()
        .map(cell -> cell.replace("\"", ""))
        .toList();
  }

  private static String[] listTypeFlags(String type) {
    return Stream.ofNullable(type).map(name -> "--type=x=" + name).toArray(String[]::new);
  }

  private static Path writeRow(int day, String value) {
    return cluster.writeFile(
        FILE_COUNT.incrementAndGet() + ".csv",
        "symbol,event_time,known_time,x\nA,2024-01-%1$02dT10:00Z,2024-01-%1$02dT11:00Z,%2$s\n"
            .formatted(day, value));
  }

  private static CliResult importRow(String dataset, int day, String value, String... flags) {
    return cluster.runCli(
        Stream.concat(Stream.of("import", dataset, writeRow(day, value)), Stream.of(flags))
            .toArray());
  }
}
