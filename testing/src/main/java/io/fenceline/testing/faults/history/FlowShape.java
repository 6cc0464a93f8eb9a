package io.fenceline.testing.faults.history;

/** How a {@link FlowSpec} defines {@code total}, {@code record_count} and {@code last_value}. */
public enum FlowShape {
  /** Sums the lookback. With many keys and a long lookback, the cluster splits it by keys. */
  SUM,
  /** The same, with the last value within a {@code max_age} of several lookbacks. */
  LATEST,
  /** Sums within a restated universe, which the cluster shares and uses as a mask. */
  UNIVERSE,
  /** Reads the flow with the same parameters and the shape {@link #SUM}. */
  READER,
  /** Accumulates each bar's first release in a state. */
  STATE;

  public static final long MAX_AGE_LOOKBACK_COUNT = 4;
  public static final int LIQUIDITY_BAR_COUNT = 200;
  public static final int READER_BAR_COUNT = 3;
}
