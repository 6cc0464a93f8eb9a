package io.fenceline.benchmarks.faults;

import io.fenceline.core.Futures;
import io.fenceline.testing.bucket.TestBucket;
import io.fenceline.testing.cluster.TestCluster;
import io.fenceline.testing.faults.check.Report;
import io.fenceline.testing.faults.inject.FaultTrial;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs fault trials on several local clusters at once, and prints their combined report. */
@Command(
    name = "FaultCampaign",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Inject faults into local clusters under load, and check the promises.")
public final class FaultCampaign implements Callable<Integer> {
  @Option(names = "--clusters", description = "Concurrent clusters; each needs about 8 cores.")
  int clusterCount = 2;

  @Option(names = "--seconds", description = "The duration of the faults.")
  int durationSeconds = 300;

  @Option(
      names = "--concurrent-faults",
      description = "How many of a cluster's 4 roles have a fault at once. Fewer allow more load.")
  int concurrentFaultCount = 4;

  @Option(
      names = "--seed",
      description =
          "The first cluster's seed. A cluster whose seed is a multiple of 3 has 5 coordinators.")
  long firstSeed = 1;

  @Option(
      names = "--object-store",
      description = "Move blobs to a local MinIO server, which has faults too.")
  boolean usesObjectStore;

  @Option(names = "--output-directory", description = "Receives each cluster's history and logs.")
  Path outputDirectory = Path.of("target", "fault-campaign");

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FaultCampaign()).execute(arguments));
  }

  @Override
  public Integer call() {
    List<Future<Report>> trials = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (int index = 0; index < clusterCount; index++) {
        long seed = firstSeed + index;
        trials.add(executor.submit(() -> runTrial(seed)));
      }
    }
    Report report = trials.stream().map(Futures::await).reduce(Report::merge).orElseThrow();
    System.out.print(report.formatText());
    return report.violations().isEmpty() ? 0 : 1;
  }

  private Report runTrial(long seed) {
    TestCluster.Builder builder =
        TestCluster.builder().coordinators(seed % 3 == 0 ? 5 : 3).stores(4).gateways(2).workers(3);
    Path directory = outputDirectory.resolve("seed-" + seed);
    try (TestBucket bucket = usesObjectStore ? TestBucket.start() : null) {
      Report report =
          FaultTrial.runTrial(
              builder,
              bucket,
              seed,
              /* evictsResults= */ true,
              concurrentFaultCount,
              Duration.ofSeconds(durationSeconds),
              directory);
      Files.writeString(directory.resolve("report.txt"), report.formatText());
      return report;
    } catch (IOException | RuntimeException e) {
      return Report.ofCounts(
          Map.of(), List.of("The trial with seed=%d failed: %s".formatted(seed, e)));
    }
  }
}
