package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.DeskRun.Kind;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.Times;
import java.nio.file.Path;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Saturates a cluster with the desk's mix of batch runs, and counts those that finish. The loop is
 * closed, because under an open-loop overload short runs overtake long ones and change the mix.
 */
@Command(
    name = "DeskThroughputBenchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class DeskThroughputBenchmark implements Callable<Integer> {
  private static final int INTERVAL_COUNT = 3;

  @Option(names = "--config", required = true, description = "The cluster's client.json.")
  private Path configFile;

  @Option(names = "--concurrency", description = "The runs in progress at one time.")
  private int concurrency = 32;

  @Option(names = "--warm-up", description = "Seconds of unmeasured load.")
  private int warmUpSeconds = 60;

  @Option(names = "--seconds", description = "The length of each of the three intervals.")
  private int intervalSeconds = 20;

  @Option(
      names = "--per-key-fraction",
      description = "The runs that publish a value per instrument.")
  private double perKeyFraction = 0.02;

  @Mixin private HistoryOptions historyOptions = new HistoryOptions();

  /** Differs between benchmark runs, so that they can share a cluster but no published window. */
  private final long firstSerialNumber = new SplittableRandom().nextLong(1L << 52);

  private final AtomicInteger runCount = new AtomicInteger();

  public static void main(String[] arguments) {
    System.setProperty("http.maxConnections", "1000");
    System.exit(new CommandLine(new DeskThroughputBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() {
    ClientConfig config = ClientConfig.read(configFile);
    var client = new FencelineClient(config);
    DeskHistory history = historyOptions.createHistory();
    var analysts = new Analysts(config, history.importDatasets(client), firstSerialNumber);
    System.out.println("The load starts at " + Instant.now());
    var clock = new LoadClock(System.nanoTime() + warmUpSeconds * Times.SECOND);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < concurrency; index++) {
        // The load rises through the first half of the warm-up.
        double startSecond = warmUpSeconds * (0.5 * index / concurrency - 1);
        executor.execute(() -> executeRuns(analysts, history, clock, startSecond));
      }
    }
    var report = new DeskReport(analysts.listOutcomes());
    printRates(report);
    report.verifySamples(client, history);
    System.out.printf(
        "%d of %d runs failed; the sampled windows equal the reference evaluator's%n",
        report.countFailures(), report.outcomes().size());
    return report.countFailures() == 0 ? 0 : 1;
  }

  private void executeRuns(
      Analysts analysts, DeskHistory history, LoadClock clock, double startSecond) {
    clock.waitUntil(startSecond);
    while (clock.getSecond() < INTERVAL_COUNT * intervalSeconds) {
      int index = runCount.getAndIncrement();
      var random = new SplittableRandom(index);
      DeskRun run =
          DeskRun.generate(
              Kind.selectKind(index),
              random.nextDouble() < perKeyFraction,
              firstSerialNumber + index,
              history,
              random);
      analysts.executeRun(analysts.drawAnalyst(random), run, clock.getSecond(), clock);
    }
  }

  private void printRates(DeskReport report) {
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      int intervalIndex = index;
      Predicate<RunOutcome> endsInInterval =
          outcome ->
              Math.floor((outcome.dueSecond() + outcome.seconds()) / intervalSeconds)
                  == intervalIndex;
      System.out.printf(
          "%.1f runs/s; interactive %s%n",
          (double) report.outcomes().stream().filter(endsInInterval).count() / intervalSeconds,
          report.formatLatencies(Kind.INTERACTIVE, endsInInterval));
    }
  }
}
