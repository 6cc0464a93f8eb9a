package io.fenceline.benchmarks.desk.data;

import io.fenceline.core.Times;
import io.fenceline.core.record.ColumnType;
import io.fenceline.core.record.Schema;
import io.fenceline.market.MarketDataset;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The desk's datasets, with the range of the delays of their late versions. */
public enum Table {
  LISTING(2 * Times.HOUR, 90 * Times.DAY),
  SPLITS(2 * Times.HOUR, 90 * Times.DAY),
  DAILY_BARS(2 * Times.HOUR, 90 * Times.DAY),
  MINUTE_BARS(3 * Times.SECOND, 5 * Times.DAY),
  QUOTES(100 * Times.MILLISECOND, 6 * Times.HOUR),
  TRADES(100 * Times.MILLISECOND, 6 * Times.HOUR);

  private static final Schema BAR_SCHEMA =
      new Schema(
          Stream.of("open", "high", "low", "close", "vwap", "volume")
              .map(name ->
                  new Schema.Column(
                      name, name.equals("volume") ? ColumnType.INT64 : ColumnType.FLOAT64))
              .toList());

  private final long minDelay;
  private final long maxDelay;

  Table(long minDelay, long maxDelay) {
    this.minDelay = minDelay;
    this.maxDelay = maxDelay;
  }

  public String getDatasetName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Schema getSchema() {
    return this == DAILY_BARS || this == MINUTE_BARS
        ? BAR_SCHEMA
        : MarketDataset.valueOf(name()).getSchema();
  }

  /** Returns a log-uniform delay. */
  long drawDelay(SplittableRandom random) {
    return (long) (minDelay * Math.pow((double) maxDelay / minDelay, random.nextDouble()));
  }
}
