package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.RunExecutor.Outcome;
import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.benchmarks.live.LatencyLog;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Offers multiples of a cluster's capacity, open-loop, beside a feed and its streams. A closed loop
 * first measures that capacity. The runs publish only summaries, so that the cores are the limit.
 */
@Command(name = "DeskOverloadBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class DeskOverloadBenchmark implements Callable<Integer> {
  private static final int STEP_SECONDS = 15;
  private static final int WARM_UP_SECONDS = 60;
  private static final int CAPACITY_SECONDS = 25;
  private static final int LIGHT_USER_COUNT = 20;
  private static final int LIGHT_SESSION_COUNT = 252;

  @Mixin private DeskOptions options = new DeskOptions();

  @Option(
      names = "--factors",
      split = ",",
      description = "The load of each step of 15 s, as a multiple of the capacity.")
  private List<Double> factors = List.of(0.3, 0.3, 5.0, 5.0, 5.0, 5.0);

  @Option(
      names = "--capacity",
      description =
          "Runs a second that replace the measured capacity, to offer two builds one load.")
  private @Nullable Double fixedCapacity;

  @Option(names = "--recovery-steps", description = "Further steps, with only the light users.")
  private int recoveryStepCount = 22;

  @Option(names = "--kill-step", description = "The step during which a worker is down, or -1.")
  private int killStep = 3;

  @Option(names = "--streams", description = "The live streams.")
  private int streamCount = 40;

  private final Queue<Outcome> heavyOutcomes = new ConcurrentLinkedQueue<>();
  private final Queue<Outcome> lightOutcomes = new ConcurrentLinkedQueue<>();
  private int heavyRunCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new DeskOverloadBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    options.classes = Set.of(LoadClass.INTERACTIVE, LoadClass.MINUTE, LoadClass.LIVE);
    ClientConfig config = options.prepareCluster();
    var admin = new FencelineClient(config);
    ContentHash snapshotId = DeskOptions.sealTables(admin, options.listBatchClasses());
    var analysts = new Analysts(config, options.serialNumber, Analysts.ANALYST_COUNT);
    var generator = new FlowGenerator(options.data, options.seed, options.serialNumber);
    long nextSecond = TimeSource.SYSTEM.getWallNanos() / Times.SECOND + 1;
    var clock = new TrialClock((nextSecond + WARM_UP_SECONDS) * Times.SECOND);
    int stepCount = factors.size() + recoveryStepCount;
    var executor = new RunExecutor(snapshotId, clock, (stepCount + 1) * STEP_SECONDS);
    var feed = new TickFeed(admin, options.data, clock, Double.POSITIVE_INFINITY);
    var live = new LiveLoad(admin, () -> admin, generator, clock, streamCount, WARM_UP_SECONDS);

    double measuredCapacity = measureCapacity(executor, analysts, generator);
    System.out.printf("Capacity: %.1f runs/s%n", measuredCapacity);
    double capacity = fixedCapacity == null ? measuredCapacity : fixedCapacity;
    long startTermSum = readTermSum(admin);
    if (killStep >= 0) {
      var _ = clock.scheduleTask(killStep * STEP_SECONDS, () -> killWorker(clock));
    }

    var random = new SplittableRandom(options.seed);
    List<CompletableFuture<?>> runs = new ArrayList<>();
    for (int step = 0; step < stepCount; step++) {
      long heavyCount = Math.round(getFactor(step) * capacity * STEP_SECONDS);
      for (int index = 0; index < heavyCount; index++) {
        FencelineClient user =
            analysts.getAnalyst(random.nextInt(LIGHT_USER_COUNT, Analysts.ANALYST_COUNT));
        double dueSecond = (step + (double) index / heavyCount) * STEP_SECONDS;
        runs.add(
            executor
                .scheduleRun(user, generateHeavyRun(generator), dueSecond)
                .thenAccept(heavyOutcomes::add));
      }
      for (int second = step * STEP_SECONDS; second < (step + 1) * STEP_SECONDS; second++) {
        FencelineClient user = analysts.getAnalyst(second % LIGHT_USER_COUNT);
        GeneratedRun run = generator.generateSweepMember();
        runs.add(
            executor
                .scheduleRun(
                    user, run.withRange(run.firstSession(), LIGHT_SESSION_COUNT), second + 0.5)
                .thenAccept(lightOutcomes::add));
      }
      clock.waitUntil((step + 1) * STEP_SECONDS - 1);
    }
    runs.forEach(Futures::await);
    live.stopStreams(stepCount * STEP_SECONDS - 1, executor.deadlineSecond());
    System.out.println("feed: " + feed.stopFeed());

    System.out.println("Elections: " + (readTermSum(admin) - startTermSum));
    System.out.println("second factor runs/s pending |  light p50, max | lag p50, p99");
    IntStream.range(0, stepCount).forEach(step -> printStep(step, live.getStreams()));
    // The light runs are members of sweeps.
    new PathReport(admin, clock, List.copyOf(lightOutcomes))
        .formatDetails()
        .forEach(System.out::println);
    List<String> errors =
        Stream.concat(
                streamOutcomes().map(Outcome::error).filter(Objects::nonNull),
                live.getStreams().stream().flatMap(stream -> stream.findError().stream()))
            .toList();
    TrialReport.formatErrors(errors.stream()).forEach(System.out::println);
    return errors.isEmpty() ? 0 : 1;
  }

  /** Each election raises the term of one group. */
  private static long readTermSum(FencelineClient admin) {
    return admin.getClusterStatus().nodes().stream()
        .mapToLong(node -> node.metrics().getOrDefault("raft_term_sum", 0L))
        .max()
        .orElseThrow();
  }

  private double measureCapacity(RunExecutor executor, Analysts analysts, FlowGenerator generator) {
    TrialClock clock = executor.clock();
    IntStream.range(0, 2 * Runtime.getRuntime().availableProcessors())
        .mapToObj(index ->
            clock.scheduleTask(
                -WARM_UP_SECONDS,
                () -> {
                  FencelineClient user = analysts.getAnalyst(LIGHT_USER_COUNT + index);
                  while (clock.getSecond() < -1) {
                    heavyOutcomes.add(
                        executor.executeRun(user, generateHeavyRun(generator), clock.getSecond()));
                  }
                }))
        .toList()
        .forEach(Futures::await);
    return (double) countCompletions(-1 - CAPACITY_SECONDS, -1) / CAPACITY_SECONDS;
  }

  /** Of 19 runs, 1 is a risk run and 2 are minute runs, which is near the desk's ratio. */
  private synchronized GeneratedRun generateHeavyRun(FlowGenerator generator) {
    int index = heavyRunCount++ % 19;
    if (index % 6 != 5) {
      return generator.generateSweepMember();
    }
    return generator
        .generateRun(index == 5 ? LoadClass.RISK : LoadClass.MINUTE)
        .editFlow(text ->
            text.replaceAll("(?m)^output (\\w+) *= (.*)$", "output $1 = cs_mean($2)")
                .replaceAll("(?m)^filter .*$", ""));
  }

  private void killWorker(TrialClock clock) {
    LocalCluster nodes = options.cluster.findLocalNodes().orElseThrow();
    NodeProcess worker = nodes.listNodes(NodeRole.WORKER).getFirst();
    worker.kill();
    clock.waitUntil(clock.getSecond() + STEP_SECONDS);
    nodes.startNodes(List.of(worker));
  }

  /** A latency counts in the step in which its run was due, and a completion where it ended. */
  private void printStep(int step, List<DeskStream> streams) {
    int start = step * STEP_SECONDS;
    int end = start + STEP_SECONDS;
    double[] lightSeconds =
        lightOutcomes.stream()
            .filter(outcome -> outcome.dueSecond() >= start && outcome.dueSecond() < end)
            .mapToDouble(Outcome::seconds)
            .sorted()
            .toArray();
    double[] lags =
        streams.stream()
            .flatMapToDouble(
                stream -> IntStream.range(start, end).mapToDouble(stream::getLagSeconds))
            .sorted()
            .toArray();
    System.out.printf(
        "%6d %6.1f %6.1f %7d | %6.2f %6.2f | %5.2f %5.2f%n",
        start,
        getFactor(step),
        (double) countCompletions(start, end) / STEP_SECONDS,
        streamOutcomes()
            .filter(outcome -> outcome.dueSecond() < end && outcome.getEndSecond() >= end)
            .count(),
        LatencyLog.getPercentile(lightSeconds, 50),
        LatencyLog.getPercentile(lightSeconds, 100),
        LatencyLog.getPercentile(lags, 50),
        LatencyLog.getPercentile(lags, 99));
  }

  private long countCompletions(double startSecond, double endSecond) {
    return streamOutcomes()
        .filter(
            outcome -> outcome.getEndSecond() >= startSecond && outcome.getEndSecond() < endSecond)
        .count();
  }

  private Stream<Outcome> streamOutcomes() {
    return Stream.concat(heavyOutcomes.stream(), lightOutcomes.stream());
  }

  private double getFactor(int step) {
    return step < factors.size() ? factors.get(step) : 0;
  }
}
