package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.RunExecutor.Outcome;
import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.benchmarks.desk.cluster.TrialSchedule;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Saturates a cluster with the desk's daily runs, closed-loop. Where one client's link is too slow,
 * run it on several hosts with different seeds and one {@code --start-time}, and add the rates.
 */
@Command(
    name = "DeskThroughputBenchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class DeskThroughputBenchmark implements Callable<Integer> {
  @Mixin private DeskOptions options = new DeskOptions();
  @Mixin private TrialSchedule schedule = new TrialSchedule();

  @Option(names = "--concurrency", description = "The users, each with one run in progress.")
  private int concurrency = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--summaries",
      description =
          "Submit single runs of the sweeps' flows, which publish only summaries, in place of interactive runs.")
  private boolean usesSummaries;

  private final Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new DeskThroughputBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    options.classes = Set.of(LoadClass.INTERACTIVE);
    ClientConfig config = options.prepareCluster();
    var analysts = new Analysts(config, options.serialNumber, concurrency);
    ContentHash snapshotId = DeskOptions.sealTables(new FencelineClient(config), options.classes);
    var generator = new FlowGenerator(options.data, options.seed, options.serialNumber);
    int duration = schedule.getDurationSeconds();
    TrialClock clock = schedule.startClock();
    var executor = new RunExecutor(snapshotId, clock, duration + 60);
    IntStream.range(0, concurrency)
        .mapToObj(index ->
            clock.scheduleTask(
                -schedule.getWarmUpSeconds(),
                () -> {
                  while (clock.getSecond() < duration) {
                    outcomes.add(
                        executor.executeRun(
                            analysts.getAnalyst(index), generateRun(generator), clock.getSecond()));
                  }
                }))
        .toList()
        .forEach(Futures::await);

    List<Outcome> measured =
        outcomes.stream()
            .filter(outcome -> outcome.getEndSecond() >= 0 && outcome.getEndSecond() < duration)
            .toList();
    List<String> errors = outcomes.stream().map(Outcome::error).filter(Objects::nonNull).toList();
    TrialReport.formatErrors(errors.stream()).forEach(System.out::println);
    System.out.printf(
        "%.2f runs/s, %.1f MB/s of results, mean %.2f s a run, %d failed%n",
        (double) measured.size() / duration,
        measured.stream().mapToLong(Outcome::byteCount).sum() / 1e6 / duration,
        measured.stream().mapToDouble(Outcome::seconds).average().orElse(Double.NaN),
        errors.size());
    return errors.isEmpty() ? 0 : 1;
  }

  private synchronized GeneratedRun generateRun(FlowGenerator generator) {
    return usesSummaries
        ? generator.generateSweepMember()
        : generator.generateRun(LoadClass.INTERACTIVE);
  }
}
