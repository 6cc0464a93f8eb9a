package io.fenceline.testing.api;

import static io.fenceline.testing.api.ApiCluster.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.Codec;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seals, reads and exports datasets through the command line. */
class DatasetCommandsIT {
  @AutoClose private static TestCluster cluster;

  @BeforeAll
  static void importTicks() {
    cluster = ApiCluster.createSmallCluster().withoutFaults().start();
    ApiCluster.importTicks(cluster);
  }

  @Test
  void warnsThatAFrontierDoesNotMoveBack() {
    CliResult result = cluster.runCli("snapshot", "seal", "ticks", "--frontier", "2020-01-01");

    assertThat(result.requireOutput()).isEqualTo(sealDataset("ticks"));
    assertThat(result.stderr()).contains("keeps its later frontier 2024-01-02T00:05:00Z");
  }

  @Test
  void refusesAModelInADatasetWithoutValueColumns() {
    Path file =
        cluster.writeFile(
            "events.csv",
            "symbol,event_time,known_time\nA,2024-01-02T00:00:00Z,2024-01-02T00:00:00Z\n");
    cluster.runCli("import", "events", file).requireOutput();

    assertFailure(cluster.runCli("model", "add", "events", file, "--live"), 2, "is not a model");
  }

  @Test
  void readsRecordsAsTheyWereKnown() {
    assertThat(readPrices("read", "ticks", "--as-of", "2024-01-02T00:02:29Z"))
        .containsExactly("10.0", "11.0", "20.0");
    assertThat(readPrices("read", "ticks", "--as-of", "2024-01-02T00:03:30Z"))
        .containsExactly("10.0", "25.0");
    assertThat(readPrices("history", "ticks", "--key", "A", "--event-time", "2024-01-02T00:01:30Z"))
        .containsExactly("11.0", "null");
    assertThat(readPrices("history", "ticks", "--key", "A", "--record-id", "1")).isEmpty();
    assertFailure(
        cluster.runCli("dataset", "read", "ticks", "--as-of", "2024-01-03"), 2, "BEYOND_FRONTIER");
  }

  private static List<String> readPrices(String... arguments) {
    Object[] command =
        Stream.of(List.of("dataset"), List.of(arguments), List.of("--format", "jsonl"))
            .flatMap(List::stream)
            .toArray();
    return cluster
        .runCli(command)
        .requireOutput()
        .lines()
        .map(line -> Codec.getJsonMapper().readTree(line).get("price"))
        .map(price -> price.isNull() ? "null" : Double.toString(price.asDouble()))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "jsonl", "arrow", "parquet"})
  void exportsWhatImportReadsBack(String format) {
    String versions =
        """
        symbol,event_time,known_time,record_id,deleted,price,size,halted,note
        0700,2024-01-02T00:00:02.000000001Z,2024-01-02T00:00:03Z,7,false,0.30000000000000004,9007199254740993,true,"10"
        "a,é",2024-01-02T00:00:01Z,2024-01-02T00:00:03Z,0,false,,,,
        NA,2024-01-02T00:00:01Z,2024-01-02T00:00:01Z,0,false,-1.0E-300,-1,false,""
        0700,2024-01-02T00:00:02.000000001Z,2024-01-02T00:00:03Z,7,true,,,,
        """;
    cluster
        .runCli("import", "original", cluster.writeFile("original.csv", versions))
        .requireOutput();
    Path exportFile = cluster.writeFile("export." + format, "");

    cluster
        .runCli(
            "dataset",
            "export",
            "original",
            "--snapshot",
            sealDataset("original"),
            "--output",
            exportFile)
        .requireOutput();
    // An import reads a JSON string that holds a number as that number, unless it is told the type.
    CliResult imported =
        format.equals("jsonl")
            ? cluster.runCli("import", format, exportFile, "--type", "note=string")
            : cluster.runCli("import", format, exportFile);
    imported.requireOutput();
    String copySnapshotId = sealDataset(format);
    cluster
        .runCli("import", format, cluster.writeFile("later.csv", versions.replace("2024", "2025")))
        .requireOutput();

    assertThat(cluster.runCli("dataset", "export", format, "--snapshot", copySnapshotId).stdout())
        .isEqualTo(versions);
  }

  private static String sealDataset(String name) {
    return cluster.runCli("snapshot", "seal", name).requireOutput();
  }
}
