package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.RunExecutor.Outcome;
import io.fenceline.benchmarks.desk.cluster.DeskHost;
import io.fenceline.benchmarks.desk.cluster.DiskTimeline;
import io.fenceline.benchmarks.desk.cluster.EventTimeline;
import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.benchmarks.desk.cluster.TrialSchedule;
import io.fenceline.benchmarks.desk.data.Table;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * A research desk at its peak: open-loop runs and sweeps beside a feed and its streams, while nodes
 * fail. docs/performance.md describes the load.
 */
@Command(name = "DeskBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class DeskBenchmark implements Callable<Integer> {
  private static final int FIRST_SWEEP_SECOND = 15;

  /** The burst and the 30 s after it lie between the storage faults and the second sweep. */
  private static final double BURST_POSITION = 0.55;

  @Mixin private DeskOptions options = new DeskOptions();
  @Mixin private TrialSchedule schedule = new TrialSchedule();

  @Option(names = "--rate-factor", description = "Multiplies the rate of every batch class.")
  private double rateFactor = 1;

  @Option(names = "--streams", description = "The live streams, of which one in 50 is wide.")
  private int streamCount = 500;

  @Option(
      names = "--whole-history",
      description = "Add one large run over all minute bars, at the start of the measurement.")
  private boolean hasWholeHistoryRun;

  @Option(names = "--staging", description = "Measure orphaned staging, which takes 30 s more.")
  private boolean measuresStaging;

  @Option(names = "--disk-timeline", description = "Print this host's disk load for every 2 s.")
  private boolean printsDiskTimeline;

  @Option(names = "--no-burst", description = "Keep the feed's rate constant.")
  private boolean hasNoBurst;

  @Option(names = "--drain", description = "Seconds after the end at which unfinished work fails.")
  private int drainSeconds = 120;

  @Option(names = "--no-check", description = "Compare no results.")
  private boolean skipsChecks;

  @Option(names = "--events", description = "Print the local nodes' logs by the trial's clock.")
  private boolean printsEvents;

  @Option(names = "--import-only", description = "Exit once the cluster has the data.")
  private boolean isImportOnly;

  @Option(names = "--cores", description = "The cluster's cores, for runs per core-hour.")
  private int coreCount = Runtime.getRuntime().availableProcessors();

  private final List<String> errors = new ArrayList<>();
  private final List<String> summary = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new DeskBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    ClientConfig config = options.prepareCluster();
    return isImportOnly || runTrial(config) ? 0 : 1;
  }

  /** Returns whether every run, stream and check succeeded. */
  private boolean runTrial(ClientConfig config) {
    var admin = new FencelineClient(config);
    List<LoadClass> batchClasses = new ArrayList<>(options.listBatchClasses());
    if (hasWholeHistoryRun) {
      batchClasses.add(LoadClass.LARGE);
    }
    ContentHash snapshotId = DeskOptions.sealTables(admin, batchClasses);
    var analysts = new Analysts(config, options.serialNumber, Analysts.ANALYST_COUNT);
    var generator = new FlowGenerator(options.data, options.seed, options.serialNumber);
    var random = new SplittableRandom(~options.seed);
    int duration = schedule.getDurationSeconds();
    boolean isLive = options.classes.contains(LoadClass.LIVE);
    double burstSecond =
        isLive && !hasNoBurst ? Math.floor(BURST_POSITION * duration) : Double.POSITIVE_INFINITY;

    TrialClock clock = schedule.startClock();
    var executor = new RunExecutor(snapshotId, clock, duration + drainSeconds);
    List<CompletableFuture<Outcome>> runs = scheduleRuns(executor, analysts, generator, random);
    Optional<CompletableFuture<Outcome>> wholeHistoryRun =
        hasWholeHistoryRun
            ? Optional.of(
                executor.scheduleRun(
                    analysts.drawAnalyst(random), generator.generateWholeHistoryRun(), 0))
            : Optional.empty();
    TickFeed feed = isLive ? new TickFeed(admin, options.data, clock, burstSecond) : null;
    var live =
        new LiveLoad(
            admin,
            () -> analysts.drawAnalyst(random),
            generator,
            clock,
            isLive ? streamCount : 0,
            schedule.getWarmUpSeconds());
    CompletableFuture<String> usage =
        CompletableFuture.supplyAsync(
            () ->
                options
                    .cluster
                    .findLocalNodes()
                    .map(nodes -> DeskHost.runTrial(nodes, admin, schedule, clock))
                    .orElse("no local nodes, so no faults were injected from here"),
            Thread.ofPlatform().daemon()::start);
    Optional<CompletableFuture<String>> staging =
        measuresStaging
            ? Optional.of(
                CompletableFuture.supplyAsync(
                    () -> new StagingMeter(admin, clock).measureStaging(duration),
                    Thread::startVirtualThread))
            : Optional.empty();
    CompletableFuture<WaitReport> waits =
        CompletableFuture.supplyAsync(
            () -> WaitReport.observeTrial(admin, clock, duration), Thread::startVirtualThread);

    CompletableFuture<List<String>> diskLines =
        CompletableFuture.supplyAsync(
            () ->
                printsDiskTimeline ? DiskTimeline.observeTrial(admin, clock, duration) : List.of(),
            Thread.ofPlatform().daemon()::start);
    clock.waitUntil(-1);
    long startByteCount = readStoredBytes(admin);
    live.stopStreams(duration - 1, executor.deadlineSecond());
    if (feed != null) {
      addResult("feed", feed::stopFeed);
    }
    List<Outcome> outcomes = runs.stream().map(Futures::await).toList();
    List<Outcome> measured = outcomes.stream().filter(outcome -> outcome.dueSecond() >= 0).toList();
    addResult("resources", () -> Futures.await(usage));
    addResult(
        "published",
        () ->
            "%.1f GB as Arrow; the stores grew by %.1f GB"
                .formatted(
                    measured.stream().mapToLong(Outcome::byteCount).sum() / 1e9,
                    (readStoredBytes(admin) - startByteCount) / 1e9));

    var report = new TrialReport(measured, live.getStreams(), duration, burstSecond);
    addResult(
        "runs a core-hour",
        () ->
            "%.0f on %d cores"
                .formatted(report.countFinishedRuns() * 3600.0 / duration / coreCount, coreCount));
    staging.ifPresent(result -> addResult("staging", () -> Futures.await(result)));
    Optional<Outcome> wholeHistory = wholeHistoryRun.map(Futures::await);
    wholeHistory.ifPresent(
        outcome -> addResult("whole history", () -> report.describeInterference(outcome)));
    addFailures(
        Stream.concat(outcomes.stream(), wholeHistory.stream()).toList(), live.getStreams());
    if (printsEvents) {
      options.cluster.findLocalNodes().stream()
          .flatMap(nodes ->
              new EventTimeline(nodes, clock).formatEvents(-schedule.getWarmUpSeconds()).stream())
          .forEach(System.out::println);
    }
    report.formatDetails().forEach(System.out::println);
    var paths = new PathReport(admin, clock, measured);
    paths.formatDetails().forEach(System.out::println);
    TaskTailReport.formatTails(admin, measured).forEach(System.out::println);
    Futures.await(waits).formatDetails().forEach(System.out::println);
    Futures.await(diskLines).forEach(System.out::println);
    TrialReport.formatErrors(errors.stream()).forEach(System.out::println);
    report.formatRuns().forEach(System.out::println);
    if (!live.getStreams().isEmpty()) {
      report.formatStreams().forEach(System.out::println);
    }
    List<String> breakdowns = new ArrayList<>(paths.formatSummary());
    breakdowns.addAll(Futures.await(waits).formatSummary());
    // The checks take minutes, and can be interrupted.
    printSummary(breakdowns, report);
    if (!skipsChecks) {
      try (var checks = new TrialChecks(admin, options.data, random)) {
        checks.checkRuns(
            outcomes, generator, new RunExecutor(snapshotId, clock, Double.POSITIVE_INFINITY));
        if (isLive) {
          checks.checkStreams(live.getStreams());
        }
        boolean hasPassed = checks.awaitChecks(result -> addResult("checks", () -> result));
        printSummary(breakdowns, report);
        return hasPassed && errors.isEmpty();
      }
    }
    return errors.isEmpty();
  }

  /** It has under 1,900 characters with the default options. The targets come last. */
  private void printSummary(List<String> breakdowns, TrialReport report) {
    System.out.printf("Summary of seed %d, with %d errors%n", options.seed, errors.size());
    Stream.of(breakdowns, report.formatTargets(), summary)
        .flatMap(List::stream)
        .forEach(System.out::println);
  }

  private List<CompletableFuture<Outcome>> scheduleRuns(
      RunExecutor executor, Analysts analysts, FlowGenerator generator, SplittableRandom random) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (LoadClass loadClass : options.listBatchClasses()) {
      double[] dueSeconds = drawDueSeconds(loadClass, random).sorted().toArray();
      for (int index = 0; index < dueSeconds.length; index++) {
        GeneratedRun generated = generator.generateRun(loadClass);
        // ResultCheck needs a large run that starts with the data.
        GeneratedRun run =
            loadClass == LoadClass.LARGE && index == 0
                ? generated.withRange(
                    options.data.getFirstSession(Table.MINUTE_BARS), generated.sessionCount())
                : generated;
        FencelineClient analyst = analysts.drawAnalyst(random);
        outcomes.add(executor.scheduleRun(analyst, run, dueSeconds[index]));
      }
    }
    return outcomes;
  }

  /** Runs arrive as a Poisson process whose count is fixed at its mean. Sweeps are periodic. */
  private DoubleStream drawDueSeconds(LoadClass loadClass, SplittableRandom random) {
    double rate = loadClass.rate * rateFactor;
    int duration = schedule.getDurationSeconds();
    int warmUp = schedule.getWarmUpSeconds();
    return loadClass == LoadClass.SWEEP
        ? DoubleStream.iterate(
            Math.min(FIRST_SWEEP_SECOND, duration / 2.0),
            second -> second < duration,
            second -> second + 1 / rate)
        : DoubleStream.concat(
            random.doubles(Math.round(rate * warmUp)).map(fraction -> (fraction - 1) * warmUp),
            random.doubles(Math.max(1, Math.round(rate * duration)), 0, duration));
  }

  private void addFailures(List<Outcome> outcomes, List<DeskStream> streams) {
    List<String> runErrors =
        outcomes.stream()
            .filter(outcome -> outcome.error() != null)
            .map(outcome -> outcome.submission().loadClass() + ": " + outcome.error())
            .toList();
    List<String> streamErrors =
        streams.stream().flatMap(stream -> stream.findError().stream()).toList();
    errors.addAll(runErrors);
    errors.addAll(streamErrors);
    addResult(
        "failed",
        () ->
            "%d of %d submissions with the warm-up, %d of %d streams"
                .formatted(runErrors.size(), outcomes.size(), streamErrors.size(), streams.size()));
  }

  /** A failure here must not cost the rest of the report. */
  private void addResult(String name, Supplier<String> result) {
    try {
      summary.add(name + ": " + result.get());
    } catch (RuntimeException e) {
      errors.add(name + ": " + e);
    }
  }

  private static long readStoredBytes(FencelineClient client) {
    return client.getClusterStatus().nodes().stream()
        .mapToLong(node -> node.metrics().getOrDefault("stored_bytes", 0L))
        .sum();
  }
}
