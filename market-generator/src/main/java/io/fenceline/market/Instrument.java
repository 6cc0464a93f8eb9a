package io.fenceline.market;

import io.fenceline.core.Times;
import java.util.List;
import java.util.SplittableRandom;

/** One generated instrument: its life cycle, and its price as a geometric random walk. */
final class Instrument {
  static final long NEVER = Long.MAX_VALUE;

  private static final List<String> SECTORS =
      List.of(
          "communications",
          "consumer",
          "energy",
          "financials",
          "health",
          "industrials",
          "materials",
          "real_estate",
          "technology",
          "utilities");
  private static final double LIFE_CYCLE_FRACTION = 0.03;
  private static final double DAILY_VOLATILITY = 0.02;

  final String symbol;
  final String sector;
  final long listingTime;
  final long delistingTime;
  final long splitTime;
  final double splitRatio;
  private double price;
  private long priceTime;

  Instrument(int index, MarketOptions options, SplittableRandom random) {
    long start = options.startTime();
    long third = options.duration() / 3;
    symbol = MarketOptions.getSymbol(index);
    sector = SECTORS.get(random.nextInt(SECTORS.size()));
    // The first instrument is always listed, so that every moment has one to trade.
    listingTime = index > 0 && drawEvent(random) ? start + random.nextLong(third) : start;
    splitTime = drawEvent(random) ? start + third + random.nextLong(third) : NEVER;
    delistingTime =
        index > 0 && drawEvent(random) ? start + 2 * third + random.nextLong(third) : NEVER;
    splitRatio = random.nextInt(4) == 0 ? 0.5 : random.nextInt(2, 4);
    price = 5 * StrictMath.pow(100, random.nextDouble());
    priceTime = listingTime;
  }

  boolean isListed(long time) {
    return time >= listingTime && time < delistingTime;
  }

  /** Moves the price to {@code time}, which never decreases, and returns it. */
  double advancePrice(long time, SplittableRandom random) {
    double deviation = DAILY_VOLATILITY * Math.sqrt((double) (time - priceTime) / Times.DAY);
    price *= StrictMath.exp(deviation * random.nextGaussian());
    if (priceTime < splitTime && splitTime <= time) {
      price /= splitRatio;
    }
    priceTime = time;
    return price;
  }

  private static boolean drawEvent(SplittableRandom random) {
    return random.nextDouble() < LIFE_CYCLE_FRACTION;
  }
}
