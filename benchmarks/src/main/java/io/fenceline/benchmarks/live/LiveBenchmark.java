package io.fenceline.benchmarks.live;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.market.MarketDataset;
import io.fenceline.market.MarketFeed;
import io.fenceline.market.MarketOptions;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the time from a window's as-of time until a subscriber has decoded it, under an
 * open-loop feed. Afterwards it checks that no row was lost and that batch and replay give the same
 * hashes.
 */
@Command(name = "LiveBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class LiveBenchmark implements Runnable {
  private static final int JOIN_COUNT = 5;
  private static final int BURST_FACTOR = 10;
  private static final int BURST_SECONDS = 10;
  private static final int RECOVERY_SECONDS = 15;
  private static final long NORMAL_LAG = 250 * Times.MILLISECOND;

  private enum Phase {
    STEADY,
    JOIN,
    KILL,
    PAUSE,
    BURST
  }

  @Option(
      names = "--phases",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}, in order.")
  private List<Phase> phases = List.of(Phase.values());

  @Option(names = "--seconds", description = "The length of a steady phase.")
  private int steadySeconds = 120;

  @Option(names = "--warm-up", description = "Seconds before the first phase; the lookback is 41.")
  private int warmUpSeconds = 45;

  @Option(names = "--rate", description = "Trades and quotes a second.")
  private double eventRate = 150_000;

  @Option(names = "--instruments", description = "The instruments in the feed.")
  private int instrumentCount = 8_000;

  @Option(names = "--full-streams", description = "Streams over all instruments; at least 1.")
  private int fullStreamCount = 1;

  @Option(names = "--narrow-streams", description = "Further streams over random instruments.")
  private int narrowStreamCount;

  @Option(names = "--keys-per-stream", description = "The instruments of a narrow stream.")
  private int narrowKeyCount = 300;

  @Option(names = "--watchlist", description = "Run the desk's watchlist with this many bars.")
  private int watchlistBars;

  @Option(names = "--replays", description = "The replays at the end. Only the first downloads.")
  private int replayCount = 1;

  @Option(names = "--verified-streams", description = "The most streams to recompute in batch.")
  private int verifiedStreamCount = Integer.MAX_VALUE;

  @Option(names = "--workers", description = "The workers of the temporary cluster.")
  private int workerCount = 2;

  @Option(
      names = "--config",
      description = "Use this running cluster, which has no feed; KILL and PAUSE are skipped.")
  private @Nullable Path configFile;

  @Option(names = "--seed", description = "The seed of the market and of the streams' keys.")
  private long seed = 1;

  private final LatencyLog lags = new LatencyLog();
  private final LatencyLog appendLatencies = new LatencyLog();
  private final List<MeasuredStream> streams = new ArrayList<>();

  /** Printed once every window has arrived. */
  private final List<Runnable> reports = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new LiveBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public void run() {
    if (configFile != null) {
      runBenchmark(ClientConfig.read(configFile), null);
      return;
    }
    try (TestCluster cluster = TestCluster.builder().forBenchmark().workers(workerCount).start()) {
      runBenchmark(ClientConfig.read(cluster.getDirectory().getClientConfigFile()), cluster);
    }
  }

  private void runBenchmark(ClientConfig config, @Nullable TestCluster cluster) {
    var client = new FencelineClient(config);
    var market = new MarketOptions(seed, instrumentCount, eventRate, 0.5, getTime(), Times.HOUR);
    long importedRowCount = countRecordedRows(client);
    var feed =
        new MarketFeed(client, market, Set.of(MarketDataset.values()), appendLatencies::addSample);
    try (feed) {
      feed.awaitFirstRows(MarketDataset.TRADES);
      feed.awaitFirstRows(MarketDataset.QUOTES);
      streams.addAll(
          MeasuredStream.startStreams(
              config,
              market,
              lags,
              getFlow(),
              0,
              fullStreamCount + narrowStreamCount,
              index -> index < fullStreamCount ? 0 : narrowKeyCount));
      System.out.printf(
          "First window of the first stream: %.2f s%n", streams.getFirst().awaitFirstWindow());
      measurePhase("WARM-UP", () -> Futures.sleep(Duration.ofSeconds(warmUpSeconds)));
      for (Phase phase : phases) {
        if (phase == Phase.JOIN) {
          measurePhase(phase.name(), () -> joinStreams(config, market));
        } else {
          runPhase(phase, feed, cluster);
        }
      }
      long endTime = getTime();
      streams.forEach(stream -> stream.stopAfter(endTime));
    } finally {
      reports.forEach(Runnable::run);
    }
    verifyResults(client, importedRowCount + feed.getGeneratedRowCount());
  }

  private String getFlow() {
    return watchlistBars > 0
        ? MeasuredStream.formatWatchlist(watchlistBars)
        : MeasuredStream.SIGNALS_FLOW;
  }

  /** Starts narrow streams one by one. The last has an aggregate that no other stream reads. */
  private void joinStreams(ClientConfig config, MarketOptions market) {
    StringBuilder report = new StringBuilder("JOIN: seconds to the first window:");
    for (int count = 1; count <= JOIN_COUNT; count++) {
      String flow =
          count < JOIN_COUNT
              ? getFlow()
              : getFlow()
                  + "output own = ts_sum(sum(quotes.bid * %d), 30)\n".formatted(streams.size());
      streams.addAll(
          MeasuredStream.startStreams(
              config, market, new LatencyLog(), flow, streams.size(), 1, _ -> narrowKeyCount));
      report.append(" %.2f".formatted(streams.getLast().awaitFirstWindow()));
    }
    reports.add(() -> System.out.println(report));
  }

  private static long countRecordedRows(FencelineClient client) {
    List<String> names = listDatasetNames();
    return client.listDatasets().stream()
        .filter(dataset -> names.contains(dataset.name()))
        .mapToLong(dataset -> dataset.rowCount())
        .sum();
  }

  private static List<String> listDatasetNames() {
    return Stream.of(MarketDataset.values()).map(MarketDataset::getDatasetName).toList();
  }

  private void runPhase(Phase phase, MarketFeed feed, @Nullable TestCluster cluster) {
    if (phase == Phase.STEADY) {
      measurePhase(phase.name(), () -> runSteadily(cluster));
    } else if (phase == Phase.BURST) {
      measurePhase(phase.name(), () -> runBurst(feed));
    } else if (cluster != null) {
      NodeProcess owner = cluster.getNode(streams.getFirst().findOwner());
      measurePhase(
          phase.name(), () -> injectFault(phase == Phase.KILL ? owner::kill : owner::pause));
      if (phase == Phase.KILL) {
        cluster.startNode(owner);
      } else {
        owner.resume();
      }
    }
  }

  private void measurePhase(String name, Runnable phase) {
    long startTime = getTime();
    phase.run();
    long endTime = getTime();
    reports.add(() ->
        System.out.printf(
            "%s lag: %s%n%s append: %s%n",
            name,
            lags.formatSummary(startTime, endTime),
            name,
            appendLatencies.formatSummary(startTime, endTime)));
  }

  private void runSteadily(@Nullable TestCluster cluster) {
    for (int second = 0; second < steadySeconds; second += 60) {
      long startTime = getTime();
      Futures.sleep(Duration.ofSeconds(Math.min(60, steadySeconds - second)));
      System.out.printf(
          "Minute %d: lag %s; %s%n",
          second / 60 + 1,
          lags.formatSummary(startTime, getTime()),
          cluster == null ? "remote cluster" : ResourceUsage.describeCluster(cluster));
    }
  }

  private void runBurst(MarketFeed feed) {
    long startTime = getTime();
    feed.setEventRate(BURST_FACTOR * eventRate);
    Futures.sleep(Duration.ofSeconds(BURST_SECONDS));
    feed.setEventRate(eventRate);
    long burstEndTime = getTime();
    Futures.sleep(Duration.ofSeconds(RECOVERY_SECONDS));
    long endTime = getTime();
    reports.add(() -> {
      long normalTime =
          Stream.of(lags, appendLatencies)
              .flatMapToLong(log -> log.findLastSlowEnd(startTime, endTime, NORMAL_LAG).stream())
              .reduce(burstEndTime, Math::max);
      System.out.printf(
          "BURST: lags and appends stay under %d ms from %.2f s after its end (observed for %d s)%n",
          NORMAL_LAG / Times.MILLISECOND, (normalTime - burstEndTime) / 1e9, RECOVERY_SECONDS);
    });
  }

  /** Strikes just before an as-of time, so that the phase's greatest lag is the whole gap. */
  private static void injectFault(Runnable fault) {
    Futures.sleep(
        Duration.ofNanos(Math.floorMod(-20 * Times.MILLISECOND - getTime(), Times.SECOND)));
    fault.run();
    Futures.sleep(Duration.ofSeconds(8));
  }

  private void verifyResults(FencelineClient client, long sentRowCount) {
    List<String> names = listDatasetNames();
    long recordedRowCount = countRecordedRows(client);
    if (recordedRowCount != sentRowCount) {
      throw new IllegalStateException(
          "Sent %d rows, but %s hold %d".formatted(sentRowCount, names, recordedRowCount));
    }
    ContentHash snapshotId = client.sealSnapshot(names, null).snapshotId();
    MeasuredStream first = streams.getFirst();
    for (int index = 0; index < replayCount; index++) {
      double seconds = first.verifyWindows(Run.Mode.REPLAY, snapshotId);
      System.out.printf(
          "REPLAY: %d windows in %.2f s, %.0fx real time%n",
          first.getWindowCount(), seconds, first.getWindowCount() / seconds);
    }
    List<MeasuredStream> verified = streams.stream().limit(verifiedStreamCount).toList();
    verified.parallelStream().forEach(stream -> stream.verifyWindows(Run.Mode.BATCH, snapshotId));
    System.out.printf(
        "Verified %d rows, and every window of %d streams against batch%n",
        sentRowCount, verified.size());
  }

  private static long getTime() {
    return TimeSource.SYSTEM.getWallNanos();
  }
}
