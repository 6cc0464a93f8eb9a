package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.RunExecutor.Outcome;
import io.fenceline.benchmarks.desk.cluster.ProcessMeter;
import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.CacheApi;
import io.fenceline.client.http.Empty;
import io.fenceline.core.TimeSource;
import io.fenceline.node.launcher.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Measures what a run of each of the desk's classes costs: the CPU time of all nodes, which must be
 * on this host, from its submission until its windows are read. Runs follow one another.
 */
@Command(name = "DeskCostBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class DeskCostBenchmark implements Callable<Integer> {
  private static final Map<LoadClass, Integer> RUN_COUNTS =
      Map.of(LoadClass.INTERACTIVE, 40, LoadClass.RISK, 6, LoadClass.MINUTE, 6);

  /** What a run can share with earlier ones. */
  enum Sharing {
    /** The desk's mix, after as many runs of warm-up as are measured. */
    STEADY,
    /** Only the bars: each run scales them by its own factor, so every expression is new. */
    BARS,
    /** Nothing: the workers' caches are also dropped before each run. */
    NONE
  }

  @Mixin private DeskOptions options = new DeskOptions();

  @Option(names = "--sharing", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Sharing> sharings = List.of(Sharing.values());

  @Option(
      names = "--count-factor",
      description = "Multiplies the runs: 40 interactive, 6 risk, 6 minute, 1 large and 1 sweep.")
  private double countFactor = 1;

  private final TrialClock clock = new TrialClock(TimeSource.SYSTEM.getWallNanos());
  private final List<String> errors = new ArrayList<>();
  private long scaledRunCount;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new DeskCostBenchmark())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    options.classes.remove(LoadClass.LIVE);
    var client = new FencelineClient(options.prepareCluster());
    var executor =
        new RunExecutor(
            DeskOptions.sealTables(client, options.classes), clock, Double.POSITIVE_INFINITY);
    for (LoadClass loadClass : options.listBatchClasses()) {
      var generator =
          new FlowGenerator(
              options.data, options.seed + loadClass.name().hashCode(), options.serialNumber);
      measureRuns(client, executor, generateRuns(generator, loadClass), Sharing.STEADY);
      List<String> costs = new ArrayList<>();
      List<GeneratedRun> runs = generateRuns(generator, loadClass);
      for (Sharing sharing : sharings) {
        costs.add(measureRuns(client, executor, runs, sharing));
      }
      System.out.printf("%-12s %s%n", loadClass, String.join("; ", costs));
    }
    TrialReport.formatErrors(errors.stream()).forEach(System.out::println);
    return errors.isEmpty() ? 0 : 1;
  }

  private List<GeneratedRun> generateRuns(FlowGenerator generator, LoadClass loadClass) {
    List<GeneratedRun> runs = new ArrayList<>();
    while (runs.size() < countFactor * RUN_COUNTS.getOrDefault(loadClass, 1)) {
      runs.add(generator.generateRun(loadClass));
    }
    return runs;
  }

  private String measureRuns(
      FencelineClient client, RunExecutor executor, List<GeneratedRun> runs, Sharing sharing) {
    LocalCluster nodes =
        options
            .cluster
            .findLocalNodes()
            .orElseThrow(() -> new IllegalArgumentException("Pass --dir"));
    var meter = new ProcessMeter(nodes);
    double seconds = 0;
    int runCount = 0;
    for (GeneratedRun run : runs) {
      if (sharing == Sharing.NONE) {
        client.getConnection().call(CacheApi.DROP_CACHES, new Empty());
      }
      Outcome outcome =
          executor.executeRun(
              client, sharing == Sharing.STEADY ? run : scaleBars(run), clock.getSecond());
      seconds += outcome.seconds();
      runCount += outcome.runs().size();
      if (outcome.error() != null) {
        errors.add(run.loadClass() + ": " + outcome.error());
      }
    }
    meter.takeSample();
    String name = sharing.name().toLowerCase(Locale.ROOT);
    return Double.isInfinite(seconds)
        ? name + " failed"
        : "%s %.2f core-s, %.3f s"
            .formatted(name, meter.getNodeCpuSeconds() / runCount, seconds / runCount);
  }

  private GeneratedRun scaleBars(GeneratedRun run) {
    double factor = 1 + (options.serialNumber % 1_000_000 * 1_000 + ++scaledRunCount) * 1e-12;
    return run.editFlow(
        text -> text.replaceAll("last\\(bars\\.[^()]*\\)", "($0 * " + factor + ")"));
  }
}
