package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.testing.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportTimesIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withoutFaults().coordinators(1).gateways(1).workers(1).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void theDailyRecipeGivesEachSessionsClose() {
    importFile(
        "daily",
        cluster.writeFile("ABC.csv", "Date,Close\n2024-11-27,10\n2024-11-29,12\n2024-12-02,15\n"),
        "--key-from-filename --event-time Date --timezone America/New_York --session-close XNYS"
            + " --known-delay 0s");
    cluster.runCli("snapshot", "seal", "daily").requireOutput();
    Path flow =
        cluster.writeFile(
            "daily.flow",
            "flow daily\ninput daily\ncalendar XNYS\nbar 1d\noutput close = last(daily.Close)\n");

    String runId = cluster.runCli("run", flow).requireOutput().strip();

    assertThat(cluster.runCli("results", "get", runId).requireOutput().lines().skip(1))
        .containsExactly(
            "2024-11-27T21:00:00Z,2024-11-27T21:00:00Z,ABC,10.0",
            "2024-11-29T18:00:00Z,2024-11-29T18:00:00Z,ABC,12.0",
            "2024-12-02T21:00:00Z,2024-12-02T21:00:00Z,ABC,15.0");
  }

  @Test
  void readsDatesAsTheClosesOfAnAddedCalendar() {
    Path calendar =
        cluster.writeFile("xlon.csv", "open,close\n2024-01-02T08:00Z,2024-01-02T16:30Z\n");
    cluster.runCli("calendar", "add", "XLON", calendar).requireOutput();

    importFile(
        "london",
        cluster.writeFile("london.csv", "symbol,event_time\nA,2024-01-02\n"),
        "--session-close XLON --known-delay 15m");

    assertThat(Recordings.exportDataset(cluster, "london"))
        .contains("A,2024-01-02T16:30:00Z,2024-01-02T16:45:00Z");
  }

  @Test
  void refusesOneKeyFromTheDirectoriesOfTwoSeries(@TempDir Path directory) throws IOException {
    var options = ReadOptions.fromJson("{\"key_from_filename\": true, \"timezone\": \"UTC\"}");
    var request = ImportRequest.of("eod").withOptions(options).withKnownDelay("1d");
    List<String> names =
        List.of(
            "ACME/2023/adj.csv",
            "ACME/2024/adj.csv",
            "old/ABC.csv",
            "new/ABC.csv",
            "symbol=adj/adj.csv",
            "BOLT/adj.csv");
    List<Path> files = names.stream().map(directory::resolve).toList();
    for (int index = 0; index < files.size(); index++) {
      Files.createDirectories(files.get(index).getParent());
      Files.writeString(files.get(index), "event_time,x\n2024-01-0%d,1\n".formatted(index + 1));
    }

    for (Path file : files.subList(0, files.size() - 1)) {
      assertThat(cluster.getClient().importFiles(request, List.of(file)).rowCount()).isOne();
    }

    assertThatThrownBy(() -> cluster.getClient().importFiles(request, List.of(files.getLast())))
        .hasMessageContainingAll("ACME", "the same key 'adj'", "symbol=adj");
    assertThat(cluster.getClient().importFiles(request, List.of(files.getFirst())).rowCount())
        .isZero();
  }

  @Test
  void keepsAVintageThatRestoresAnEarlierValue() {
    var options =
        ReadOptions.fromJson(
            "{\"timezone\": \"UTC\", \"known_time_from_filename\": \"_([0-9-]+)\"}");
    var request = ImportRequest.of("sales").withOptions(options).withRepeats(Repeats.REVISIONS);
    String prefix = "symbol,event_time,value\nA,2024-01-06,";
    List<Path> files =
        List.of(
            cluster.writeFile("sales_2024-01-10.csv", prefix + 5),
            cluster.writeFile("sales_2024-01-17.csv", prefix + 7),
            cluster.writeFile("sales_2024-01-24.csv", prefix + 5));

    assertThat(cluster.getClient().importFiles(request, files).rowCount()).isEqualTo(3);
    assertThat(cluster.getClient().importFiles(request, files).rowCount()).isZero();
    assertThat(Recordings.exportColumn(cluster, "sales", "known_time"))
        .containsExactly(
            "2024-01-10T23:59:59.999999999Z",
            "2024-01-17T23:59:59.999999999Z",
            "2024-01-24T23:59:59.999999999Z");
  }

  @Test
  void readsEqualContentWithAnotherKnownAtAsAnotherVintage() {
    String prefix = "symbol,event_time,value\nA,2024-01-06,";
    String flags = "--timezone UTC --repeats revisions --known-at 2024-01-";

    importFile("latest", cluster.writeFile("latest.csv", prefix + 5), flags + 10);
    importFile("latest", cluster.writeFile("latest.csv", prefix + 7), flags + 17);
    importFile("latest", cluster.writeFile("latest.csv", prefix + 5), flags + 24);

    assertThat(Recordings.exportColumn(cluster, "latest", "value")).containsExactly("5", "7", "5");
  }

  private static void importFile(String dataset, Path file, String flags) {
    Stream<Object> command = Stream.of("import", dataset, file);
    cluster.runCli(Stream.concat(command, Stream.of(flags.split(" "))).toArray()).requireOutput();
  }
}
