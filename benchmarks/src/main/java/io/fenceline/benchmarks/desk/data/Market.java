package io.fenceline.benchmarks.desk.data;

import io.fenceline.core.schedule.BuiltInCalendars;
import io.fenceline.core.schedule.Calendar;
import io.fenceline.market.MarketOptions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The instruments and their daily paths over eight years of the XNYS calendar. A return is the sum
 * of a market, a sector and an own part. Turnover is Zipf-distributed, and drifts. Immutable.
 */
public final class Market {
  public static final int YEAR_SESSION_COUNT = 252;
  public static final int SESSION_COUNT = 8 * YEAR_SESSION_COUNT;
  public static final Calendar CALENDAR =
      BuiltInCalendars.find(BuiltInCalendars.XNYS).orElseThrow();
  static final double ZIPF_EXPONENT = 0.85;

  private static final int SECTOR_COUNT = 11;
  private static final double MAX_TURNOVER = 5e9;

  /** The logarithm of an instrument's turnover reverts to its mean in about two years. */
  private static final double LIQUIDITY_PERSISTENCE = 0.998;

  /**
   * One instrument. The arrays are indexed by session, and their prices are not adjusted.
   *
   * @param lastSession beyond the history if the instrument is never delisted
   * @param splitRatios 1 in a session without a split
   */
  record Instrument(
      String symbol,
      int sector,
      int firstSession,
      int lastSession,
      double volatility,
      float[] opens,
      float[] closes,
      float[] turnovers,
      byte[] splitRatios) {
    boolean isListed(int session) {
      return session >= firstSession && session <= lastSession;
    }
  }

  private final long seed;
  private final double[][] factorReturns = new double[SECTOR_COUNT + 1][];
  private final List<Instrument> instruments;

  Market(int instrumentCount, long seed) {
    this.seed = seed;
    var random = new SplittableRandom(seed);
    for (int factor = 0; factor < factorReturns.length; factor++) {
      factorReturns[factor] =
          IntStream.range(0, SESSION_COUNT).mapToDouble(_ -> 0.008 * drawShock(random)).toArray();
    }
    int[] ranks = random.ints(0, instrumentCount).distinct().limit(instrumentCount).toArray();
    instruments =
        IntStream.range(0, instrumentCount)
            .parallel()
            .mapToObj(index -> generateInstrument(index, ranks[index]))
            .toList();
  }

  List<Instrument> getInstruments() {
    return instruments;
  }

  /** Returns a generator whose values depend only on the market's seed and {@code indexes}. */
  SplittableRandom createRandom(long... indexes) {
    var random = new SplittableRandom(seed);
    for (long index : indexes) {
      random = new SplittableRandom(random.nextLong() + index);
    }
    return random;
  }

  /** A fifth of the instruments list during the history, and a fifth are delisted. */
  private Instrument generateInstrument(int index, int activityRank) {
    SplittableRandom random = createRandom(-1, index);
    int firstSession = Math.max(0, random.nextInt(-4 * SESSION_COUNT, SESSION_COUNT));
    var instrument =
        new Instrument(
            MarketOptions.getSymbol(index),
            random.nextInt(SECTOR_COUNT),
            firstSession,
            firstSession + 20 + random.nextInt(5 * SESSION_COUNT),
            random.nextDouble(0.008, 0.03),
            new float[SESSION_COUNT],
            new float[SESSION_COUNT],
            new float[SESSION_COUNT],
            new byte[SESSION_COUNT]);
    double beta = random.nextDouble(0.4, 1.6);
    double price = Math.exp(random.nextDouble(1.5, 5.5));
    double meanTurnover = MAX_TURNOVER * Math.pow(activityRank + 1, -ZIPF_EXPONENT);
    double drift = 0.6 * random.nextGaussian();
    for (int session = 0; session < SESSION_COUNT; session++) {
      int ratio = price > 100 && random.nextInt(1_000) == 0 ? random.nextInt(2, 5) : 1;
      double shock = drawShock(random);
      double logReturn =
          0.0002
              + beta * factorReturns[SECTOR_COUNT][session]
              + 0.7 * factorReturns[instrument.sector()][session]
              + instrument.volatility() * shock;
      price /= ratio;
      double gap = 0.3 * (logReturn + instrument.volatility() * random.nextGaussian());
      instrument.opens()[session] = (float) (price * Math.exp(gap));
      price *= Math.exp(logReturn);
      drift = LIQUIDITY_PERSISTENCE * drift + 0.04 * random.nextGaussian();
      double surprise = 0.3 * random.nextGaussian() + 0.2 * Math.abs(shock);
      instrument.closes()[session] = (float) price;
      instrument.turnovers()[session] = (float) (meanTurnover * Math.exp(drift + surprise));
      instrument.splitRatios()[session] = (byte) ratio;
    }
    return instrument;
  }

  /** Returns a deviate of about unit variance, with heavy tails. */
  private static double drawShock(SplittableRandom random) {
    return random.nextGaussian() * (random.nextInt(25) == 0 ? 3 : 0.8);
  }
}
