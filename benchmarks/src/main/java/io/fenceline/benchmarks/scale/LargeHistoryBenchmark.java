package io.fenceline.benchmarks.scale;

import io.fenceline.benchmarks.support.HistoryImporter;
import io.fenceline.benchmarks.support.ReferenceCheck;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.CacheApi;
import io.fenceline.client.datasets.SnapshotSummary;
import io.fenceline.client.http.Empty;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Times;
import io.fenceline.market.MarketOptions;
import io.fenceline.reference.TestCatalog;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Imports billions of records into a running cluster, and times a daily flow over all of them. */
@Command(name = "LargeHistoryBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LargeHistoryBenchmark {
  private static final String DATASET = "history";
  private static final int INSTRUMENT_COUNT = 8_000;
  private static final int CHECKED_KEY_COUNT = 10;
  private static final int MAX_LOOKBACK = 30;

  @Option(names = "--config", required = true, description = "The cluster's client.json.")
  private Path configFile;

  @Option(names = "--days", description = "The days of history.")
  private int dayCount = 256;

  @Option(names = "--daily-trades", description = "The trades of one day, without revisions.")
  private long dailyTradeCount = 11_720_000;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new LargeHistoryBenchmark()).execute(arguments));
  }

  @Command(name = "import", description = "Import one share of the days. Run all shares at once.")
  void importShare(
      @Option(names = "--share-index", defaultValue = "0") int shareIndex,
      @Option(names = "--share-count", defaultValue = "1") int shareCount,
      @Option(names = "--threads", defaultValue = "3") int threadCount) {
    var client =
        new FencelineClient(
            HistoryImporter.selectGateway(ClientConfig.read(configFile), shareIndex));
    long startNanos = System.nanoTime();
    long rowCount =
        IntStream.range(0, dayCount)
            .filter(day -> day % shareCount == shareIndex)
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    threadCount,
                    (Integer day) -> getHistory().importDays(client, DATASET, day, day + 1)))
            .mapToLong(Long::longValue)
            .sum();
    System.out.printf(
        "Generated and imported %d rows in %.1f s%n",
        rowCount, (System.nanoTime() - startNanos) / 1e9);
  }

  @Command(name = "run", description = "Time new flows with no cached bars. The first is cold.")
  void runFlows(@Option(names = "--repeats", defaultValue = "4") int repeatCount) {
    var client = new FencelineClient(ClientConfig.read(configFile));
    SnapshotSummary snapshot = client.sealSnapshot(List.of(DATASET), null);
    var random = new SplittableRandom();
    List<Runnable> checks = new ArrayList<>();
    for (int index = 0; index < repeatCount; index++) {
      String flow =
          createPerKeyFlow(random.nextInt(10, MAX_LOOKBACK), random.nextLong(1L << 30, 1L << 31));
      client.getConnection().call(CacheApi.DROP_CACHES, new Empty());
      long startNanos = System.nanoTime();
      Run run =
          client.runFlow(
              RunRequest.builder(flow + "output rank = cs_rank(illiquidity)")
                  .setSnapshotId(snapshot.snapshotId())
                  .build());
      System.out.printf(
          "%d windows over %d rows in %.2f s%n",
          run.computedWindowCount(),
          snapshot.datasets().getFirst().rowCount(),
          (System.nanoTime() - startNanos) / 1e9);
      checks.add(() -> verifySample(client, run, flow, random));
    }
    checks.forEach(Runnable::run);
  }

  private void verifySample(FencelineClient client, Run run, String flow, SplittableRandom random) {
    int endDay = random.nextInt(dayCount / 2, dayCount);
    Set<String> keys =
        random
            .ints(CHECKED_KEY_COUNT, 0, INSTRUMENT_COUNT)
            .mapToObj(MarketOptions::getSymbol)
            .collect(Collectors.toSet());
    TestCatalog catalog =
        getHistory()
            .createCatalog(
                DATASET, Math.max(0, endDay - MAX_LOOKBACK - 2), endDay + 1, keys::contains);
    Instant windowEnd = Times.toInstant(TradeHistory.START_TIME + endDay * Times.DAY);
    try (Subscription windows =
        client.readWindows(run.runId(), windowEnd.minusSeconds(1), windowEnd)) {
      ReferenceCheck.verifyWindow(
          catalog.compileFlow(flow), catalog.datasets(), windows.next(), keys::contains);
    }
    System.out.printf("Verified %d keys at %s against the reference%n", keys.size(), windowEnd);
  }

  private TradeHistory getHistory() {
    return new TradeHistory(INSTRUMENT_COUNT, dailyTradeCount);
  }

  /** A new {@code scale} gives a flow without published windows. */
  private static String createPerKeyFlow(int lookback, long scale) {
    return """
    flow large_history
    input history
    bar 1d
    param n = %d
    let close = last(history.price)
    let ret = close / lag(close, 1) - 1
    output volatility = ts_std(ret, n, min_count = 5)
    output illiquidity = ts_mean(%d * abs(ret) / sum(history.price * history.size), n, min_count = 5)
    output price_range = ts_mean(log(max(history.price) / min(history.price)), n, min_count = 5)
    """
        .formatted(lookback, scale);
  }
}
