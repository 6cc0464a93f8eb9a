package io.fenceline.benchmarks.scale;

import io.fenceline.benchmarks.support.HistoryImporter;
import io.fenceline.benchmarks.support.ReferenceCheck;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.Schema;
import io.fenceline.market.MarketDataset;
import io.fenceline.market.MarketGenerator;
import io.fenceline.market.MarketOptions;
import io.fenceline.reference.RecordVersion;
import io.fenceline.reference.TestCatalog;
import io.fenceline.reference.TestDataset;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Seeded trades in which each day, with its later revisions, can be generated on its own. */
record TradeHistory(int instrumentCount, long dailyTradeCount) {
  static final long START_TIME = Times.parse("2023-01-01");
  static final Schema SCHEMA = MarketDataset.TRADES.getSchema();

  private static final int BATCH_ROW_COUNT = 100_000;
  private static final double CLOSED_EVENT_RATE = 1e-7;

  void generateDay(int dayIndex, Consumer<RecordBatch> consumer) {
    long startTime = START_TIME + dayIndex * Times.DAY;
    double eventRate = (double) dailyTradeCount * Times.SECOND / Times.DAY;
    var generator =
        new MarketGenerator(
            new MarketOptions(dayIndex, instrumentCount, eventRate, 0, startTime, Times.DAY));
    long batchCount = Math.ceilDiv(dailyTradeCount, BATCH_ROW_COUNT);
    for (int index = 1; index <= batchCount; index++) {
      emitTrades(generator, startTime + Times.DAY / batchCount * index, consumer);
    }
    generator.setEventRate(CLOSED_EVENT_RATE);
    emitTrades(generator, startTime + 2 * Times.DAY, consumer);
  }

  /** Imports the days in [fromDay, toDay), and returns the added row count. */
  long importDays(FencelineClient client, String dataset, int fromDay, int toDay) {
    return HistoryImporter.importBatches(
        client,
        dataset,
        SCHEMA,
        consumer -> IntStream.range(fromDay, toDay).forEach(day -> generateDay(day, consumer)));
  }

  /** Generates the days in [fromDay, toDay) again, for the reference evaluator. */
  TestCatalog createCatalog(String dataset, int fromDay, int toDay, Predicate<String> keyFilter) {
    List<RecordVersion> versions =
        IntStream.range(fromDay, toDay)
            .parallel()
            .boxed()
            .<RecordVersion>mapMulti((day, sink) ->
                generateDay(
                    day, batch -> ReferenceCheck.listVersions(batch, keyFilter).forEach(sink)))
            .toList();
    return TestCatalog.of(new TestDataset(dataset, SCHEMA, versions));
  }

  private static void emitTrades(
      MarketGenerator generator, long knownTime, Consumer<RecordBatch> consumer) {
    Optional.ofNullable(generator.generateThrough(knownTime).get(MarketDataset.TRADES))
        .ifPresent(consumer);
  }
}
