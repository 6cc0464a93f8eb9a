package io.fenceline.benchmarks.age;

import io.fenceline.benchmarks.desk.DeskBenchmark;
import io.fenceline.benchmarks.desk.cluster.DeskCluster;
import io.fenceline.client.FencelineClient;
import io.fenceline.cluster.NodeContext;
import io.fenceline.node.command.OperatorContext;
import io.fenceline.node.config.ClusterDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Gives a cluster a year of segments and runs through their usual write paths, and then runs the
 * desk on it. Each segment is a blob on the stores.
 */
@Command(name = "YearBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class YearBenchmark implements Callable<Integer> {
  @Mixin private DeskCluster cluster = new DeskCluster();

  @Option(names = "--segments", description = "The segments to add.")
  private int segmentCount = 1_850_000;

  @Option(names = "--runs", description = "The ended runs to add.")
  private int runCount = 10_000_000;

  @Parameters(paramLabel = "OPTION", description = "After --, the options of DeskBenchmark.")
  private List<String> deskOptions = List.of();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new YearBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    var client = new FencelineClient(cluster.connect());
    ClusterDirectory directory = cluster.findLocalNodes().orElseThrow().getDirectory();
    try (NodeContext context = OperatorContext.open(directory)) {
      FeedAgeBenchmark.seedSegments(context, "aged", segmentCount);
      RunAgeBenchmark.seedRuns(client, context, runCount);
    }
    List<String> arguments = new ArrayList<>(deskOptions);
    arguments.add("--dir=" + directory.path());
    return new CommandLine(new DeskBenchmark())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .execute(arguments.toArray(String[]::new));
  }
}
