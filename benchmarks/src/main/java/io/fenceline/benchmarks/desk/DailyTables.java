package io.fenceline.benchmarks.desk;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.core.record.Schema;
import io.fenceline.ingest.market.MarketDataset;
import io.fenceline.ingest.market.MarketOptions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/** Generates one of the tables that daily flows read. An instance generates one table once. */
final class DailyTables {
  static final Map<String, Schema> SCHEMAS =
      Map.of(
          "daily",
              Schema.of(
                  new Schema.Column("close", ColumnType.FLOAT64),
                  new Schema.Column("volume", ColumnType.INT64)),
          "reports", Schema.of(new Schema.Column("earnings", ColumnType.FLOAT64)),
          "listing", MarketDataset.LISTING.getSchema(),
          "splits", MarketDataset.SPLITS.getSchema());

  private static final double REVISED_FRACTION = 0.02;
  private static final int MAX_REVISION_DAYS = 7;
  private static final int QUARTER_SESSION_COUNT = 63;
  private static final int SECTOR_COUNT = 11;

  /** The sessions of an instrument's events. Most lie outside the history. */
  private record LifeCycle(String symbol, int listing, int delisting, int split) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<LifeCycle> instruments;
  private final double[] prices;

  DailyTables(int instrumentCount) {
    int count = DeskHistory.SESSION_COUNT;
    instruments =
        IntStream.range(0, instrumentCount)
            .mapToObj(index ->
                new LifeCycle(
                    MarketOptions.getSymbol(index),
                    Math.max(0, random.nextInt(-9 * count, count)),
                    random.nextInt(10 * count),
                    random.nextInt(10 * count)))
            .toList();
    prices = random.doubles(instrumentCount, 10, 300).toArray();
  }

  /** Passes on the versions of each session's records, with the session. */
  void generateTable(String table, ObjIntConsumer<RecordBatch> consumer) {
    for (int session = 0; session < DeskHistory.SESSION_COUNT; session++) {
      var builder = new RecordBatchBuilder(Objects.requireNonNull(SCHEMAS.get(table)));
      for (int index = 0; index < instruments.size(); index++) {
        LifeCycle instrument = instruments.get(index);
        if (session >= instrument.listing() && session <= instrument.delisting()) {
          addRecords(table, builder, index, session);
        }
      }
      if (builder.getRowCount() > 0) {
        consumer.accept(builder.build(), session);
      }
    }
  }

  private void addRecords(String table, RecordBatchBuilder builder, int index, int session) {
    LifeCycle instrument = instruments.get(index);
    long time = DeskHistory.CALENDAR.closes()[session];
    LongFunction<RecordBatchBuilder> row =
        delay -> builder.addRow(instrument.symbol(), time, 0, time + delay, false);
    if (table.equals("daily")) {
      prices[index] *= (session == instrument.split() ? 0.5 : 1) * random.nextDouble(0.97, 1.0305);
      addVersions(delay ->
          row.apply(delay)
              .setDouble(0, prices[index] * random.nextDouble(0.999, 1.001))
              .setLong(1, random.nextLong(1_000, 2_000 + 100_000_000 / (index + 1))));
    } else if (table.equals("reports") && (session + index) % QUARTER_SESSION_COUNT == 0) {
      addVersions(delay -> row.apply(delay).setDouble(0, random.nextDouble(-2, 10)));
    } else if (table.equals("splits") && session == instrument.split()) {
      row.apply(-14 * Times.DAY).setDouble(0, 2);
    } else if (table.equals("listing")
        && (session == instrument.listing() || session == instrument.delisting())) {
      row.apply(0)
          .setString(0, "sector-" + (index % SECTOR_COUNT))
          .setBoolean(1, session != instrument.delisting());
    }
  }

  private void addVersions(LongConsumer versionWithDelay) {
    versionWithDelay.accept(0);
    if (random.nextDouble() < REVISED_FRACTION) {
      versionWithDelay.accept(random.nextLong(Times.HOUR, MAX_REVISION_DAYS * Times.DAY));
    }
  }
}
