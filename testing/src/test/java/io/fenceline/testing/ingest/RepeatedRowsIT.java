package io.fenceline.testing.ingest;

import static io.fenceline.testing.ingest.Recordings.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.ImportApi.ImportRequest;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.feed.CheckedCommit;
import io.fenceline.ingest.feed.FeedAppender;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.feed.RevisionChecks;
import io.fenceline.ingest.importer.ImportAuthority;
import io.fenceline.ingest.importer.Importer;
import io.fenceline.ingest.keys.CheckedKeys;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedRowsIT {
  private static final String HEADER = "symbol,event_time,known_time,size\n";
  private static final String FIRST_DAY = "A,2024-01-02T10:00Z,2024-01-02T10:00Z,";
  private static final String SECOND_DAY = "A,2024-01-03T10:00Z,2024-01-03T10:00Z,";

  private static TestCluster cluster;
  private static int fileCount;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().withoutFaults().workers(0).start();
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
        .startsWith("900000100000000", "900000100000001", "900001100000000", "900001100000001");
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

  @Test
  void refusesToSkipAFileThatTookAnotherRuleFromItsDataset() {
    Path unruled = writeRows(SECOND_DAY + 9);
    Path correction = writeRows(FIRST_DAY + 2);
    cluster.runCli("import", "ruled", unruled).requireOutput();
    cluster
        .runCli("import", "ruled", writeRows(FIRST_DAY + 1), "--repeats=records")
        .requireOutput();
    cluster.runCli("import", "ruled", correction).requireOutput();

    assertThat(cluster.runCli("import", "ruled", correction, "--repeats=revisions").stderr())
        .contains("--repeats was records and is now revisions");
    assertThat(cluster.runCli("import", "ruled", correction, "--repeats=records").exitCode())
        .isZero();
    assertThat(cluster.runCli("import", "ruled", unruled, "--repeats=revisions").exitCode())
        .isZero();
  }

  @Test
  void importsAnEqualVintageUnderTheRememberedRepeats() {
    Path file = cluster.writeFile("vintage.csv", "symbol,event_time,size\nA,2024-01-02T10:00Z,1");
    BiFunction<Integer, String, Integer> countImportedFiles =
        (day, flag) ->
            cluster
                .runCli(
                    "import",
                    "vintages",
                    file,
                    "--known-at=2024-01-0%dT00:00Z".formatted(day),
                    flag,
                    "--json")
                .requireJson()
                .path("file_count")
                .asInt();

    assertThat(countImportedFiles.apply(3, "--ties=last")).isEqualTo(1);
    assertThat(countImportedFiles.apply(4, "--repeats=revisions")).isEqualTo(1);
    assertThat(countImportedFiles.apply(5, "--ties=last")).isEqualTo(1);
    for (int day = 3; day <= 5; day++) {
      assertThat(countImportedFiles.apply(day, "--ties=last")).isZero();
    }
  }

  @Test
  void undoneRevertRestoresTheRepeatsAndSparseOfItsSnapshot() {
    cluster
        .runCli("import", "undone", writeRows(FIRST_DAY + 500), "--repeats=revisions", "--sparse")
        .requireOutput();
    String snapshotId = cluster.runCli("snapshot", "seal", "undone").requireOutput().strip();
    cluster.runCli("dataset", "revert", "undone", "--to=empty").requireOutput();
    cluster
        .runCli("import", "undone", writeRows(FIRST_DAY + 1), "--repeats=records")
        .requireOutput();
    cluster.runCli("dataset", "revert", "undone", "--to", snapshotId).requireOutput();

    cluster
        .runCli("import", "undone", writeRows("A,2024-01-02T10:00Z,2024-01-05T10:00Z,50"))
        .requireOutput();

    assertThat(readSizes("undone")).containsExactly(50);
    assertThat(new CatalogClient(cluster.getContext()).call(new CatalogQuery.ListSeals()))
        .anyMatch(seal -> seal.isSparse() && seal.current().name().equals("undone"));
  }

  @Test
  void refusesAFileThatAConcurrentImportAddedWithOtherFlags() {
    String text = "symbol,event_time,record_id,size\nA,2024-01-02T10:00Z,1,5";
    Path file = cluster.writeFile("raced.csv", text);
    var request =
        ImportRequest.of("raced")
            .withFileName("raced.csv")
            .withBundle(false)
            .withOptions(ReadOptions.fromJson("{\"known_at\": \"2024-01-05T00:00Z\"}"));

    assertThatThrownBy(() ->
            importWithRace(
                request,
                text,
                () ->
                    cluster
                        .runCli("import", "raced", file, "--known-at=2024-01-03T00:00Z")
                        .requireOutput()))
        .hasMessageContaining("already imported with other flags");
  }

  @Test
  void refusesAPartialRevisionOfARowThatAFeedAppendedDuringTheImport() throws IOException {
    sendJsonLines("fed", "B", "'price': 1, 'size': 1").requireOutput();
    String text =
        "symbol,event_time,known_time,price\n%s,2024-01-02T10:00Z,"
            + Instant.now().plusSeconds(3_600)
            + ",2";
    var request = ImportRequest.of("fed").withFileName("t.csv").withBundle(false);

    assertThatThrownBy(() ->
            importWithRace(
                request,
                text.formatted("A"),
                () -> sendJsonLines("fed", "A", "'price': 1, 'size': 300").requireOutput()))
        .hasMessageContainingAll("[size]", "--missing-columns");
    importWithRace(
        request,
        text.formatted("C"),
        () -> sendJsonLines("fed", "D", "'price': 1, 'size': 300").requireOutput());
    assertThat(cluster.getClient().getDataset("fed").rowCount()).isEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartedFeedRefusesMidnightsBesideTimesUnlessItsDatasetHasTimesOfDay(boolean isHourly) {
    String dataset = "midnights_" + isHourly;
    Function<String, CliResult> sendRows =
        rows ->
            cluster.runCli(
                "feed",
                "send",
                dataset,
                cluster.writeFile(
                    "rows-" + fileCount++ + ".csv", "symbol,event_time,Time\n" + rows),
                "--timezone=America/New_York",
                "--repeats=revisions");
    String times = isHourly ? "2024-01-02 00:00,2024-01-02 05:00," : "2024-01-02 00:00,";
    sendRows
        .apply((times + "2024-07-01 00:00,").replaceAll("([^,]+),", "A,$1,00:00:00\n"))
        .requireOutput();

    CliResult result = sendRows.apply("A,2024-07-02 00:00:00,09:30:00\n");

    assertThat(result.stderr()).contains(isHourly ? "Sent 1 rows" : "--event-time event_time,Time");
  }

  @Test
  void refusesAFedValueThatAKeptNullWouldErase() {
    sendJsonLines("erasing", "A", "'price': null, 'size': 300").requireOutput();
    Path revision = writeRows("A,2024-01-02T10:00Z," + Instant.now().plusSeconds(3_600) + ",2");
    cluster.runCli("import", "erasing", revision, "--missing-columns=keep").requireOutput();

    assertThat(sendJsonLines("erasing", "A", "'price': 3, 'size': 300").stderr())
        .contains("column 'price'", "would restore the old value");
  }

  @Test
  void refusesAFedCorrectionThatAKeptValueWouldUndo() {
    sendJsonLines("undoing", "A", "'price': 1, 'size': 300").requireOutput();
    Path revision = writeRows("A,2024-01-02T10:00Z," + Instant.now().plusSeconds(3_600) + ",2");
    cluster.runCli("import", "undoing", revision, "--missing-columns=keep").requireOutput();

    assertThat(sendJsonLines("undoing", "A", "'price': 3, 'size': 300").stderr())
        .contains("column 'price'", "would restore the old value");
    sendJsonLines("undoing", "A", "'price': 1, 'size': 250").requireOutput();
    sendJsonLines("undoing", "B", "'price': 3, 'size': 300").requireOutput();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAFedCorrectionThatAConcurrentImportWouldUndo(boolean acceptsOmissions) {
    String dataset = "undone_" + acceptsOmissions;
    sendJsonLines(dataset, "A", "'price': 1, 'size': 300").requireOutput();
    DatasetInfo checked = getDatasetInfo(dataset);
    byte[] text =
        "symbol,event_time,record_id,price,size\nA,2024-01-02T10:00Z,0,3,300".getBytes(UTF_8);
    RecordBatch rows =
        new FeedDecoder(checked.schema(), ReadOptions.createDefault())
            .decodeBatch(SourceFile.of("batch", text));
    Path revision = writeRows("A,2024-01-02T10:00Z," + Instant.now().plusSeconds(3_600) + ",2");
    cluster.runCli("import", dataset, revision, "--missing-columns=keep").requireOutput();

    try (var context = IngestContext.open(cluster.getContext())) {
      var open = new CatalogCommand.OpenProducer(dataset, Schema.of(), "q", "s", false);
      var lease =
          new FeedApi.ProducerLease(
              dataset, "q", context.catalog().call(open).lease().fenceToken());
      var commit = new CheckedCommit(new RevisionChecks(context), checked, false, acceptsOmissions);
      var batch =
          new FeedAppender.DecodedBatch(rows, checked.schema(), commit, CheckedKeys.createEmpty());

      assertThatThrownBy(() -> new FeedAppender(context).appendBatch(lease, 0, batch, null))
          .hasMessageContaining("would restore the old value");
    }
  }

  @Test
  void refusesAFedOrImportedQuarterThatWouldReviseAFedMonth() {
    BiFunction<String, String, CliResult> sendPeriod =
        (command, period) -> {
          Path file = writeRows("A,%s,%s,12".formatted(period, Instant.now().plusSeconds(3_600)));
          String arguments =
              "%s periods %s --period=end --timezone=UTC --repeats=revisions"
                  .formatted(command, file);
          return cluster.runCli((Object[]) arguments.split(" ", -1));
        };
    CliResult first = sendPeriod.apply("feed send", "2024-03");

    for (String command : List.of("feed send", "import")) {
      assertThat(sendPeriod.apply(command, "2024-Q1").stderr())
          .contains("is a quarter, but would revise a month");
      sendPeriod.apply(command, "2024-03").requireOutput();
    }
    assertThat(first.stderr()).doesNotContain("__source");
    assertThat(cluster.getClient().getDataset("periods").columns()).hasSize(1);
  }

  @Test
  void remembersThatAnExportRepeatedACopiedValueUntilARevert() {
    BiFunction<String, String, CliResult> importRow =
        (columns, row) -> {
          String text =
              "symbol,event_time,known_time,record_id,deleted,%s\nA,2024-01-01T10:00Z,%s"
                  .formatted(columns, row);
          Path file = cluster.writeFile("copies.csv", text);
          return cluster.runCli("import", "copies", file, "--missing-columns=keep");
        };
    Runnable importHistory =
        () -> {
          importRow.apply("x,y", "2024-01-02T10:00Z,1,false,1,500").requireOutput();
          importRow.apply("x", "2024-01-04T10:00Z,1,false,2").requireOutput();
        };
    String vintage = "2024-01-03T10:00Z,1,false,1,700";
    importHistory.run();
    importRow.apply("x,y", "2024-01-04T10:00Z,1,false,2,500").requireOutput();
    assertThat(importRow.apply("x,y", vintage).stderr()).contains("A skipped row");
    String snapshotId =
        cluster.runCli("snapshot", "seal", "copies", "--frontier=2024-01-02").requireOutput();

    cluster.runCli("dataset", "revert", "copies", "--to=empty").requireOutput();
    importHistory.run();
    importRow.apply("x,y", vintage).requireOutput();

    cluster.runCli("dataset", "revert", "copies", "--to", snapshotId).requireOutput();
    assertThat(importRow.apply("x,y", vintage).stderr()).contains("A skipped row");
  }

  @Test
  void refusesATieWithAConcurrentImportIntoALiveDataset() {
    sendJsonLines("tied", "B", "'size': 1").requireOutput();
    String row = "A,2024-01-02T10:00Z," + Instant.now().plusSeconds(3_600) + ",";
    var request = ImportRequest.of("tied").withFileName("t.csv").withBundle(false);

    assertThatThrownBy(() ->
            importWithRace(
                request,
                HEADER + row + 1,
                () -> cluster.runCli("import", "tied", writeRows(row + 2)).requireOutput()))
        .hasMessageContaining("--ties last");
  }

  @Test
  void refusesAFedJsonRevisionThatOmitsAFieldOfAnotherLine() {
    String complete = "'price': 1, 'size': 300";
    sendJsonLines("lines", "A", complete).requireOutput();

    assertThat(sendJsonLines("lines", "A", "'price': 2", "B", complete).stderr())
        .contains("Key 'A'", "column 'size'");
    assertThat(sendJsonLines("lines", "B", complete, "B", "'price': 2").stderr())
        .contains("Key 'B'", "column 'size'");
    sendJsonLines("lines", "A", "'price': 2, 'size': null", "B", "'price': 3", "C", complete)
        .requireOutput();

    assertThat(cluster.getClient().getDataset("lines").rowCount()).isEqualTo(4);
    assertThat(cluster.getClient().getDataset("lines").columns()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAFedRevisionWithoutIdOnlyBesideNumberedRecords(boolean remembersRevisions) {
    String dataset = "numbered_" + remembersRevisions;
    cluster
        .runCli(
            "feed",
            "send",
            dataset,
            writeRows(FIRST_DAY + 100),
            remembersRevisions ? "--repeats=revisions" : "--repeats=records")
        .requireOutput();
    Path numbered =
        writeRows("B" + FIRST_DAY.substring(1) + 200, "B" + FIRST_DAY.substring(1) + 201);
    cluster.runCli("feed", "send", dataset, numbered, "--repeats=records").requireOutput();

    assertThat(cluster.runCli("feed", "send", dataset, numbered, "--repeats=revisions").stderr())
        .contains("Key 'B'", "--record-id");
    cluster
        .runCli("feed", "send", dataset, writeRows(FIRST_DAY + 150), "--repeats=revisions")
        .requireOutput();
    assertThat(readSizes(dataset)).containsExactly(150, 200, 201);
  }

  @Test
  void compactionAndRevertKeepWhichColumnsARowOmitted() {
    String header = HEADER.strip() + ",price\n";
    cluster
        .runCli(
            "import",
            "merged",
            writeRows("A,2024-01-02T10:00Z,2024-01-05T10:00Z,2"),
            "--repeats=revisions")
        .requireOutput();
    cluster
        .runCli(
            "import",
            "merged",
            cluster.writeFile("wide.csv", header + "B,2024-01-02T10:00Z,2024-01-05T10:00Z,2,"))
        .requireOutput();
    String snapshotId =
        cluster
            .runCli("snapshot", "seal", "merged", "--frontier=2024-01-01")
            .requireOutput()
            .strip();
    cluster.runCli("import", "merged", writeRows(SECOND_DAY + 3)).requireOutput();
    cluster.runCli("dataset", "compact", "merged").requireOutput();
    cluster.runCli("dataset", "revert", "merged", "--to", snapshotId).requireOutput();

    String original = ",2024-01-02T10:00Z,2024-01-02T10:00Z,1,7";
    assertThat(
            cluster
                .runCli("import", "merged", cluster.writeFile("a.csv", header + "A" + original))
                .stderr())
        .contains("omitted the columns [price]");
    cluster
        .runCli("import", "merged", cluster.writeFile("b.csv", header + "B" + original))
        .requireOutput();
  }

  @Test
  void skipsALateRowOfACumulativeFileAfterASeal() {
    String original = "A,2024-01-02T10:00Z,2024-01-05T10:00Z,2";
    importAndOpen("cumulative");
    cluster.getClient().closeDataset("cumulative", false);
    cluster.runCli("import", "cumulative", writeRows(original)).requireOutput();
    cluster.runCli("snapshot", "seal", "cumulative").requireOutput();
    Instant frontier = Times.toInstant(getDatasetInfo("cumulative").frontier());

    String correction = "A,2024-01-02T10:00Z,%s,3".formatted(frontier.plusNanos(1));
    cluster
        .runCli("import", "cumulative", writeRows(FIRST_DAY + 1, original, correction))
        .requireOutput();

    assertThat(Recordings.exportColumn(cluster, "cumulative", "size")).hasSize(3);
    assertThat(readSizes("cumulative")).containsExactly(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"import", "feed"})
  void correctionFollowsTheRowOfASlowDelivery(String path) throws IOException {
    String dataset = "slow_" + path;
    importAndOpen(dataset);
    var attemptCount = new AtomicInteger();

    importWithHook(
        createRequest(dataset),
        HEADER + "A,2024-01-02T10:00Z,2024-01-05T10:00Z,2",
        () -> {
          attemptCount.incrementAndGet();
          long frontier = getDatasetInfo(dataset).frontier();
          waitUntil(() -> getDatasetInfo(dataset).frontier() > frontier + Times.SECOND);
        });
    Path correction = writeRows("A,2024-01-02T10:00Z,2024-01-06T10:00Z,3");
    (path.equals("feed")
            ? cluster.runCli("feed", "send", dataset, correction)
            : cluster.runCli("import", dataset, correction))
        .requireOutput();

    assertThat(attemptCount).hasValue(1);
    assertThat(Recordings.exportColumn(cluster, dataset, "visible_time"))
        .map(Instant::parse)
        .hasSize(3)
        .isSorted();
  }

  @Test
  void importStartsAgainIfItsDatasetIsOpenedBeforeItsCommit() throws IOException {
    cluster
        .runCli("import", "opening", writeRows(FIRST_DAY + 1), "--repeats=revisions")
        .requireOutput();

    importWithRace(
        createRequest("opening"),
        HEADER + "A,2024-01-02T10:00Z,2024-01-06T10:00Z,3\nA,2024-01-02T10:00Z,2024-01-05T10:00Z,2",
        () -> cluster.getClient().openDataset("opening"));

    assertThat(cluster.getClient().getDataset("opening").rowCount()).isEqualTo(3);
    assertThat(readSizes("opening")).containsExactly(3);
  }

  @Test
  void laterImportsWaitForAnImportThatTheyHaveRestarted() throws IOException {
    cluster
        .runCli("import", "contended", writeRows(FIRST_DAY + 0), "--repeats=revisions")
        .requireOutput();
    List<CompletableFuture<CliResult>> otherImports = new ArrayList<>();

    importWithHook(
        createRequest("contended"),
        HEADER + "A,2024-01-02T10:00Z,2024-02-01T10:00Z,100",
        () -> {
          long waitCount = countLockWaits();
          Path file =
              writeRows(
                  "A,2024-01-02T10:00Z,2024-01-03T10:%1$02dZ,%1$d".formatted(otherImports.size()));
          var result =
              CompletableFuture.supplyAsync(
                  () -> cluster.runCli("import", "contended", file), Thread::startVirtualThread);
          otherImports.add(result);
          waitUntil(() -> result.isDone() || countLockWaits() > waitCount);
        });

    otherImports.forEach(result -> result.join().requireOutput());
    assertThat(Recordings.exportColumn(cluster, "contended", "size"))
        .map(Double::valueOf)
        .containsExactly(0.0, 0.0, 1.0, 100.0, 2.0);
  }

  @Test
  void importsThatWaitForALockLeaveThePermitsToOthers() {
    try (var context = IngestContext.open(cluster.getContext())) {
      var importer =
          new Importer(context, _ -> true, BuiltInCalendars::find, _ -> Optional.empty());
      var waitCounter = context.node().getMetrics().getCounter("import_lock_wait_count");
      long expectedWaitCount = waitCounter.sum() + 6;
      var lease =
          context
              .catalog()
              .call(
                  new CatalogCommand.AcquireCatalogLease(
                      "import-lock/locked", new NodeId("other")));
      List<Future<?>> waitingImports = new ArrayList<>();

      try (var _ = new StagingSession(context, lease, SpacePriority.BULK)) {
        context.catalog().putEntry("import-lock", "locked", new byte[0], RegistryEntry.ABSENT);
        for (int index = 0; index < 6; index++) {
          waitingImports.add(startImport(importer, "locked"));
        }
        waitUntil(() -> waitCounter.sum() >= expectedWaitCount);

        assertThat(startImport(importer, "unlocked")).succeedsWithin(Duration.ofMinutes(1));
      }
      waitingImports.forEach(Futures::await);
    }
  }

  @Test
  void refusesAKeyThatAConcurrentImportSpelledDifferently() {
    String times = ",2024-01-02T10:00Z,2024-01-02T10:00Z,1";

    assertThatThrownBy(() ->
            importWithRace(
                createRequest("spellings"),
                HEADER + "700" + times,
                () ->
                    cluster
                        .runCli("import", "spellings", writeRows("700.0" + times))
                        .requireOutput()))
        .hasMessageContaining("another spelling");
  }

  @Test
  void compactionKeepsTheKnownTimesOfLateRows() {
    importAndOpen("held");
    cluster
        .runCli("import", "held", writeRows("A,2024-01-02T10:00Z,2024-01-05T10:00Z,3"))
        .requireOutput();
    cluster.runCli("dataset", "compact", "held").requireOutput();

    cluster
        .runCli("import", "held", writeRows("A,2024-01-02T10:00Z,2024-01-06T10:00Z,4"))
        .requireOutput();
    assertThat(cluster.getClient().getDataset("held").rowCount()).isEqualTo(3);
  }

  /** Sends a revision for each pair of a key and its fields, which have single quotes. */
  private static CliResult sendJsonLines(String dataset, String... keysAndFields) {
    var text = new StringBuilder();
    for (int index = 0; index < keysAndFields.length; index += 2) {
      text.append(
          "{'symbol': '%s', 'event_time': '2024-01-02T10:00Z', %s}\n"
              .formatted(keysAndFields[index], keysAndFields[index + 1]));
    }
    Path file =
        cluster.writeFile("rows-" + fileCount++ + ".jsonl", text.toString().replace('\'', '"'));
    return cluster.runCli("feed", "send", dataset, file, "--repeats=revisions");
  }

  /** Runs {@code concurrentChange} once, between the import's checks and its commit. */
  private static void importWithRace(ImportRequest request, String text, Runnable concurrentChange)
      throws IOException {
    var hasRun = new AtomicBoolean();
    importWithHook(
        request,
        text,
        () -> {
          if (!hasRun.getAndSet(true)) {
            concurrentChange.run();
          }
        });
  }

  /** Runs {@code beforeCommit} in each attempt. */
  private static void importWithHook(ImportRequest request, String text, Runnable beforeCommit)
      throws IOException {
    var authority =
        new ImportAuthority(new Author("admin", true, false), _ -> beforeCommit.run(), () -> {});
    try (var context = IngestContext.open(cluster.getContext())) {
      new Importer(context, _ -> true, BuiltInCalendars::find, _ -> Optional.empty())
          .importFiles(request, authority, new ByteArrayInputStream(text.getBytes(UTF_8)));
    }
  }

  private static Future<?> startImport(Importer importer, String dataset) {
    var authority = new ImportAuthority(new Author("admin", true, false), _ -> {}, () -> {});
    var body = new ByteArrayInputStream((HEADER + FIRST_DAY + 1).getBytes(UTF_8));
    var task =
        new FutureTask<>(() -> importer.importFiles(createRequest(dataset), authority, body));
    Thread.startVirtualThread(task);
    return task;
  }

  private static ImportRequest createRequest(String dataset) {
    return ImportRequest.of(dataset).withBundle(false);
  }

  private static void importAndOpen(String dataset) {
    cluster
        .runCli("import", dataset, writeRows(FIRST_DAY + 1), "--repeats=revisions")
        .requireOutput();
    cluster.getClient().openDataset(dataset);
  }

  private static DatasetInfo getDatasetInfo(String dataset) {
    return new CatalogClient(cluster.getContext()).call(new CatalogQuery.GetDataset(dataset));
  }

  private static long countLockWaits() {
    return cluster.listNodes(NodeRole.GATEWAY).stream()
        .mapToLong(node -> cluster.readMetric(node, "import_lock_wait_count"))
        .sum();
  }

  private static Path writeRows(String... rows) {
    return cluster.writeFile("rows-" + fileCount++ + ".csv", HEADER + String.join("\n", rows));
  }

  private static List<Integer> readSizes(String dataset) {
    cluster.runCli("snapshot", "seal", dataset).requireOutput();
    Instant asOf = cluster.getClient().getDataset(dataset).frontier();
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
