package io.fenceline.market;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.util.Locale;

/**
 * Defines a generated market.
 *
 * @param eventRate new trades and quotes a second
 * @param quoteFraction the share of those that are quotes
 * @param duration the time from {@code startTime} over which listings, delistings and splits are
 *     spread. Trading continues after it
 */
public record MarketOptions(
    long seed,
    int instrumentCount,
    double eventRate,
    double quoteFraction,
    long startTime,
    long duration) {
  private static final int MAX_INSTRUMENT_COUNT = 100_000;

  public MarketOptions {
    if (instrumentCount < 1 || instrumentCount > MAX_INSTRUMENT_COUNT) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "instrumentCount=%d is outside [1, %d]".formatted(instrumentCount, MAX_INSTRUMENT_COUNT));
    }
    if (!(eventRate > 0 && eventRate <= 1e8) || duration < Times.SECOND) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "eventRate=%s must be in (0, 1e8], and duration=%d ns at least a second"
              .formatted(eventRate, duration));
    }
  }

  /** Returns the symbol of an instrument, from S00000. */
  public static String getSymbol(int instrumentIndex) {
    return String.format(Locale.ROOT, "S%05d", instrumentIndex);
  }
}
