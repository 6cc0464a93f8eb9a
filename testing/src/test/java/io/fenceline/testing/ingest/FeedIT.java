package io.fenceline.testing.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.client.ingest.FeedApi;
import io.fenceline.client.ingest.FeedApi.AppendRequest;
import io.fenceline.client.ingest.FeedApi.AppendResult;
import io.fenceline.client.ingest.FeedApi.OpenProducerRequest;
import io.fenceline.client.ingest.FeedProducer;
import io.fenceline.client.ingest.ImportApi.Repeats;
import io.fenceline.client.ingest.ProducerOptions;
import io.fenceline.client.ingest.ReadOptions;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.core.record.ValueColumn;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.core.segment.SegmentWriter;
import io.fenceline.ingest.IngestContext;
import io.fenceline.ingest.StagingSession;
import io.fenceline.ingest.feed.CheckedCommit;
import io.fenceline.ingest.feed.FeedAppender;
import io.fenceline.ingest.feed.FeedDecoder;
import io.fenceline.ingest.feed.RevisionChecks;
import io.fenceline.ingest.keys.CheckedKeys;
import io.fenceline.ingest.table.SourceFile;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.testing.cluster.CliResult;
import io.fenceline.testing.cluster.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedIT {
  private static final String BATCH =
      "symbol,event_time,known_time,price\nA,2024-01-01T00:00:00Z,ignored,";

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.builder().gateways(2).workers(0).start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void commitsEachSequenceOnceAndFencesAReplacedProducer() {
    long token = openProducer("first");
    AppendResult first = appendText(token, 0, BATCH + "1");

    assertThat(appendText(token, 0, BATCH + "1")).isEqualTo(first);
    assertRefused(ErrorCode.SEQUENCE_CONFLICT, () -> appendText(token, 0, BATCH + "9"));
    assertRefused(ErrorCode.OUT_OF_ORDER, () -> appendText(token, 5, BATCH + "9"));
    assertRefused(ErrorCode.INVALID_INPUT, () -> appendText(token, 1, BATCH + "nine"));
    assertThat(appendText(token, 1, BATCH + "2").knownTime()).isAfter(first.knownTime());
    long newToken = openProducer("second");
    assertRefused(ErrorCode.STALE_FENCE_TOKEN, () -> appendText(token, 2, BATCH + "9"));
    assertThat(appendText(token, 0, BATCH + "1")).isEqualTo(first);
    assertThat(appendText(newToken, 0, BATCH + "1")).isEqualTo(first);
    appendText(
        newToken, 2, "{\"symbol\": \"A\", \"event_time\": \"2024-01-01T00:00:00Z\", \"price\": 3}");

    assertThat(Recordings.exportColumn(cluster, "protocol", "price"))
        .map(Double::valueOf)
        .containsExactly(1.0, 2.0, 3.0);
  }

  @Test
  void commitsPipelinedBatchesInOrderOfTheirSequences() {
    var connection = cluster.getClient().getConnection();
    long token =
        connection
            .call(
                FeedApi.OPEN,
                OpenProducerRequest.of("pipelined", "p", "s").withRepeats(Repeats.REVISIONS))
            .fenceToken();
    IntFunction<AppendResult> append =
        sequence ->
            connection.upload(
                FeedApi.APPEND,
                new AppendRequest("pipelined", "p", token, sequence, null, true, null),
                (BATCH + sequence).getBytes(UTF_8));
    assertThat(append.apply(0).rowCount()).isOne();

    assertThatThrownBy(() -> append.apply(2))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.OUT_OF_ORDER);
    assertThat(cluster.getClient().getDataset("pipelined").rowCount()).isOne();
    CompletableFuture<AppendResult> early = CompletableFuture.supplyAsync(() -> append.apply(2));
    AppendResult second = append.apply(1);

    // On a slow machine the early attempt can time out, and its repeat then commits it.
    assertThat(early.exceptionally(_ -> append.apply(2)).join().knownTime())
        .isAfter(second.knownTime());
    assertThat(Recordings.exportColumn(cluster, "pipelined", "price"))
        .map(Double::valueOf)
        .containsExactly(0.0, 1.0, 2.0);
  }

  @Test
  void advisesPacingOnlyWhileAllAwaitedTimesAreAligned() {
    try (FeedProducer producer = cluster.getClient().openProducer("paced", "p")) {
      producer.appendBatch(createRow(1));
    }
    ContentHash datasetId = cluster.getClient().getDataset("paced").datasetId();
    LongFunction<Integer> awaitTime =
        time -> {
          var _ =
              new CatalogClient(cluster.getContext())
                  .tailManifest(datasetId, 0, time, true, Duration.ofMillis(1));
          return cluster
              .getClient()
              .getConnection()
              .call(FeedApi.GET_SCHEMA, new FeedApi.SchemaRequest("paced"))
              .batchIntervalMillis();
        };

    assertThat(awaitTime.apply(Long.MAX_VALUE)).isZero();
    assertThat(awaitTime.apply(1_300_000_000)).isEqualTo(100);
    assertThat(awaitTime.apply(1_350_000_000)).isZero();
  }

  @Test
  void recordsABacklogOnceAndInOrder() {
    int rowCount = 900_000;
    var rows = new RecordBatchBuilder(Schema.of(), rowCount);
    IntStream.range(0, rowCount).forEach(row -> rows.addRow("K" + row % 7, row, row, 0, false));

    try (FeedProducer producer = cluster.getClient().openProducer("backlog", "p")) {
      assertThat(Futures.await(producer.appendBatch(rows.build()))).isEqualTo(rowCount);
    }

    assertThat(
            Recordings.exportColumn(cluster, "backlog", "record_id")
                .equals(IntStream.range(0, rowCount).mapToObj(Integer::toString).toList()))
        .isTrue();
  }

  @Test
  void failsAProducerWhoseIdAnotherProcessTook() {
    FeedProducer zombie = cluster.getClient().openProducer("fenced", "p");
    try (FeedProducer successor = cluster.getClient().openProducer("fenced", "p")) {
      assertRefused(
          ErrorCode.STALE_FENCE_TOKEN, () -> Futures.await(zombie.appendBatch(createRow(1))));
      successor.appendBatch(createRow(2));
    }

    assertThat(Recordings.exportColumn(cluster, "fenced", "record_id")).containsExactly("2");
  }

  @Test
  void refusesKeyFromFilenameWithoutAFileName() {
    var options = Codec.fromJson("{\"key_from_filename\": true}", ReadOptions.class);
    byte[] rows = (BATCH + "1").getBytes(UTF_8);
    var connection = cluster.getClient().getConnection();
    long token =
        connection
            .call(
                FeedApi.OPEN,
                OpenProducerRequest.of("unnamed", "p", "s").withRepeats(Repeats.REVISIONS))
            .fenceToken();
    Path config = cluster.getDirectory().getClientConfigFile();

    assertThatThrownBy(() ->
            connection.upload(
                FeedApi.APPEND,
                AppendRequest.of("unnamed", "p", token, 0).withOptions(options),
                rows))
        .hasMessageContaining("has no file name");
    assertThat(
            CliResult.runCommand(
                    new ByteArrayInputStream(rows),
                    List.of(
                        "feed", "send", "unnamed", "-", "--key-from-filename", "--config", config))
                .stderr())
        .contains("has no file name");
    assertThat(cluster.getClient().getDataset("unnamed").rowCount()).isZero();
  }

  @Test
  void sendsStdinWithArrivalTimes() {
    Instant startTime = Instant.now().minusSeconds(60);
    var stdin = new ByteArrayInputStream((BATCH + "1").getBytes(UTF_8));
    Path config = cluster.getDirectory().getClientConfigFile();

    CliResult.runCommand(
            stdin,
            List.of(
                "feed",
                "send",
                "piped",
                "-",
                "--rate=100",
                "--repeats=records",
                "--config",
                config))
        .requireOutput();

    assertThat(cluster.getClient().getDataset("piped").isLive()).isTrue();
    assertThat(Recordings.exportColumn(cluster, "piped", "known_time"))
        .map(Instant::parse)
        .hasSize(1)
        .allMatch(startTime::isBefore);
  }

  @Test
  void recordsEveryRowOnceAndInOrderThroughFaultsAndCompaction() {
    var isStopped = new AtomicBoolean();
    CompletableFuture<Integer> sentCount =
        CompletableFuture.supplyAsync(() -> sendRows(isStopped), Thread::startVirtualThread);
    Recordings.waitUntil(() ->
        cluster.getClient().listDatasets().stream()
            .anyMatch(dataset -> dataset.name().equals("faulted") && dataset.rowCount() > 100));
    List<Supplier<NodeProcess>> victims =
        List.of(
            () -> Recordings.findFeedGateway(cluster),
            () -> cluster.getNode("store-1"),
            () -> cluster.awaitLeader(GroupId.CATALOG));

    for (Supplier<NodeProcess> victim : victims) {
      NodeProcess killed = victim.get();
      killed.kill();
      Recordings.awaitGrowth(cluster, "faulted");
      cluster.startNode(killed);
      NodeProcess paused = victim.get();
      paused.pause();
      Recordings.awaitGrowth(cluster, "faulted");
      paused.resume();
    }
    isStopped.set(true);
    List<Integer> expectedIds = IntStream.range(0, Futures.await(sentCount)).boxed().toList();
    Recordings.waitUntil(() -> Recordings.countSegments(cluster, "faulted") < 40);

    assertThat(Recordings.exportColumn(cluster, "faulted", "record_id"))
        .map(Integer::valueOf)
        .isEqualTo(expectedIds);
  }

  @Test
  void refusesNativeIdentifierThatTheColumnWouldRound() {
    appendOrderId("orders", ColumnType.FLOAT64, Double.doubleToLongBits(1));
    appendOrderId("orders", ColumnType.INT64, 2);

    assertThatThrownBy(() -> appendOrderId("orders", ColumnType.INT64, 1234567890123456789L))
        .hasMessageContaining("resembles an identifier");
  }

  @Test
  void keepsIntegerColumnWhenNativeFloatsAreIntegers() {
    appendOrderId("venues", ColumnType.INT64, 1234567890123456789L);
    appendOrderId("venues", ColumnType.FLOAT64, Double.doubleToLongBits(7));

    assertThat(Recordings.exportColumn(cluster, "venues", "order_id"))
        .containsExactly("1234567890123456789", "7");
  }

  @ParameterizedTest
  @CsvSource({"fraction, 1.5", "large, 1.152921504606847E18"})
  void refusesNativeFloatThatWouldRoundStoredIntegers(String name, double value) {
    appendOrderId(name, ColumnType.INT64, 1234567890123456789L);
    appendOrderId(name, ColumnType.INT64, 2);

    assertThatThrownBy(
            () -> appendOrderId(name, ColumnType.FLOAT64, Double.doubleToLongBits(value)))
        .hasMessageContaining("rounds its stored integers");
    assertThat(Recordings.exportColumn(cluster, name, "order_id"))
        .containsExactly("1234567890123456789", "2");
  }

  @Test
  void widensAColumnOfSmallIntegersForANativeFraction() {
    appendOrderId("lots", ColumnType.INT64, 2);
    appendOrderId("lots", ColumnType.FLOAT64, Double.doubleToLongBits(1.5));

    assertThat(Recordings.exportColumn(cluster, "lots", "order_id")).containsExactly("2", "1.5");
  }

  @Test
  void decodesBatchAgainAfterConcurrentSchemaChange() {
    try (var context = IngestContext.open(cluster.getContext())) {
      var producer =
          context
              .catalog()
              .call(new CatalogCommand.OpenProducer("raced", Schema.of(), "q", "s", false));
      var lease = new FeedApi.ProducerLease("raced", "q", producer.lease().fenceToken());
      String text = "symbol,event_time,record_id,Order_ID\nB,2024-01-02T10:00:00Z,1,7\n";
      var file = SourceFile.of("b", text.getBytes(StandardCharsets.UTF_8));

      new FeedAppender(context)
          .appendRequest(
              lease,
              0,
              ContentHash.ZERO,
              () -> {
                Schema schema = context.getSchema("raced");
                if (schema.columns().isEmpty()) {
                  appendOrderId("raced", ColumnType.INT64, 1234567890123456789L);
                }
                var decoder = new FeedDecoder(schema, ReadOptions.orDefault(null));
                return new FeedAppender.DecodedBatch(decoder.decodeBatch(file), schema);
              });
    }

    assertThat(Recordings.exportColumn(cluster, "raced", "order_id"))
        .containsExactly("1234567890123456789", "7");
  }

  @ParameterizedTest
  @CsvSource({"A, order_id", "B, order_id", "A, size"})
  void comparesAPartialBatchWithConcurrentRows(String key, String concurrentColumn) {
    String name = "partial_%s_%s".formatted(key, concurrentColumn).toLowerCase(Locale.ROOT);
    String text = "symbol,event_time,record_id,%s\n%s,2024-01-02T10:00:00Z,1,7\n";
    appendOrderId(name, ColumnType.INT64, 1);
    Path concurrentFile = cluster.writeFile(name + ".csv", text.formatted(concurrentColumn, "A"));
    // It lacks no column until a concurrent batch adds `size`, or else it has no value column.
    String ownText =
        concurrentColumn.equals("size")
            ? text.formatted("order_id", key)
            : text.formatted("known_time", key);
    try (var context = IngestContext.open(cluster.getContext())) {
      var producer =
          context
              .catalog()
              .call(new CatalogCommand.OpenProducer(name, Schema.of(), "q", "s", false));
      var lease = new FeedApi.ProducerLease(name, "q", producer.lease().fenceToken());
      var dataset = context.findDataset(name).orElseThrow();
      var batch =
          new FeedAppender.DecodedBatch(
              new FeedDecoder(dataset.schema(), ReadOptions.createDefault())
                  .decodeBatch(SourceFile.of("b", ownText.getBytes(StandardCharsets.UTF_8))),
              dataset.schema(),
              // Another key is no conflict, so nothing is compared again.
              new CheckedCommit(
                  key.equals("A") ? new RevisionChecks(context) : null, dataset, false),
              CheckedKeys.createEmpty());
      cluster.runCli("feed", "send", name, concurrentFile).requireOutput();
      Runnable append = () -> new FeedAppender(context).appendBatch(lease, 0, batch, null);

      if (key.equals("A")) {
        assertThatThrownBy(append::run).hasMessageContaining("revise");
      } else {
        append.run();
      }
    }
    assertThat(cluster.getClient().getDataset(name).rowCount()).isEqualTo(key.equals("A") ? 2 : 3);
  }

  /** The concurrent batch may be the same producer's previous one, which was still in flight. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesABatchWithoutIdsWithConcurrentRowsThatHaveThem(boolean hasConcurrentId) {
    String name = "without_ids_" + hasConcurrentId;
    var connection = cluster.getClient().getConnection();
    long token =
        connection
            .call(
                FeedApi.OPEN, OpenProducerRequest.of(name, "p", "s").withRepeats(Repeats.REVISIONS))
            .fenceToken();
    String withId = "symbol,event_time,record_id,price\n%s,2024-01-02T10:00:00Z,5,1.5\n";
    String withoutId = "symbol,event_time,price\nA,2024-01-02T10:00:00Z,2.5\n";
    BiConsumer<Integer, String> send =
        (sequence, text) ->
            connection.upload(
                FeedApi.APPEND, AppendRequest.of(name, "p", token, sequence), text.getBytes(UTF_8));
    send.accept(0, withId.formatted("B"));
    try (var context = IngestContext.open(cluster.getContext())) {
      var dataset = context.findDataset(name).orElseThrow();
      var batch =
          new FeedAppender.DecodedBatch(
              new FeedDecoder(dataset.schema(), ReadOptions.createDefault())
                  .decodeBatch(SourceFile.of("b", withoutId.getBytes(UTF_8))),
              dataset.schema(),
              // A concurrent row without an id is no conflict, so nothing is compared again.
              new CheckedCommit(
                  hasConcurrentId ? new RevisionChecks(context) : null, dataset, false),
              CheckedKeys.createEmpty());
      send.accept(1, hasConcurrentId ? withId.formatted("A") : withoutId);
      Runnable append =
          () ->
              new FeedAppender(context)
                  .appendBatch(new FeedApi.ProducerLease(name, "p", token), 2, batch, null);

      if (hasConcurrentId) {
        assertThatThrownBy(append::run).hasMessageContaining("has no record id");
      } else {
        append.run();
      }
    }
    assertThat(cluster.getClient().getDataset(name).rowCount()).isEqualTo(hasConcurrentId ? 2 : 3);
  }

  @Test
  void commitsAPartialBatchPastSeparateRecordsOfOtherKeys() {
    appendOrderId("numbered", ColumnType.INT64, 1);
    Path file =
        cluster.writeFile("numbered.csv", "symbol,event_time,order_id\nA,1970-01-01T00:00Z,7\n");
    try (var context = IngestContext.open(cluster.getContext())) {
      var producer =
          context
              .catalog()
              .call(new CatalogCommand.OpenProducer("numbered", Schema.of(), "q", "s", false));
      var lease = new FeedApi.ProducerLease("numbered", "q", producer.lease().fenceToken());
      var dataset = context.findDataset("numbered").orElseThrow();
      // It has no checks, so a conflict would fail it.
      var batch =
          new FeedAppender.DecodedBatch(
              createRow(0),
              dataset.schema(),
              new CheckedCommit(null, dataset, false),
              CheckedKeys.createEmpty());
      cluster.runCli("feed", "send", "numbered", file, "--repeats=records").requireOutput();

      assertThat(new FeedAppender(context).appendBatch(lease, 0, batch, null).rowCount())
          .isEqualTo(1);
    }
  }

  @Test
  void callbackWaitsForItsOwnProducer() {
    FeedProducer producer = cluster.getClient().openProducer("callback", "p");
    CompletableFuture<Void> callback;
    // The monitor delays the acknowledgement until the callback is registered.
    synchronized (producer) {
      callback =
          producer
              .appendBatch(createRow(1))
              .thenRun(() -> {
                producer.appendBatch(createRow(2)).join();
                producer.appendBatch(createRow(3));
                producer.flush();
                producer.close();
              });
    }

    assertThat(callback).succeedsWithin(Duration.ofMinutes(1));
    assertThat(cluster.getClient().getDataset("callback").rowCount()).isEqualTo(3);
  }

  @Test
  void emptyBatchCompletesInItsOrder() {
    List<Integer> order = new CopyOnWriteArrayList<>();
    RecordBatch empty = new RecordBatchBuilder(createRow(1).schema()).build();
    try (FeedProducer producer = cluster.getClient().openProducer("ordered", "p")) {
      synchronized (producer) {
        List<RecordBatch> batches = List.of(createRow(1), empty, empty, createRow(2), empty);
        IntStream.range(0, batches.size())
            .forEach(
                index -> producer.appendBatch(batches.get(index)).thenRun(() -> order.add(index)));
      }
    }

    assertThat(order).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void namesATruncatedGzipStream() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(bytes)) {
      gzip.write("symbol,event_time,record_id\nA,2024-01-02T10:00Z,1\n".getBytes(UTF_8));
    }

    var result =
        CliResult.runCommand(
            new ByteArrayInputStream(bytes.toByteArray(), 0, bytes.size() / 2),
            List.of(
                "feed",
                "send",
                "truncated",
                "-",
                "--config",
                cluster.getDirectory().getClientConfigFile()));

    assertThat(result.stderr())
        .contains("error: [INVALID_INPUT] stdin: the gzip stream is truncated");
  }

  @Test
  void countsDurableHalfOfBatchWhoseOtherHalfIsRefused() {
    var builder = new RecordBatchBuilder(Schema.of(new Schema.Column("note", ColumnType.STRING)));
    for (int row = 0; row < 1200; row++) {
      builder
          .addRow("A", 0, RecordBatch.NO_RECORD_ID, 0, row == 1199)
          .setString(0, "x".repeat(30_000) + row);
    }
    FeedProducer producer =
        cluster
            .getClient()
            .openProducer("halved", "p", ProducerOptions.DEFAULT.withRepeats(Repeats.RECORDS));
    producer.appendBatch(builder.build());

    assertThatThrownBy(producer::close).hasMessageContaining("is a deletion");
    assertThat(producer.getAcknowledgedRowCount())
        .isEqualTo(cluster.getClient().getDataset("halved").rowCount())
        .isPositive();
  }

  @Test
  void keepsSealedIntegersThroughWideningAndCompaction() {
    appendOrderId("widened", ColumnType.INT64, 1234567890123456789L);
    appendOrderId("widened", ColumnType.INT64, 2);
    var snapshotId = cluster.getClient().sealSnapshot(List.of("widened"), null).snapshotId();
    var connection = cluster.getClient().getConnection();
    long token =
        connection.call(FeedApi.OPEN, OpenProducerRequest.of("widened", "q", "s")).fenceToken();
    connection.upload(
        FeedApi.APPEND,
        AppendRequest.of("widened", "q", token, 0)
            .withOptions(ReadOptions.fromJson("{\"types\": {\"order_id\": \"float64\"}}")),
        "symbol,event_time,record_id,order_id\nA,2024-01-02T10:00:00Z,9,1.5\n".getBytes(UTF_8));
    appendOrderId("widened", ColumnType.FLOAT64, Double.doubleToLongBits(2.5));

    cluster.runCli("dataset", "compact", "widened").requireOutput();

    assertThat(
            cluster
                .runCli("dataset", "export", "widened", "--snapshot", snapshotId)
                .requireOutput())
        .contains("1234567890123456789");
    assertThat(Recordings.countSegments(cluster, "widened")).isEqualTo(2);
  }

  @Test
  void refusesARevertToIntegersThatAnEarlierReleaseRounded() {
    importOrderId("rounded", "2024-01-02T00:00Z", "1234567890123456789", "int64");
    var snapshotId = cluster.getClient().sealSnapshot(List.of("rounded"), null).snapshotId();
    importOrderId("rounded", "2024-01-03T00:00Z", "1.5", "float64");
    cluster.getClient().sealSnapshot(List.of("rounded"), null);
    rewriteFirstSegmentWithCurrentSchema("rounded");

    assertThat(cluster.runCli("dataset", "revert", "rounded", "--to", snapshotId).stderr())
        .contains("may have rounded", "Revert to empty");
    assertThat(cluster.runCli("dataset", "export", "rounded").requireOutput()).contains("1.5");
  }

  private static void importOrderId(String dataset, String time, String value, String type) {
    String rows = "symbol,event_time,known_time,order_id\nA,%s,%1$s,%s\n".formatted(time, value);
    cluster
        .runCli(
            "import", dataset, cluster.writeFile(type + ".csv", rows), "--type=order_id=" + type)
        .requireOutput();
  }

  /** Does what a compaction of release 0.4.0 did. */
  private static void rewriteFirstSegmentWithCurrentSchema(String name) {
    try (var context = IngestContext.open(cluster.getContext());
        var session = new StagingSession(context)) {
      DatasetInfo dataset = context.findDataset(name).orElseThrow();
      SegmentRef original =
          context.catalog().getManifest(dataset.datasetId()).segments().getFirst();
      var rows = new RecordBatchBuilder(dataset.schema());
      rows.addBatch(context.loadSegment(original).readBatch());
      session.stageSegment(SegmentWriter.write(rows.build()));
      session.commitSegments(segments ->
          new CatalogCommand.CommitCompaction(
              session.getLease(), dataset.datasetId(), List.of(original), segments));
    }
  }

  private static void appendOrderId(String dataset, ColumnType type, long bits) {
    RecordBatch row = createRow(1);
    var batch =
        new RecordBatch(
            Schema.of(new Schema.Column("order_id", type)),
            1,
            row.keys(),
            row.keyCodes(),
            row.eventTimes(),
            row.recordIds(),
            row.knownTimes(),
            row.ordinals(),
            row.deleted(),
            List.of(new ValueColumn(type, new long[] {bits}, null)));
    try (FeedProducer producer = cluster.getClient().openProducer(dataset, "p")) {
      producer.appendBatch(batch);
    }
  }

  private static int sendRows(AtomicBoolean isStopped) {
    int rowCount = 0;
    try (FeedProducer producer = cluster.getClient().openProducer("faulted", "p")) {
      while (!isStopped.get()) {
        producer.appendBatch(createRow(rowCount++));
        Futures.sleep(Duration.ofMillis(2));
      }
    }
    return rowCount;
  }

  private static RecordBatch createRow(long recordId) {
    return new RecordBatchBuilder(Schema.of())
        .addRow("K" + recordId % 7, -recordId, recordId, 0, false)
        .build();
  }

  private static long openProducer(String sessionId) {
    var request = OpenProducerRequest.of("protocol", "p", sessionId).withRepeats(Repeats.REVISIONS);
    return cluster.getClient().getConnection().call(FeedApi.OPEN, request).fenceToken();
  }

  private static AppendResult appendText(long fenceToken, long sequence, String text) {
    var request = AppendRequest.of("protocol", "p", fenceToken, sequence);
    return cluster
        .getClient()
        .getConnection()
        .upload(FeedApi.APPEND, request, text.getBytes(UTF_8));
  }

  private static void assertRefused(ErrorCode expectedCode, Runnable request) {
    assertThatThrownBy(request::run).hasFieldOrPropertyWithValue("errorCode", expectedCode);
  }
}
