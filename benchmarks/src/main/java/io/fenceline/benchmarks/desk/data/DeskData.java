package io.fenceline.benchmarks.desk.data;

import io.fenceline.benchmarks.support.HistoryImporter;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.datasets.Dataset;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.gateway.datasets.RecordTables.BatchSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define the desk's data, and its import. */
public final class DeskData {
  private static final int IMPORT_THREAD_COUNT = 6;
  private static final int ROWS_PER_IMPORT = 6_000_000;
  private static final long TICK_BATCH_DURATION = 500 * Times.MILLISECOND;

  @Option(names = "--instruments", description = "The instruments of the market.")
  private int instrumentCount = 8_000;

  @Option(names = "--minute-sessions", description = "The sessions that have minute bars.")
  private int minuteSessionCount = 90;

  @Option(names = "--feed-rate", description = "Quotes and trades a second.")
  private double eventRate = 150_000;

  @Option(names = "--recorded-minutes", description = "The minutes of ticks before the feed.")
  private int recordedMinutes = 30;

  @Option(names = "--data-seed", description = "The seed of the data.")
  private long seed = 1;

  private @Nullable HistoryGenerator history;

  public int getInstrumentCount() {
    return instrumentCount;
  }

  /** Returns the first session that has records of {@code table}. */
  public int getFirstSession(Table table) {
    return table == Table.MINUTE_BARS ? Market.SESSION_COUNT - minuteSessionCount : 0;
  }

  public synchronized HistoryGenerator getHistory() {
    if (history == null) {
      history = new HistoryGenerator(new Market(instrumentCount, seed));
    }
    return history;
  }

  public TickGenerator createTickGenerator(Table table) {
    return new TickGenerator(table, instrumentCount, eventRate, seed);
  }

  /** Imports and seals those of {@code tables} that the cluster lacks. Ticks end at the present. */
  public void importTables(ClientConfig config, Collection<Table> tables) {
    var client = new FencelineClient(config);
    List<String> sealedNames =
        client.listDatasets().stream()
            .filter(dataset -> dataset.frontier() != null)
            .map(Dataset::name)
            .toList();
    for (Table table : tables) {
      if (!sealedNames.contains(table.getDatasetName())) {
        long endTime = TimeSource.SYSTEM.getWallNanos();
        importShare(config, table, endTime, 0, 1);
        sealTable(client, table, endTime);
      }
    }
  }

  /**
   * Imports one of {@code shareCount} disjoint shares of {@code table}. Ticks end at {@code
   * endTime}.
   */
  void importShare(ClientConfig config, Table table, long endTime, int shareIndex, int shareCount) {
    long startNanos = System.nanoTime();
    List<BatchSource> parts = isTicks(table) ? splitTicks(table, endTime) : splitHistory(table);
    long rowCount =
        importParts(
            config,
            table,
            IntStream.range(0, parts.size())
                .filter(index -> index % shareCount == shareIndex)
                .mapToObj(parts::get)
                .toList());
    System.out.printf(
        "Imported %,d rows of %s in %.0f s%n",
        rowCount, table.getDatasetName(), (System.nanoTime() - startNanos) / 1e9);
  }

  static void sealTable(FencelineClient client, Table table, long endTime) {
    long lastClose = Market.CALENDAR.closes()[Market.SESSION_COUNT - 1];
    client.sealSnapshot(
        List.of(table.getDatasetName()),
        Times.toInstant(isTicks(table) ? endTime : lastClose + 100 * Times.DAY));
  }

  private static boolean isTicks(Table table) {
    return table == Table.QUOTES || table == Table.TRADES;
  }

  private static long importParts(ClientConfig config, Table table, List<BatchSource> parts) {
    try (ExecutorService executor = Executors.newFixedThreadPool(IMPORT_THREAD_COUNT)) {
      return parts.stream()
          .map(part ->
              executor.submit(() ->
                  HistoryImporter.importBatches(
                      new FencelineClient(config, Duration.ofMinutes(5)),
                      table.getDatasetName(),
                      table.getSchema(),
                      part)))
          .toList()
          .stream()
          .mapToLong(Futures::await)
          .sum();
    }
  }

  private List<BatchSource> splitHistory(Table table) {
    int step =
        switch (table) {
          case DAILY_BARS -> 2 * Market.YEAR_SESSION_COUNT;
          case MINUTE_BARS -> Math.max(1, ROWS_PER_IMPORT / 350 / instrumentCount);
          default -> Market.SESSION_COUNT;
        };
    List<BatchSource> parts = new ArrayList<>();
    for (int session = getFirstSession(table); session < Market.SESSION_COUNT; session += step) {
      int first = session;
      parts.add(consumer ->
          IntStream.range(first, Math.min(first + step, Market.SESSION_COUNT))
              .forEach(index -> getHistory().generateSession(table, index, consumer)));
    }
    return parts;
  }

  /** At least one batch is imported, because it defines the dataset's columns. */
  private List<BatchSource> splitTicks(Table table, long endTime) {
    TickGenerator generator = createTickGenerator(table);
    int batchCount = (int) Math.max(1, recordedMinutes * Times.MINUTE / TICK_BATCH_DURATION);
    int step = (int) Math.ceil(ROWS_PER_IMPORT / eventRate * Times.SECOND / TICK_BATCH_DURATION);
    List<BatchSource> parts = new ArrayList<>();
    for (int batch = -batchCount; batch < 0; batch += step) {
      int first = batch;
      parts.add(consumer ->
          IntStream.range(first, Math.min(first + step, 0))
              .mapToLong(index -> endTime + index * TICK_BATCH_DURATION)
              .mapToObj(
                  time -> generator.generateHistory(time, time + TICK_BATCH_DURATION, endTime))
              .forEach(consumer));
    }
    return parts;
  }
}
