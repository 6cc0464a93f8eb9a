package io.fenceline.testing.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The header options, and Brotli pages, reach a gateway from the clients. */
class FileLayoutIT {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withoutFaults().coordinators(1).workers(0).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void commandLineNamesTheColumnsOfAFileWithoutAHeader() {
    Path file = cluster.writeFile("rows.csv", "\"A \",2024-01-02T00:00Z,$12.50\n");

    assertThat(cluster.runCli("import", "rows", file, "--known-delay=0s").stderr())
        .contains("no header", "--column-names");
    cluster
        .runCli("import", "rows", file, "--known-delay=0s", "--column-names=symbol,event_time,x")
        .requireOutput();

    assertThat(Recordings.exportDataset(cluster, "rows"))
        .endsWith("\nA,2024-01-02T00:00:00Z,2024-01-02T00:00:00Z,0,false,12.5");
  }

  @Test
  void commandLineImportsBrotliParquet() {
    Path file = Path.of("../ingest/src/test/resources/formats/brotli.parquet").toAbsolutePath();

    cluster.runCli("import", "brotli", file, "--timezone=UTC").requireOutput();

    assertThat(Recordings.exportDataset(cluster, "brotli")).contains("09:30:00.25");
  }

  @Test
  void javaClientSkipsAUnitsRowAndReportsAnIdentifier() {
    ReadOptions options = ReadOptions.fromJson("{\"header_rows\": 2}");
    var request = ImportRequest.of("orders").withOptions(options).withKnownDelay("0s");
    String header = "symbol,event_time,size\n,,shares\n";
    Path first = cluster.writeFile("first.csv", header + "A,2024-01-02T00:00Z,5\n");
    Path second = cluster.writeFile("second.csv", header + "A,2024-01-03T00:00Z,007\n");

    cluster.getClient().importFiles(request, List.of(first));

    assertThatThrownBy(() -> cluster.getClient().importFiles(request, List.of(second)))
        .hasMessageContaining("second.csv, line 3, column 'size': '007' resembles an identifier");
    assertThat(Recordings.exportColumn(cluster, "orders", "size")).containsExactly("5");
  }
}
