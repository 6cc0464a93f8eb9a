package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.DeskRun.Kind;
import io.fenceline.benchmarks.live.LatencyLog;
import io.fenceline.benchmarks.live.MeasuredStream;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.ingest.market.MarketDataset;
import io.fenceline.ingest.market.MarketFeed;
import io.fenceline.ingest.market.MarketOptions;
import io.fenceline.testing.cluster.TestCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ObjDoubleConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A research desk at its peak: open-loop runs and sweeps beside a live feed and its streams, while
 * nodes fail. A run is timed from when it was due until all its windows are read. Afterwards
 * sampled windows are compared with the reference evaluator, and sampled streams with batch runs.
 */
@Command(name = "DeskBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class DeskBenchmark implements Callable<Integer> {
  private static final int REPORT_INTERVAL_SECONDS = 15;
  private static final int NARROW_STREAM_KEY_COUNT = 300;
  private static final int STREAMS_PER_FULL_STREAM = 25;

  @Option(names = "--seconds", description = "The length of the measurement.")
  private int durationSeconds = 600;

  @Option(
      names = "--warm-up",
      description = "Seconds of unmeasured load, without sweeps or faults.")
  private int warmUpSeconds = 60;

  @Option(names = "--rate", description = "Runs a second: 85%% interactive, 14%% month, 1%% year.")
  private double runRate = 5;

  @Option(
      names = "--sweep-interval",
      description = "Seconds between sweeps of 200 runs; 0 for none.")
  private double sweepIntervalSeconds = 120;

  @Option(
      names = "--per-key-fraction",
      description =
          "The runs that publish a value per instrument, about 130 MB on disk each. The others publish a backtest's summary.")
  private double perKeyFraction = 0.1;

  @Mixin private HistoryOptions historyOptions = new HistoryOptions();

  @Option(names = "--feed-rate", description = "Live trades and quotes a second.")
  private double eventRate = 150_000;

  @Option(
      names = "--streams",
      description = "Live streams: 1 in 25 over all instruments, the others over 300.")
  private int streamCount = 50;

  @Option(names = "--workers", description = "The workers of the temporary cluster.")
  private int workerCount = 8;

  @Option(names = "--slots", description = "The task slots of each of those workers.")
  private int slotCount = 4;

  @Option(names = "--worker-heap", description = "The heap of each of those workers, in MB.")
  private int workerHeapMegabytes = 4_096;

  @Option(names = "--no-faults", description = "Leave the temporary cluster's nodes running.")
  private boolean hasNoFaults;

  @Option(names = "--config", description = "Use this running cluster, and inject no faults.")
  private @Nullable Path configFile;

  @Option(names = "--cores", description = "The cluster's cores, for runs per core-hour.")
  private int coreCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--seed", description = "The seed of the arrivals, the flows and the feed.")
  private long seed = 1;

  private final LatencyLog lags = new LatencyLog();
  private final Map<Double, String> faultsBySecond = new ConcurrentSkipListMap<>();
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();

  /** Differs between benchmark runs, so that they can share a cluster but no published window. */
  private long serialNumber = TimeSource.SYSTEM.getWallNanos() / 1_000;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DeskBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (configFile != null) {
      return runBenchmark(configFile, null);
    }
    try (TestCluster cluster =
        TestCluster.builder()
            .forBenchmark()
            .gateShards(8)
            .stores(4)
            .gateways(2)
            .workers(workerCount)
            .slots(slotCount)
            .workerHeapMegabytes(workerHeapMegabytes)
            .start()) {
      return runBenchmark(
          cluster.getDirectory().getClientConfigFile(), hasNoFaults ? null : cluster);
    }
  }

  private int runBenchmark(Path clientConfigFile, @Nullable TestCluster faultTarget) {
    System.out.println("Importing the history into " + clientConfigFile);
    ClientConfig config = ClientConfig.read(clientConfigFile);
    var client = new FencelineClient(config);
    DeskHistory history = historyOptions.createHistory();
    var analysts = new Analysts(config, history.importDatasets(client), serialNumber);
    var market =
        new MarketOptions(
            seed,
            history.instrumentCount(),
            eventRate,
            0.5,
            TimeSource.SYSTEM.getWallNanos(),
            Times.HOUR);
    List<MeasuredStream> streams;
    DeskReport report;
    long originTime;
    try (var feed =
        new MarketFeed(
            client, market, Set.of(MarketDataset.TRADES, MarketDataset.QUOTES), (_, _) -> {})) {
      feed.awaitFirstRows(MarketDataset.TRADES);
      feed.awaitFirstRows(MarketDataset.QUOTES);
      streams =
          MeasuredStream.startStreams(
              config,
              market,
              lags,
              streamCount,
              index -> index % STREAMS_PER_FULL_STREAM == 0 ? 0 : NARROW_STREAM_KEY_COUNT);
      originTime = TimeSource.SYSTEM.getWallNanos() + warmUpSeconds * Times.SECOND;
      System.out.println("The measurement starts at " + Times.format(originTime));
      applyLoad(analysts, history, faultTarget);
      report = new DeskReport(analysts.listMeasuredOutcomes());
      try {
        streams.forEach(stream -> stream.stopAfter(originTime + durationSeconds * Times.SECOND));
      } finally {
        printReport(report, originTime);
        DeskReport.printRow(
            "results read, with the warm-up",
            "%.1f GB".formatted(analysts.getReadByteCount() / 1e9));
      }
    }
    verifyResults(client, history, report, streams);
    return report.countFailures() == 0 ? 0 : 1;
  }

  private void applyLoad(
      Analysts analysts, DeskHistory history, @Nullable TestCluster faultTarget) {
    var clock = new LoadClock(System.nanoTime() + warmUpSeconds * Times.SECOND);
    var random = new SplittableRandom(seed);
    ObjDoubleConsumer<Runnable> scheduler =
        (task, second) ->
            tasks.add(
                CompletableFuture.runAsync(
                    () -> {
                      clock.waitUntil(second);
                      task.run();
                    },
                    Thread::startVirtualThread));
    int index = 0;
    for (double second = -warmUpSeconds;
        second < durationSeconds;
        second += random.nextExponential() / getRunRate(second)) {
      DeskRun run =
          DeskRun.generate(
              Kind.selectKind(index++),
              random.nextDouble() < perKeyFraction,
              ++serialNumber,
              history,
              random);
      FencelineClient analyst = analysts.drawAnalyst(random);
      double dueSecond = second;
      scheduler.accept(() -> analysts.executeRun(analyst, run, dueSecond, clock), second);
    }
    for (double second = 10;
        sweepIntervalSeconds > 0 && second < durationSeconds;
        second += sweepIntervalSeconds) {
      DeskRun sweep = DeskRun.generate(Kind.SWEEP, false, ++serialNumber, history, random);
      FencelineClient analyst = analysts.drawAnalyst(random);
      double dueSecond = second;
      scheduler.accept(() -> analysts.executeSweep(analyst, sweep, dueSecond, clock), second);
    }
    if (faultTarget != null) {
      new DeskFaults(faultTarget, clock, faultsBySecond).scheduleFaults(durationSeconds, scheduler);
    }
    tasks.forEach(Futures::await);
  }

  /**
   * The rate rises through the first half of the warm-up, while caches and JIT compilers are cold.
   */
  private double getRunRate(double second) {
    return second >= 0 ? runRate : runRate * Math.clamp(2 + 2 * second / warmUpSeconds, 0.2, 1);
  }

  private void printReport(DeskReport report, long originTime) {
    for (int second = 0; second < durationSeconds; second += REPORT_INTERVAL_SECONDS) {
      System.out.printf(
          "From %d s: %s%n",
          second, formatInterval(report, originTime, second, second + REPORT_INTERVAL_SECONDS));
    }
    faultsBySecond.forEach((second, fault) ->
        System.out.printf(
            "At %.1f s, %s: %s%n",
            second, fault, formatInterval(report, originTime, second - 1, second + 2)));
    report.printSlowestRuns(Kind.INTERACTIVE, 15);
    report.printSlowestRuns(Kind.MONTH, 3);
    report.printTable();
    DeskReport.printRow(
        "live lag", lags.formatSummary(originTime, originTime + durationSeconds * Times.SECOND));
    long finishedCount =
        report.outcomes().stream()
            .filter(outcome -> outcome.dueSecond() + outcome.seconds() <= durationSeconds)
            .count();
    DeskReport.printRow(
        "runs per core-hour",
        "%.0f on %d cores"
            .formatted(finishedCount * 3600.0 / durationSeconds / coreCount, coreCount));
  }

  private String formatInterval(
      DeskReport report, long originTime, double fromSecond, double toSecond) {
    return "interactive %s; lag %s"
        .formatted(
            report.formatLatencies(
                Kind.INTERACTIVE,
                outcome -> outcome.dueSecond() >= fromSecond && outcome.dueSecond() < toSecond),
            lags.formatSummary(
                originTime + (long) (fromSecond * Times.SECOND),
                originTime + (long) (toSecond * Times.SECOND)));
  }

  private static void verifyResults(
      FencelineClient client,
      DeskHistory history,
      DeskReport report,
      List<MeasuredStream> streams) {
    int sampleCount = report.verifySamples(client, history);
    ContentHash snapshotId = client.sealSnapshot(List.of("trades", "quotes"), null).snapshotId();
    List<MeasuredStream> sampledStreams = streams.stream().limit(3).toList();
    sampledStreams.forEach(stream -> stream.verifyWindows(Run.Mode.BATCH, snapshotId));
    System.out.printf(
        "Verified the last window of %d runs against the reference evaluator, and %d streams against batch%n",
        sampleCount, sampledStreams.size());
  }
}
