package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.support.HistoryImporter;
import io.fenceline.benchmarks.support.ReferenceCheck;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.datasets.Dataset;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.gateway.datasets.RecordTables;
import io.fenceline.ingest.market.MarketDataset;
import io.fenceline.ingest.market.MarketGenerator;
import io.fenceline.ingest.market.MarketOptions;
import io.fenceline.testing.reference.RecordVersion;
import io.fenceline.testing.reference.TestCatalog;
import io.fenceline.testing.reference.TestDataset;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The desk's seeded history on the XNYS calendar: daily records for five years and their lookback,
 * and trades for the last year. Of both, 2% are revised. Thread-safe.
 */
record DeskHistory(int instrumentCount, long tradeCount) {
  static final int MONTH_SESSION_COUNT = 21;
  static final int YEAR_SESSION_COUNT = 12 * MONTH_SESSION_COUNT;

  /** No daily flow looks further back. */
  static final int LOOKBACK_SESSION_COUNT = 100;

  static final int SESSION_COUNT = 5 * YEAR_SESSION_COUNT + LOOKBACK_SESSION_COUNT;
  static final int FIRST_TRADE_SESSION = SESSION_COUNT - YEAR_SESSION_COUNT;
  static final Calendar CALENDAR = BuiltInCalendars.find(BuiltInCalendars.XNYS).orElseThrow();

  private static final String TRADES = "trades";
  private static final int IMPORT_SESSION_COUNT = YEAR_SESSION_COUNT / 7;

  /** One of the concurrent imports. Repeating it adds nothing. */
  private record Part(String dataset, Schema schema, RecordTables.BatchSource source) {}

  static Instant getClose(int session) {
    return Times.toInstant(CALENDAR.closes()[session]);
  }

  /** The name holds the sizes, so that a cluster can keep the data between benchmark runs. */
  String getDatasetName(String table) {
    return "desk_" + table + "_" + instrumentCount + (table.equals(TRADES) ? "_" + tradeCount : "");
  }

  /** Imports the datasets that the cluster lacks, and returns a snapshot of all of them. */
  ContentHash importDatasets(FencelineClient client) {
    Set<String> sealedNames =
        client.listDatasets().stream()
            .filter(dataset -> dataset.frontier() != null)
            .map(Dataset::name)
            .collect(Collectors.toSet());
    List<Part> parts = listParts();
    parts.stream()
        .filter(part -> !sealedNames.contains(part.dataset()))
        .map(part ->
            CompletableFuture.supplyAsync(
                () ->
                    HistoryImporter.importBatches(
                        client, part.dataset(), part.schema(), part.source()),
                Thread.ofPlatform().daemon()::start))
        .toList()
        .forEach(Futures::await);
    return client
        .sealSnapshot(
            parts.stream().map(Part::dataset).distinct().toList(), getClose(SESSION_COUNT + 10))
        .snapshotId();
  }

  private List<Part> listParts() {
    List<Part> parts = new ArrayList<>();
    DailyTables.SCHEMAS.forEach((table, schema) ->
        parts.add(
            new Part(
                getDatasetName(table),
                schema,
                consumer ->
                    new DailyTables(instrumentCount)
                        .generateTable(table, (batch, _) -> consumer.accept(batch)))));
    for (int session = FIRST_TRADE_SESSION;
        session < SESSION_COUNT;
        session += IMPORT_SESSION_COUNT) {
      int first = session;
      parts.add(
          new Part(
              getDatasetName(TRADES),
              MarketDataset.TRADES.getSchema(),
              consumer ->
                  IntStream.range(first, first + IMPORT_SESSION_COUNT)
                      .mapToObj(this::generateTrades)
                      .forEach(consumer)));
    }
    return parts;
  }

  RecordBatch generateTrades(int session) {
    long open = CALENDAR.opens()[session];
    long length = CALENDAR.closes()[session] - open;
    double rate = (double) tradeCount / YEAR_SESSION_COUNT * Times.SECOND / length;
    var generator =
        new MarketGenerator(new MarketOptions(session, instrumentCount, rate, 0, open, length));
    return Objects.requireNonNull(
        generator.generateThrough(open + length).get(MarketDataset.TRADES));
  }

  /** Generates again what the window at the close of {@code session} can read. */
  TestCatalog createCatalog(int session, boolean isDaily) {
    if (!isDaily) {
      return TestCatalog.of(
          new TestDataset(
              getDatasetName(TRADES),
              MarketDataset.TRADES.getSchema(),
              ReferenceCheck.listVersions(generateTrades(session), _ -> true)));
    }
    List<TestDataset> datasets = new ArrayList<>();
    DailyTables.SCHEMAS.forEach((table, schema) -> {
      int firstSession = table.equals("daily") ? session - LOOKBACK_SESSION_COUNT : 0;
      List<RecordVersion> versions = new ArrayList<>();
      new DailyTables(instrumentCount)
          .generateTable(
              table,
              (batch, batchSession) -> {
                if (batchSession >= firstSession && batchSession <= session) {
                  versions.addAll(ReferenceCheck.listVersions(batch, _ -> true));
                }
              });
      datasets.add(new TestDataset(getDatasetName(table), schema, versions));
    });
    return new TestCatalog(datasets, Map.of());
  }
}
