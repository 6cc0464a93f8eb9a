package io.fenceline.benchmarks.live;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.market.MarketOptions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntUnaryOperator;

/** A live run of one-second windows, and a subscriber that times and keeps every window's hash. */
public final class MeasuredStream {
  static final String SIGNALS_FLOW =
      """
      flow live_signals
      input trades <KEYS>
      input quotes <KEYS>
      bar 1s
      delay 0s

      let close = ffill(last(trades.price), 10)
      let ret   = log(close / lag(close, 1))
      let vwap  = (ts_sum(sum(trades.price * trades.size), 30, min_count = 1)
                   / ts_sum(sum(trades.size), 30, min_count = 1))

      output vwap_gap    = close / vwap - 1
      output volatility  = ts_std(ret, 30, min_count = 10)
      output momentum    = cs_zscore(ts_sum(ret, 30, min_count = 10))
      output spread_<INDEX> = ts_mean(mean(quotes.ask - quotes.bid), 30, min_count = 1)
      """;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

  private final FencelineClient client;
  private final String flow;
  private final String runId;
  private final NavigableMap<Instant, ContentHash> hashes = new ConcurrentSkipListMap<>();
  private final CompletableFuture<?> subscriber;

  private final CompletableFuture<Long> firstWindowNanos = new CompletableFuture<>();
  private final long startNanos = System.nanoTime();

  /** Starts a distinct flow for each {@code index}, over {@code keys}, or all if there are none. */
  MeasuredStream(
      FencelineClient client, String template, int index, List<String> keys, LatencyLog lags) {
    this.client = client;
    flow =
        template
            .replace("<KEYS>", keys.isEmpty() ? "" : "keys " + Codec.toJson(keys))
            .replace("<INDEX>", Integer.toString(index));
    runId = client.submitRun(RunRequest.builder(flow).setMode(Run.Mode.LIVE).build()).runId();
    subscriber =
        CompletableFuture.runAsync(() -> receiveWindows(lags), Thread.ofPlatform().daemon()::start);
  }

  /** Returns the desk's watchlist, whose records reach back 8 hours. */
  static String formatWatchlist(int lookback) {
    return """
    input quotes <KEYS>
    input trades <KEYS>
    bar 1s
    delay 0s
    let mid      = (quotes.bid + quotes.ask) / 2
    let total(x) = ts_sum(x, %d, min_count = 1)
    output mid_<INDEX> = latest(mid, 8h)
    output variance = total(sum(pow(log(mid / previous(mid, 8h)), 2)))
    output spread   = total(sum(trades.size * abs(trades.price - asof(mid, 8h)))) / total(sum(trades.size))
    """
        .formatted(lookback);
  }

  /**
   * Starts streams over random keys, each with a client of its own on a random gateway. {@code
   * keyCounts} maps an index to their number, or to 0 for all.
   */
  public static List<MeasuredStream> startStreams(
      ClientConfig config,
      MarketOptions market,
      LatencyLog lags,
      String template,
      int firstIndex,
      int streamCount,
      IntUnaryOperator keyCounts) {
    var random = new SplittableRandom(market.seed() + firstIndex);
    List<MeasuredStream> streams = new ArrayList<>();
    for (int index = firstIndex; index < firstIndex + streamCount; index++) {
      List<String> keys =
          random
              .ints(0, market.instrumentCount())
              .distinct()
              .limit(Math.min(keyCounts.applyAsInt(index), market.instrumentCount()))
              .mapToObj(MarketOptions::getSymbol)
              .toList();
      streams.add(new MeasuredStream(new FencelineClient(config), template, index, keys, lags));
    }
    return streams;
  }

  /** Waits for the first window, and returns its seconds since the submission. */
  double awaitFirstWindow() {
    Futures.await(CompletableFuture.anyOf(firstWindowNanos, subscriber));
    return (firstWindowNanos.resultNow() - startNanos) / 1e9;
  }

  String findOwner() {
    return findOwner(client, runId);
  }

  /** Returns the id of the worker that holds a stream. */
  public static String findOwner(FencelineClient client, String runId) {
    return client.listAttempts(runId).stream()
        .filter(attempt -> attempt.kind().equals("stream") && attempt.outcome().equals("running"))
        .findFirst()
        .orElseThrow()
        .workerId();
  }

  /** Waits for the window that ends at or after {@code time}, so that no slow one is left out. */
  public void stopAfter(long time) {
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    while (hashes.ceilingKey(Times.toInstant(time)) == null && !subscriber.isDone()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException("Stream is stuck: " + client.getRun(runId));
      }
      Futures.sleep(Duration.ofMillis(10));
    }
    client.stopStream(runId).checkNotFailed();
    Futures.await(subscriber);
  }

  int getWindowCount() {
    return hashes.size();
  }

  /** Recomputes the delivered windows, compares their hashes, and returns the run's seconds. */
  public double verifyWindows(Run.Mode mode, ContentHash snapshotId) {
    RunRequest request =
        RunRequest.builder(flow)
            .setMode(mode)
            .setRecompute(true)
            .setSnapshotId(snapshotId)
            .setFrom(hashes.firstKey().minusSeconds(1))
            .setTo(hashes.lastKey())
            .build();
    long runStartNanos = System.nanoTime();
    Run run = client.runFlow(request).checkNotFailed();
    double seconds = (System.nanoTime() - runStartNanos) / 1e9;
    if (run.computedWindowCount() < hashes.size()
        || !client.readHashes(run.runId()).equals(hashes)) {
      throw new IllegalStateException(
          "%s differs from the windows delivered by %s".formatted(run, runId));
    }
    return seconds;
  }

  private void receiveWindows(LatencyLog lags) {
    try (Subscription subscription = client.subscribeResults(runId, null)) {
      while (subscription.hasNext()) {
        ResultWindow window = subscription.next();
        firstWindowNanos.complete(System.nanoTime());
        long asOfTime = Times.toNanos(window.asOf());
        lags.addSample(asOfTime, TimeSource.SYSTEM.getWallNanos() - asOfTime);
        if (!hashes.isEmpty() && !window.windowEnd().equals(hashes.lastKey().plusSeconds(1))) {
          throw new IllegalStateException(
              "Run %s delivered %s after %s"
                  .formatted(runId, window.windowEnd(), hashes.lastKey()));
        }
        hashes.put(window.windowEnd(), window.contentHash());
      }
    }
  }
}
