package io.fenceline.benchmarks.bars;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.market.MarketDataset;
import io.fenceline.market.MarketOptions;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generated histories of trades in 8,000 keys, in the partitions that an import would write. */
public enum TickShape {
  /** 100 million rows in one session. */
  INTRADAY(100, 400 * Times.MINUTE, "1m", 0.02),
  /** 100 million rows in 50 days. */
  DAILY(100, 50 * Times.DAY, "1d", 0.02),
  /** As INTRADAY, with 20% of the rows late, revised or cancelled. */
  REVISED(100, 400 * Times.MINUTE, "1m", 0.2),
  /** About one row a key and day, for five years. */
  END_OF_DAY(10, 1250 * Times.DAY, "1d", 0.02),
  /** A month of minute bars, most of them empty. */
  SPARSE(20, 8000 * Times.MINUTE, "1m", 0.02);

  public static final long START_TIME = Times.parse("2024-01-02T00:00:00Z");
  public static final int PARTITION_ROW_COUNT = 1_000_000;
  private static final String[] KEYS =
      IntStream.range(0, 8000).mapToObj(MarketOptions::getSymbol).toArray(String[]::new);

  /** Gives the busiest key 5% of the rows. */
  private static final double ZIPF_EXPONENT = 0.85;

  public final int partitionCount;
  public final long duration;
  public final String barDuration;
  private final double revisionRate;

  TickShape(int partitionCount, long duration, String barDuration, double revisionRate) {
    this.partitionCount = partitionCount;
    this.duration = duration;
    this.barDuration = barDuration;
    this.revisionRate = revisionRate;
  }

  public RecordBatch generatePartition(int index) {
    var random = new SplittableRandom(index);
    double exponent = this == END_OF_DAY ? 0 : ZIPF_EXPONENT;
    double[] cumulativeWeights = new double[KEYS.length];
    Arrays.setAll(cumulativeWeights, key -> Math.pow(1 + key * 2477 % KEYS.length, -exponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
    var builder = new RecordBatchBuilder(MarketDataset.TRADES.getSchema(), PARTITION_ROW_COUNT);
    long gap = duration / partitionCount / PARTITION_ROW_COUNT;
    int key = 0;
    long eventTime = 0;
    long recordId = 0;
    for (int row = 0; row < PARTITION_ROW_COUNT; row++) {
      long ordinal = (long) index * PARTITION_ROW_COUNT + row;
      // Of the irregular rows, a tenth cancel the last record, 60% revise it, and 30% are late.
      double kind = row == 0 ? 1 : random.nextDouble() / revisionRate;
      if (kind >= 0.7) {
        double weight = random.nextDouble(cumulativeWeights[KEYS.length - 1]);
        key = Math.abs(Arrays.binarySearch(cumulativeWeights, weight) + 1);
        eventTime = START_TIME + ordinal * gap + random.nextLong(gap);
        recordId = ordinal;
      }
      double delay =
          kind < 1
              ? Math.pow(8 * 3600, random.nextDouble()) * 1e9
              : Math.exp(random.nextGaussian(0, 0.5)) * 3e6;
      builder
          .addRow(KEYS[key], eventTime, recordId, eventTime + (long) delay, kind < 0.1)
          .setOrdinal(ordinal)
          .setDouble(0, Math.rint((500 + key * 6) * random.nextGaussian(1, 0.002)) / 100)
          .setLong(1, (long) Math.ceil(100 * Math.exp(random.nextGaussian())));
    }
    return builder.build();
  }
}
