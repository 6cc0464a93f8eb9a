package io.fenceline.benchmarks.desk;

import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * One run of the desk's load.
 *
 * @param isPerKey whether it publishes a value for each instrument, and not a backtest's summary
 */
record DeskRun(Kind kind, String flow, int lastSession, int sessionCount, boolean isPerKey) {
  /** The classes of runs, which have separate latency targets. */
  enum Kind {
    INTERACTIVE,
    SWEEP,
    MONTH,
    YEAR;

    /** Of every 100 consecutive runs, 85 are interactive, 14 cover a month and 1 covers a year. */
    static Kind selectKind(int runIndex) {
      if (runIndex % 100 == 10) {
        return YEAR;
      }
      return runIndex % 100 % 7 == 6 ? MONTH : INTERACTIVE;
    }

    boolean isDaily() {
      return this == INTERACTIVE || this == SWEEP;
    }
  }

  private static final String DAILY_DEFINITIONS =
      """
      bar 1d
      let close = last(daily.close) / adjustment_factor(splits.ratio)
      let ret = close / lag(close, 1) - 1
      let turnover = sum(daily.close * daily.volume)
      let sector = latest(listing.sector, 3650d)
      let earnings = latest(reports.earnings, 200d)
      """;
  private static final List<String> DAILY_SIGNALS =
      List.of(
          "cs_zscore(ts_mean(cs_rank(ts_sum(ret, n), by = sector), m))",
          "cs_demean(cs_rank(earnings / close) - cs_rank(ts_std(cs_demean(ret), n)), by = sector)",
          "cs_zscore(ts_decay_linear(-ts_corr(cs_rank(ret), cs_rank(turnover), n), m), by = sector)",
          "cs_residual(ts_sum(cs_zscore(ret, by = sector), m), [cs_rank(ts_mean(turnover, n))])");
  private static final String MINUTE_DEFINITIONS =
      """
      bar 1m
      window 30m
      let close = last(trades.price)
      let ret = close / lag(ffill(close, 5), 1) - 1
      let vwap = (ts_sum(sum(trades.price * trades.size), n, min_count = 1)
                  / ts_sum(sum(trades.size), n, min_count = 1))
      """;

  /** Each reads a cross-section of every minute of its window. */
  private static final List<String> MINUTE_SIGNALS =
      List.of(
          "ts_mean(cs_zscore(close / vwap - 1), 30, min_count = 1)",
          "cs_rank(ts_std(cs_demean(ret), 30 + n, min_count = 2)) - 0.5");

  /** Draws a run whose flow id is unique to {@code serialNumber}, so that it reuses no window. */
  static DeskRun generate(
      Kind kind,
      boolean isPerKey,
      long serialNumber,
      DeskHistory history,
      SplittableRandom random) {
    int year = DeskHistory.YEAR_SESSION_COUNT;
    int sessionCount =
        switch (kind) {
          case INTERACTIVE, SWEEP -> random.nextInt(year, 5 * year + 1);
          case MONTH -> 1 + random.nextInt(DeskHistory.MONTH_SESSION_COUNT);
          case YEAR -> year;
        };
    int lastSession =
        DeskHistory.SESSION_COUNT
            - 1
            - random.nextInt((kind.isDaily() ? 5 * year : year) - sessionCount + 1);
    var flow = new StringBuilder("flow desk\ncalendar XNYS\n");
    for (String table :
        kind.isDaily() ? new TreeSet<>(DailyTables.SCHEMAS.keySet()) : Set.of("trades")) {
      flow.append("input %s as %s\n".formatted(history.getDatasetName(table), table));
    }
    flow.append(
        "param serial_number = %s\nparam n = %s\nparam m = %s\n"
            .formatted(serialNumber, random.nextInt(10, 61), random.nextInt(2, 21)));
    flow.append(kind.isDaily() ? DAILY_DEFINITIONS : MINUTE_DEFINITIONS);
    List<String> signals = kind.isDaily() ? DAILY_SIGNALS : MINUTE_SIGNALS;
    flow.append("let signal = ").append(signals.get(random.nextInt(signals.size()))).append('\n');
    flow.append(isPerKey ? "output signal = signal\n" : formatSummary(kind));
    return new DeskRun(kind, flow.toString(), lastSession, sessionCount, isPerKey);
  }

  private static String formatSummary(Kind kind) {
    return kind.isDaily()
        ? """
        let position = lag(first_release(signal), 1)
        output profit = cs_mean(position * ret)
        output information = cs_corr(position, ret)
        """
        : """
        output dispersion = cs_std(signal)
        output reversal = cs_corr(signal, ret)
        """;
  }

  RunRequest createRequest(ContentHash snapshotId) {
    return RunRequest.builder(flow)
        .setSnapshotId(snapshotId)
        .setFrom(DeskHistory.getClose(lastSession - sessionCount))
        .setTo(DeskHistory.getClose(lastSession))
        .build();
  }
}
