package io.fenceline.benchmarks.desk.cluster;

import io.fenceline.client.FencelineClient;
import io.fenceline.core.Futures;
import io.fenceline.node.launcher.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** One host's part in a trial: the faults of its nodes, and the measurement of their resources. */
@Command(
    name = "DeskHost",
    description = "Run this on each other host, with the --start-time of DeskBenchmark.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class DeskHost implements Callable<Integer> {
  @Mixin private DeskCluster cluster = new DeskCluster();
  @Mixin private TrialSchedule schedule = new TrialSchedule();

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new DeskHost())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    LocalCluster nodes =
        cluster.findLocalNodes().orElseThrow(() -> new IllegalArgumentException("Pass --dir"));
    var client = new FencelineClient(cluster.connect());
    System.out.println(runTrial(nodes, client, schedule, schedule.startClock()));
    return 0;
  }

  /** Returns the resources used during the measurement, once every node runs again. */
  public static String runTrial(
      LocalCluster nodes, FencelineClient client, TrialSchedule schedule, TrialClock clock) {
    List<CompletableFuture<Void>> faults =
        new ArrayList<>(new FaultInjector(nodes, client, schedule, clock).scheduleFaults());
    faults.addAll(new HostFaultInjector(nodes, client, schedule, clock).scheduleFaults());
    clock.waitUntil(0);
    var meter = new ProcessMeter(nodes);
    for (int second = 1; second <= schedule.getDurationSeconds(); second++) {
      clock.waitUntil(second);
      meter.takeSample();
    }
    Futures.await(CompletableFuture.allOf(faults.toArray(CompletableFuture[]::new)));
    return meter.formatUsage(schedule.getDurationSeconds())
        + "; "
        + meter.formatHostUsage(schedule.getDurationSeconds());
  }
}
