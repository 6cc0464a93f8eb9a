package io.fenceline.market;

import io.fenceline.core.Times;
import io.fenceline.core.record.RecordBatch;
import io.fenceline.core.record.RecordBatchBuilder;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/**
 * Generates a market that trades around the clock: Poisson arrivals, Zipf activity, listings,
 * delistings and splits. Of its records, 2% are late, revised or cancelled, up to 8 hours later.
 *
 * <p>Invariant: the sequence of versions depends only on the options and rate changes, not on how
 * calls divide time. Not thread-safe.
 */
public final class MarketGenerator {
  private static final double ZIPF_EXPONENT = 0.85;
  private static final double LATE_FRACTION = 0.006;
  private static final double REVISED_FRACTION = 0.012;
  private static final double CANCELLED_FRACTION = 0.002;
  private static final double MAX_DELAY_SECONDS = 8 * 3600;
  private static final long MAX_FEED_LATENCY = 6 * Times.MILLISECOND;

  /** A version that becomes known later. {@code order} breaks ties. */
  private record PendingVersion(long knownTime, long order, Runnable writer) {}

  private record Tick(boolean isQuote, String symbol, long eventTime, long recordId) {}

  private final MarketOptions options;
  private final SplittableRandom random;
  private final Instrument[] instruments;
  private final ZipfSampler activityRanks;
  private final Queue<PendingVersion> pendingVersions =
      new PriorityQueue<>(
          Comparator.comparingLong(PendingVersion::knownTime)
              .thenComparingLong(PendingVersion::order));
  private final Map<MarketDataset, RecordBatchBuilder> builders =
      new EnumMap<>(MarketDataset.class);
  private double meanGapNanos;
  private long nextTickTime;
  private long nextRecordId;
  private long nextOrder;

  public MarketGenerator(MarketOptions options) {
    this.options = options;
    random = new SplittableRandom(options.seed());
    instruments = new Instrument[options.instrumentCount()];
    for (int index = 0; index < instruments.length; index++) {
      instruments[index] = new Instrument(index, options, random);
      scheduleLifeCycle(instruments[index]);
    }
    Collections.shuffle(Arrays.asList(instruments), random);
    activityRanks = new ZipfSampler(instruments.length, ZIPF_EXPONENT);
    nextTickTime = options.startTime() + MAX_FEED_LATENCY;
    setEventRate(options.eventRate());
  }

  public void setEventRate(double eventRate) {
    meanGapNanos = Times.SECOND / eventRate;
  }

  /**
   * Returns the versions that become known up to {@code knownTime} and that no earlier call
   * returned, in known time order. A dataset without any is absent.
   */
  public Map<MarketDataset, RecordBatch> generateThrough(long knownTime) {
    while (nextTickTime <= knownTime) {
      emitDueVersions(nextTickTime);
      generateTick(nextTickTime);
      nextTickTime += Math.round(meanGapNanos * random.nextExponential());
    }
    emitDueVersions(knownTime);
    Map<MarketDataset, RecordBatch> batches = new EnumMap<>(MarketDataset.class);
    builders.forEach((dataset, builder) -> batches.put(dataset, builder.build()));
    builders.clear();
    return batches;
  }

  private void emitDueVersions(long knownTime) {
    while (!pendingVersions.isEmpty() && pendingVersions.element().knownTime() <= knownTime) {
      pendingVersions.remove().writer().run();
    }
  }

  private void scheduleVersion(long knownTime, LongConsumer writer) {
    pendingVersions.add(new PendingVersion(knownTime, nextOrder++, () -> writer.accept(knownTime)));
  }

  private void scheduleLifeCycle(Instrument instrument) {
    scheduleVersion(instrument.listingTime, time -> writeListing(instrument, time));
    if (instrument.delistingTime != Instrument.NEVER) {
      scheduleVersion(instrument.delistingTime, time -> writeListing(instrument, time));
    }
    if (instrument.splitTime != Instrument.NEVER) {
      scheduleVersion(
          random.nextLong(instrument.listingTime, instrument.splitTime),
          time ->
              getBuilder(MarketDataset.SPLITS)
                  .addRow(instrument.symbol, instrument.splitTime, 0, time, false)
                  .setDouble(0, instrument.splitRatio));
    }
  }

  private void writeListing(Instrument instrument, long time) {
    getBuilder(MarketDataset.LISTING)
        .addRow(instrument.symbol, time, 0, time, false)
        .setString(0, instrument.sector)
        .setBoolean(1, instrument.isListed(time));
  }

  private void generateTick(long arrivalTime) {
    Instrument instrument = drawInstrument(arrivalTime);
    double price = instrument.advancePrice(arrivalTime, random);
    var tick =
        new Tick(
            random.nextDouble() < options.quoteFraction(),
            instrument.symbol,
            arrivalTime - random.nextLong(MAX_FEED_LATENCY),
            nextRecordId++);
    double outcome = random.nextDouble();
    if (outcome < LATE_FRACTION) {
      scheduleVersion(arrivalTime + drawDelay(), time -> writeTick(tick, time, price, false));
      return;
    }
    writeTick(tick, arrivalTime, price, false);
    if (outcome < LATE_FRACTION + REVISED_FRACTION + CANCELLED_FRACTION) {
      boolean isCancelled = outcome >= LATE_FRACTION + REVISED_FRACTION;
      double revisedPrice = price + random.nextInt(-5, 6) / 100.0;
      scheduleVersion(
          arrivalTime + drawDelay(), time -> writeTick(tick, time, revisedPrice, isCancelled));
    }
  }

  private void writeTick(Tick tick, long knownTime, double price, boolean isCancelled) {
    RecordBatchBuilder builder =
        getBuilder(tick.isQuote() ? MarketDataset.QUOTES : MarketDataset.TRADES)
            .addRow(tick.symbol(), tick.eventTime(), tick.recordId(), knownTime, isCancelled);
    long cents = Math.max(4, Math.round(price * 100));
    if (tick.isQuote()) {
      int halfSpread = random.nextInt(1, 4);
      builder.setDouble(0, (cents - halfSpread) / 100.0).setDouble(1, (cents + halfSpread) / 100.0);
    } else {
      builder.setDouble(0, cents / 100.0).setLong(1, 1 + (long) (150 * random.nextExponential()));
    }
  }

  private Instrument drawInstrument(long time) {
    while (true) {
      Instrument instrument = instruments[activityRanks.drawRank(random)];
      if (instrument.isListed(time) && instrument.isListed(time - MAX_FEED_LATENCY)) {
        return instrument;
      }
    }
  }

  /** Returns a log-uniform delay of at least a second. */
  private long drawDelay() {
    return (long) (StrictMath.pow(MAX_DELAY_SECONDS, random.nextDouble()) * Times.SECOND);
  }

  private RecordBatchBuilder getBuilder(MarketDataset dataset) {
    return builders.computeIfAbsent(dataset, key -> new RecordBatchBuilder(key.getSchema()));
  }
}
