package io.fenceline.node.launcher;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.ingest.ImportApi;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Times;
import io.fenceline.ingest.market.MarketDataset;
import io.fenceline.ingest.market.MarketFeed;
import io.fenceline.ingest.market.MarketFiles;
import io.fenceline.ingest.market.MarketOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/**
 * A short sample of a cluster's work: imports, batch runs, downloads, a feed and a stream. Code
 * that it does not reach still works, but a node loads and profiles that code at first use.
 */
final class TrainingWorkload {
  private static final String DAILY_FLOW =
      """
      flow daily
      input trades
      input listing
      input splits
      calendar XNYS
      bar 1d
      param n = 5
      let close = last(trades.price) / adjustment_factor(splits.ratio)
      let ret = close / lag(close, 1) - 1
      let turnover = sum(trades.price * trades.size)
      let sector = latest(listing.sector, 3650d)
      let spread = ts_mean(log(max(trades.price) / min(trades.price)), n)
      let reversal = cs_zscore(ts_decay_linear(-ts_corr(cs_rank(ret), spread, n), 3), by = sector)
      let signal = cs_residual(reversal + ts_std(cs_demean(ret), n), [cs_rank(turnover, by = sector)])
      """;
  private static final String INTRADAY_FLOW =
      """
      flow intraday
      input trades
      bar %s
      param n = 5
      let close = ffill(last(trades.price), 5)
      let ret = log(close / lag(close, 1))
      let vwap = (ts_sum(sum(trades.price * trades.size), n, min_count = 1)
                  / ts_sum(sum(trades.size), n, min_count = 1))
      let signal = ts_mean(cs_zscore(close / vwap - 1), n) / ts_std(ret, n, min_count = 2)
      """;
  private static final String PER_KEY_OUTPUTS = "output signal = signal\noutput ret = ret\n";
  private static final String SUMMARY_OUTPUTS =
      """
      let position = lag(first_release(signal), 1)
      output profit = cs_mean(position * ret)
      output information = cs_corr(position, ret)
      """;
  private static final Instant HISTORY_START = Instant.parse("2024-01-01T00:00:00Z");
  private static final Duration HISTORY = Duration.ofDays(60);
  private static final int INSTRUMENT_COUNT = 500;
  private static final double HISTORY_EVENT_RATE = 0.1;
  private static final double FEED_EVENT_RATE = 20_000;
  private static final int SMALL_RUN_COUNT = 200;
  private static final int LIVE_WINDOW_COUNT = 3;

  private final FencelineClient client;
  private final Path marketDirectory;

  TrainingWorkload(FencelineClient client, Path marketDirectory) {
    this.client = client;
    this.marketDirectory = marketDirectory;
  }

  void runSteps() throws IOException {
    importHistory();
    for (String outputs : List.of(PER_KEY_OUTPUTS, SUMMARY_OUTPUTS)) {
      runBatch(DAILY_FLOW + outputs, HISTORY_START, HISTORY.minusDays(1));
      runBatch(INTRADAY_FLOW.formatted("1h") + outputs, HISTORY_START, HISTORY.dividedBy(2));
    }
    for (int index = 0; index < SMALL_RUN_COUNT; index++) {
      Instant from = HISTORY_START.plus(Duration.ofHours(index));
      runBatch(INTRADAY_FLOW.formatted("1m") + PER_KEY_OUTPUTS, from, Duration.ofMinutes(5));
    }
    runStream();
  }

  private void importHistory() throws IOException {
    MarketOptions market = createMarket(HISTORY_START, HISTORY_EVENT_RATE);
    MarketFiles.writeFiles(market, marketDirectory)
        .forEach((dataset, file) ->
            client.importFiles(
                ImportApi.ImportRequest.of(dataset.getDatasetName()), List.of(file)));
    client.sealSnapshot(List.of(), HISTORY_START.plus(HISTORY));
  }

  private void runBatch(String flow, Instant from, Duration duration) throws IOException {
    Run run =
        client.runFlow(RunRequest.builder(flow).setFrom(from).setTo(from.plus(duration)).build());
    try (InputStream results = client.downloadResults(run.runId(), TableFormat.ARROW)) {
      results.transferTo(OutputStream.nullOutputStream());
    }
  }

  private void runStream() {
    MarketOptions market = createMarket(Instant.now(), FEED_EVENT_RATE);
    try (var feed = new MarketFeed(client, market, Set.of(MarketDataset.TRADES), (_, _) -> {})) {
      feed.awaitFirstRows(MarketDataset.TRADES);
      String flow = INTRADAY_FLOW.formatted("1s") + PER_KEY_OUTPUTS;
      Run run = client.submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build());
      try (Subscription windows = client.subscribeResults(run.runId(), null)) {
        for (int index = 0; index < LIVE_WINDOW_COUNT; index++) {
          windows.next();
        }
      }
      client.stopStream(run.runId());
    }
  }

  private static MarketOptions createMarket(Instant startTime, double eventRate) {
    return new MarketOptions(
        1, INSTRUMENT_COUNT, eventRate, 0.1, Times.toNanos(startTime), HISTORY.toNanos());
  }
}
