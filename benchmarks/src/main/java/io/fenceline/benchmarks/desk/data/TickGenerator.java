package io.fenceline.benchmarks.desk.data;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import io.fenceline.market.MarketOptions;
import io.fenceline.market.ZipfSampler;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongBinaryOperator;

/**
 * Generates the quotes or the trades of a market that is always open, with Zipf activity.
 *
 * <p>Invariant: a record is a function of its id, which numbers the equal time slots since the
 * epoch. So any interval can be generated alone, and a revision finds its record without state.
 * Thread-safe.
 */
public final class TickGenerator {
  /** A slot has ids for the records of a burst, and a last one for a late record. */
  private static final int IDS_PER_SLOT = 16;

  private static final long MAX_FEED_LATENCY = 5 * Times.MILLISECOND;

  private final Table table;
  private final long seed;
  private final long slotNanos;
  private final List<String> symbols;
  private final ZipfSampler activityRanks;

  /** {@code eventRate} counts both tables, of which nine in ten events are quotes. */
  TickGenerator(Table table, int instrumentCount, double eventRate, long seed) {
    this.table = table;
    this.seed = new SplittableRandom(seed + table.name().hashCode()).nextLong();
    slotNanos = (long) (Times.SECOND / (eventRate * (table == Table.QUOTES ? 0.9 : 0.1)));
    symbols =
        new SplittableRandom(seed)
            .ints(0, instrumentCount)
            .distinct()
            .limit(instrumentCount)
            .mapToObj(MarketOptions::getSymbol)
            .toList();
    activityRanks = new ZipfSampler(instrumentCount, Market.ZIPF_EXPONENT);
  }

  /** Returns the versions that arrive in (fromTime, toTime], at a multiple of the usual rate. */
  public RecordBatch generateInterval(long fromTime, long toTime, int rateFactor) {
    return generateVersions(
        fromTime, toTime, rateFactor, (time, delay) -> time - delay, Long.MAX_VALUE);
  }

  /**
   * Returns the versions with event times in (fromTime, toTime] that are known at {@code endTime}.
   */
  RecordBatch generateHistory(long fromTime, long toTime, long endTime) {
    RecordBatch versions =
        generateVersions(
            fromTime, Math.min(toTime + MAX_FEED_LATENCY, endTime), 1, (time, _) -> time, endTime);
    var builder = new RecordBatchBuilder(table.getSchema(), versions.rowCount());
    int fromRow = 0;
    for (int row = 0; row <= versions.rowCount(); row++) {
      if (row == versions.rowCount()
          || versions.eventTimes()[row] <= fromTime
          || versions.eventTimes()[row] > toTime) {
        if (row > fromRow) {
          builder.addRows(versions, fromRow, row);
        }
        fromRow = row + 1;
      }
    }
    return builder.build();
  }

  /** {@code recordTimes} maps a slot's time and a delay to the time of the irregular record. */
  private RecordBatch generateVersions(
      long fromTime, long toTime, int rateFactor, LongBinaryOperator recordTimes, long endTime) {
    int rowCount = (int) ((toTime - fromTime) / slotNanos + 1) * rateFactor;
    var builder = new RecordBatchBuilder(table.getSchema(), rowCount + rowCount / 32);
    var random = new SplittableRandom(seed ^ fromTime);
    for (long slot = fromTime / slotNanos + 1; slot <= toTime / slotNanos; slot++) {
      long knownTime = slot * slotNanos;
      for (int index = 0; index < rateFactor; index++) {
        addVersion(builder, slot * IDS_PER_SLOT + index, knownTime, 0, false);
        Irregularity irregularity = Irregularity.draw(random);
        if (irregularity == Irregularity.NONE) {
          continue;
        }
        long delay = table.drawDelay(random);
        long recordTime = recordTimes.applyAsLong(knownTime, delay);
        if (recordTime + delay <= endTime) {
          long id = recordTime / slotNanos * IDS_PER_SLOT;
          addVersion(
              builder,
              irregularity == Irregularity.LATE ? id + IDS_PER_SLOT - 1 : id,
              recordTime + delay,
              random.nextInt(-3, 4),
              irregularity == Irregularity.CANCELLED);
        }
      }
    }
    return builder.build();
  }

  private void addVersion(
      RecordBatchBuilder builder, long id, long knownTime, int correction, boolean isDeleted) {
    var random = new SplittableRandom(seed + id);
    int rank = activityRanks.drawRank(random);
    long eventTime = id / IDS_PER_SLOT * slotNanos - random.nextLong(MAX_FEED_LATENCY);
    long cents = computeCents(rank, eventTime) + random.nextInt(-1, 2) + correction;
    builder.addRow(symbols.get(rank), eventTime, id, knownTime, isDeleted);
    if (table == Table.QUOTES) {
      int halfSpread = random.nextInt(1, 4);
      builder.setDouble(0, (cents - halfSpread) / 100.0).setDouble(1, (cents + halfSpread) / 100.0);
    } else {
      builder.setDouble(0, cents / 100.0).setLong(1, 1 + (long) (150 * random.nextExponential()));
    }
  }

  /** The price moves in a straight line between random levels, a minute apart. */
  private static long computeCents(int rank, long time) {
    long minute = time / Times.MINUTE;
    double fraction = (double) (time % Times.MINUTE) / Times.MINUTE;
    double level =
        drawLevel(rank, minute) * (1 - fraction) + drawLevel(rank, minute + 1) * fraction;
    return (long) ((500 + 30_000 * drawLevel(rank, 0)) * (1 + 0.004 * level));
  }

  private static double drawLevel(int rank, long minute) {
    return new SplittableRandom((minute << 20) + rank).nextDouble();
  }
}
