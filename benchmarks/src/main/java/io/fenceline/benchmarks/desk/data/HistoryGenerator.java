package io.fenceline.benchmarks.desk.data;

import io.fenceline.benchmarks.desk.data.Market.Instrument;
import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;

/**
 * Generates the versions of the records of one session, for the tables other than ticks. Every call
 * with the same arguments gives the same versions. Thread-safe.
 */
public record HistoryGenerator(Market market) {
  private static final int BATCH_ROW_COUNT = 100_000;

  /** A minute has a bar if it has a trade, and a trade has about this value. */
  private static final double TRADE_VALUE = 3_000;

  private record Bar(double open, double high, double low, double close, double turnover) {}

  /** Adds the versions of one instrument's records. */
  private record Writer(
      Table table, RecordBatchBuilder builder, Instrument instrument, SplittableRandom random) {
    /** {@code values} sets a row's values, with its prices multiplied by the given factor. */
    void addRecord(long eventTime, long knownTime, ObjDoubleConsumer<RecordBatchBuilder> values) {
      Irregularity irregularity = Irregularity.draw(random);
      if (irregularity != Irregularity.LATE) {
        double error = irregularity == Irregularity.REVISED ? random.nextDouble(0.998, 1.002) : 1;
        values.accept(builder.addRow(instrument.symbol(), eventTime, 0, knownTime, false), error);
      }
      if (irregularity != Irregularity.NONE) {
        long time = knownTime + table.drawDelay(random) / Times.MILLISECOND * Times.MILLISECOND;
        boolean isDeleted = irregularity == Irregularity.CANCELLED;
        values.accept(builder.addRow(instrument.symbol(), eventTime, 0, time, isDeleted), 1);
      }
    }

    /** The close is not rounded, or sums of returns would tie, and rank by their rounding error. */
    void addBar(long eventTime, long knownTime, Bar bar) {
      double vwap = bar.low() + (bar.high() - bar.low()) * random.nextDouble(0.3, 0.7);
      addRecord(
          eventTime,
          knownTime,
          (row, error) ->
              row.setDouble(0, Math.rint(100 * bar.open() * error) / 100)
                  .setDouble(1, Math.ceil(100 * bar.high() * error) / 100)
                  .setDouble(2, Math.floor(100 * bar.low() * error) / 100)
                  .setDouble(3, bar.close() * error)
                  .setDouble(4, Math.rint(10_000 * vwap * error) / 10_000)
                  .setLong(5, 1 + (long) (bar.turnover() / vwap * error)));
    }
  }

  /** Passes on the versions of {@code session}'s records, in no particular order of time. */
  public void generateSession(Table table, int session, Consumer<RecordBatch> consumer) {
    List<Instrument> instruments = market.getInstruments();
    for (int index = 0; index < instruments.size(); ) {
      var builder = new RecordBatchBuilder(table.getSchema());
      for (; index < instruments.size() && builder.getRowCount() < BATCH_ROW_COUNT; index++) {
        Instrument instrument = instruments.get(index);
        if (instrument.isListed(session)) {
          var random = market.createRandom(table.name().hashCode(), session, index);
          addRecords(new Writer(table, builder, instrument, random), session);
        }
      }
      if (builder.getRowCount() > 0) {
        consumer.accept(builder.build());
      }
    }
  }

  private static void addRecords(Writer writer, int session) {
    Instrument instrument = writer.instrument();
    long open = Market.CALENDAR.opens()[session];
    long close = Market.CALENDAR.closes()[session];
    switch (writer.table()) {
      case LISTING -> {
        if (session == instrument.firstSession() || session == instrument.lastSession()) {
          boolean isListed = session == instrument.firstSession();
          long time = isListed ? open : close;
          writer.addRecord(
              time,
              time,
              (row, _) ->
                  row.setString(0, "sector-" + instrument.sector()).setBoolean(1, isListed));
        }
      }
      case SPLITS -> {
        int ratio = instrument.splitRatios()[session];
        if (ratio != 1) {
          writer.addRecord(open, open - 14 * Times.DAY, (row, _) -> row.setDouble(0, ratio));
        }
      }
      case DAILY_BARS ->
          writer.addBar(
              close,
              close + writer.random().nextLong(1_800, 5_400) * Times.SECOND,
              drawBar(
                  instrument.opens()[session],
                  instrument.closes()[session],
                  instrument.volatility(),
                  instrument.turnovers()[session],
                  writer.random()));
      case MINUTE_BARS -> addMinuteBars(writer, session);
      case QUOTES, TRADES -> throw new IllegalArgumentException("TickGenerator generates ticks");
    }
  }

  /** The price walks from the day's open to its close. Activity is highest at both ends. */
  private static void addMinuteBars(Writer writer, int session) {
    Instrument instrument = writer.instrument();
    SplittableRandom random = writer.random();
    long open = Market.CALENDAR.opens()[session];
    int barCount = (int) ((Market.CALENDAR.closes()[session] - open) / Times.MINUTE);
    double price = instrument.opens()[session];
    for (int bar = 0; bar < barCount; bar++) {
      double distanceFromNoon = 2.0 * bar / barCount - 1;
      double activity = 0.6 + 1.2 * distanceFromNoon * distanceFromNoon;
      double volatility = instrument.volatility() * Math.sqrt(activity / barCount);
      double next =
          price * (1 + volatility * random.nextGaussian())
              + (instrument.closes()[session] - price) / (barCount - bar + 1);
      double turnover = instrument.turnovers()[session] * activity / barCount;
      if (random.nextExponential() < turnover / TRADE_VALUE) {
        long time = open + (bar + 1) * Times.MINUTE;
        writer.addBar(
            time,
            time + random.nextLong(200, 2_000) * Times.MILLISECOND,
            drawBar(price, next, volatility, turnover * random.nextDouble(0.2, 1.8), random));
      }
      price = next;
    }
  }

  private static Bar drawBar(
      double open, double close, double volatility, double turnover, SplittableRandom random) {
    return new Bar(
        open,
        Math.max(open, close) * (1 + 0.3 * volatility * random.nextExponential()),
        Math.min(open, close) / (1 + 0.3 * volatility * random.nextExponential()),
        close,
        turnover);
  }
}
