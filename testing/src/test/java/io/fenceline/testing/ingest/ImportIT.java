package io.fenceline.testing.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.datasets.Dataset;
import io.fenceline.client.ingest.ImportApi.BundleEntry;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.importer.ImportAuthority;
import io.fenceline.ingest.importer.Importer;
import io.fenceline.ingest.sort.Workspace;
import io.fenceline.market.MarketDataset;
import io.fenceline.market.MarketFiles;
import io.fenceline.market.MarketOptions;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ImportIT {
  private static final String HEADER = "symbol,event_time,known_time,price\n";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().coordinators(1).gateways(2).workers(0).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void readsItsOwnExportBackExactly() {
    String text =
        """
        symbol,event_time,known_time,record_id,deleted,price,code,is_open,note
        NA,2024-01-02T00:00:00.000000001Z,2024-01-03T00:00:00Z,-5,false,0.1,"10",true,""
        " 07,00",2024-01-01T00:00:00Z,2024-01-03T00:00:00Z,0,false,1e300,"null",,"a ""b""
        c"
        NA,2024-01-02T00:00:00.000000001Z,2024-01-03T00:00:00Z,-5,true,,,false,
        """;
    importText("original", text).requireOutput();
    String export = Recordings.exportDataset(cluster, "original");

    importText("copy", export).requireOutput();

    assertThat(Recordings.exportDataset(cluster, "copy")).isEqualTo(export);
    assertThat(export).contains(text.lines().limit(2).toList());
    assertThat(cluster.getClient().getDataset("copy").columns())
        .isEqualTo(cluster.getClient().getDataset("original").columns());
  }

  @Test
  void refusesAllFilesForOneBadRow() {
    Path good = cluster.writeFile("good.csv", HEADER + formatRow("A", 1, "1"));
    Path bad =
        cluster.writeFile("bad.csv", HEADER + formatRow("A", 2, "2") + formatRow("A", 3, "3x"));

    CliResult result = cluster.runCli("import", "atomic", good, bad);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("bad.csv, line 3, column 'price': '3x'");
    assertThat(cluster.getClient().listDatasets()).map(Dataset::name).doesNotContain("atomic");
  }

  @Test
  void acceptsSealedHistoryOnlyAsARepeatOrABackfill() {
    String sealed = HEADER + formatRow("A", 5, "1");
    String late = HEADER + formatRow("B", 4, "2");
    importText("sealed", sealed).requireOutput();
    String export = Recordings.exportDataset(cluster, "sealed");
    ContentHash snapshotId = cluster.getClient().sealSnapshot(List.of("sealed"), null).snapshotId();
    Dataset before = cluster.getClient().getDataset("sealed");

    assertThat(importText("sealed", sealed).stderr()).contains("already imported");
    assertThat(importText("sealed", late).stderr()).contains("line 2", "--backfill");
    assertThat(cluster.getClient().getDataset("sealed")).isEqualTo(before);
    importText("sealed", late, "--backfill").requireOutput();
    cluster.runCli("dataset", "compact", "sealed").requireOutput();

    assertThat(cluster.getClient().getDataset("sealed").datasetId())
        .isNotEqualTo(before.datasetId());
    assertThat(Recordings.exportColumn(cluster, "sealed", "symbol")).containsExactly("A", "B");
    assertThat(
            cluster.runCli("dataset", "export", "sealed", "--snapshot", snapshotId).requireOutput())
        .isEqualTo(export);
  }

  @Test
  void skipsOrRefusesALargeFileThatItDecodesDuringTheUpload() {
    String rows = (formatRow("A", 5, "1") + formatRow("B", 6, "2")).repeat(500_000);
    importText("large", HEADER + rows, "--repeats=revisions").requireOutput();
    CliResult refusal =
        importText("large", HEADER + formatRow("A", 7, "3x") + rows, "--repeats=revisions");
    cluster.getClient().sealSnapshot(List.of("large"), null);

    CliResult repeat = importText("large", HEADER + rows, "--repeats=revisions");

    assertThat(rows.length()).isGreaterThan(16 << 20);
    assertThat(refusal.stderr()).contains("line 2, column 'price': '3x'");
    assertThat(repeat.stderr()).contains("already imported");
    assertThat(cluster.getClient().getDataset("large").rowCount()).isEqualTo(1_000_000);
  }

  @Test
  void recordsEachOfManyConcurrentImportsOnce() {
    List<CliResult> results =
        importConcurrently("parallel", index -> formatRow("A", 1 + index / 2, "1"));

    assertThat(results).map(CliResult::exitCode).as("%s", results).containsOnly(0);
    assertThat(Recordings.exportColumn(cluster, "parallel", "event_time"))
        .hasSize(6)
        .doesNotHaveDuplicates();
  }

  @Test
  void findsRepeatsBetweenConcurrentImports() {
    List<CliResult> results =
        importConcurrently("ambiguous", index -> formatRow("A", 1, "" + index));

    assertThat(results)
        .filteredOn(result -> result.exitCode() != 0)
        .hasSize(results.size() - 1)
        .allMatch(result -> result.stderr().contains("--repeats"));
  }

  @Test
  void numbersTheRecordsOfConcurrentImportsApart() {
    importConcurrently("numbered", index -> formatRow("A", 1, "" + index), "--repeats=records");

    assertThat(Recordings.exportColumn(cluster, "numbered", "record_id"))
        .hasSize(12)
        .doesNotHaveDuplicates();
  }

  @Test
  void recordsAnImportOnceWhenAStoreRestartsAndItsGatewayDies() throws IOException {
    var market = new MarketOptions(1, 100, 300, 0, 0, Times.HOUR);
    Path file =
        MarketFiles.writeFiles(market, cluster.getDirectory().path().resolve("market"))
            .get(MarketDataset.TRADES);
    var result =
        CompletableFuture.supplyAsync(
            () -> cluster.runCli("import", "faulted", file), Thread::startVirtualThread);
    Predicate<NodeProcess> isImporting =
        node ->
            requireNonNullElse(
                        node.getDataDirectory().resolve("ingest").toFile().list(), new String[0])
                    .length
                > 1;
    List<NodeProcess> gateways = cluster.listNodes(NodeRole.GATEWAY);
    Recordings.waitUntil(() -> gateways.stream().anyMatch(isImporting));

    NodeProcess gateway = gateways.stream().filter(isImporting).findFirst().orElseThrow();
    gateway.kill();
    cluster.restartNode(cluster.getNode("store-1"));
    Futures.await(result).requireOutput();
    cluster.startNode(gateway);

    assertThat(cluster.getClient().getDataset("faulted").rowCount())
        .isEqualTo(Files.readAllLines(file).size() - 1);
    assertThat(isImporting).as("temporary files after a restart").rejects(gateway);
  }

  @Test
  void resolvesColumnsAgainAfterConcurrentImport() throws IOException {
    Path first =
        cluster.writeFile(
            "ids.csv",
            "symbol,event_time,order_id,Close\nA,2024-01-02T12:00:00Z,1234567890123456789,1\n");
    String second = "symbol,event_time,order_id,close\nB,2024-01-02T12:00:00Z,,2\n";
    // The size check runs between reading the schema and the commit.
    var authority =
        new ImportAuthority(
            new Author("admin", true, false),
            _ -> cluster.runCli("import", "raced", first, "--known-delay=0s").requireOutput(),
            () -> {});
    try (var context = IngestContext.open(cluster.getContext())) {
      new Importer(context, _ -> true, _ -> Optional.empty(), _ -> Optional.empty())
          .importFiles(
              ImportRequest.of("raced")
                  .withFileName("b.csv")
                  .withBundle(false)
                  .withKnownDelay("0s"),
              authority,
              new ByteArrayInputStream(second.getBytes(StandardCharsets.UTF_8)));
    }

    assertThat(Recordings.exportColumn(cluster, "raced", "order_id"))
        .contains("1234567890123456789");
    assertThat(Recordings.exportColumn(cluster, "raced", "Close")).containsExactly("1", "2");
  }

  @Test
  void renewsReceiptsOfAStoreThatRestartedBeforeTheCommit() {
    RecordBatch row = new RecordBatchBuilder(Schema.of()).addRow("A", 0, 0, 0, false).build();
    try (var context = IngestContext.open(cluster.getContext());
        var session = new StagingSession(context)) {
      StagingSession.encodeSegments(row, session::stageSegment);
      cluster.restartNode(cluster.getNode("store-2"));

      session.commitSegments(segments ->
          new CatalogCommand.CommitImport(
              session.getLease(),
              "renewed",
              Schema.of(),
              segments,
              List.of(ContentHash.ZERO),
              false,
              null,
              null));
    }

    assertThat(Recordings.exportColumn(cluster, "renewed", "symbol")).containsExactly("A");
  }

  @ParameterizedTest
  @ValueSource(chars = {'8', 'x'})
  void storesNothingIfTheDiskChangesAnUploadedPrice(char damagedPrice, @TempDir Path directory) {
    String text = HEADER + formatRow("A", 5, "7").repeat(200_000);
    String bundle = Codec.toJson(new BundleEntry("t.csv", text.length())) + "\n" + text;
    var content =
        new ByteArrayInputStream(bundle.getBytes(UTF_8)) {
          @Override
          public void close() {
            replaceLastCharacterOfRow(directory.toFile().listFiles()[0], damagedPrice);
          }
        };
    // The sequence closes the content when the importer has stored the file and reads on.
    var body = new SequenceInputStream(content, InputStream.nullInputStream());
    var request = ImportRequest.of("damaged").withRepeats(Repeats.REVISIONS);

    try (var context = IngestContext.open(cluster.getContext())) {
      var importer =
          new Importer(
              new IngestContext(
                  context.node(),
                  context.catalog(),
                  context.blobs(),
                  context.leaseKeeper(),
                  new Workspace(directory)),
              _ -> true,
              BuiltInCalendars::find,
              _ -> Optional.empty());

      assertThatThrownBy(() ->
              importer.importFiles(
                  request,
                  new ImportAuthority(new Author("admin", true, false), _ -> {}, () -> {}),
                  body))
          .hasMessageContaining("disk has damaged");
      assertThat(context.findDataset("damaged")).isEmpty();
    }
  }

  @Test
  void widensAndAddsColumns() {
    String wider = HEADER.replace("price", "Price,size") + formatRow("A", 2, "1.5,7");
    importText("evolving", HEADER + formatRow("A", 1, "1"), "--type=price=int64").requireOutput();

    assertThat(importText("evolving", wider).stderr()).contains("--type COLUMN=float64");
    importText("evolving", wider, "--type=price=float64").requireOutput();
    cluster.runCli("dataset", "compact", "evolving").requireOutput();

    assertThat(Recordings.exportColumn(cluster, "evolving", "price"))
        .map(Double::valueOf)
        .containsExactly(1.0, 1.5);
    assertThat(Recordings.exportColumn(cluster, "evolving", "size").getFirst()).isEmpty();
  }

  private static List<CliResult> importConcurrently(
      String dataset, IntFunction<String> rows, String... flags) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<CliResult>> imports =
          IntStream.range(0, 12)
              .mapToObj(index ->
                  threads.submit(() -> importText(dataset, HEADER + rows.apply(index), flags)))
              .toList();
      return imports.stream().map(Futures::await).toList();
    }
  }

  private static CliResult importText(String dataset, String text, String... flags) {
    Path file = cluster.writeFile(UUID.randomUUID() + ".csv", text);
    return cluster.runCli(
        Stream.concat(Stream.of("import", dataset, file), Stream.of(flags)).toArray());
  }

  private static void replaceLastCharacterOfRow(File scratchFile, char character) {
    try (var file = new RandomAccessFile(scratchFile, "rw")) {
      file.readLine();
      file.readLine();
      file.seek(file.getFilePointer() - 2);
      file.write(character);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String formatRow(String key, int day, String values) {
    return "%s,2024-01-0%2$dT00:00:00Z,2024-01-0%2$dT01:00:00Z,%3$s\n".formatted(key, day, values);
  }
}
