package io.fenceline.benchmarks.age;

import io.fenceline.benchmarks.desk.cluster.DeskCluster;
import io.fenceline.client.FencelineClient;
import io.fenceline.core.Futures;
import io.fenceline.testing.cluster.SteadyLoad;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Upgrades a cluster from the build of {@code --launcher} to that of {@code --new-launcher}, beside
 * a feed, streams and batch runs. Fails if a run or a feed batch does, or if a recomputed hash
 * differs.
 */
@Command(
    name = "RollingUpgradeBenchmark",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class RollingUpgradeBenchmark implements Callable<Integer> {
  @Mixin private DeskCluster cluster = new DeskCluster();

  @Option(names = "--new-launcher", description = "The next release's command.")
  private Path newLauncher = Path.of(System.getProperty("fenceline.root", "."), "bin", "fenceline");

  @Option(names = "--streams", description = "Streams with bars of 200 ms.")
  private int streamCount = 10;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new RollingUpgradeBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    var client = new FencelineClient(cluster.connect());
    String directory = "--dir=" + cluster.findLocalNodes().orElseThrow().getDirectory().path();
    try (var load = new SteadyLoad(client, streamCount)) {
      Futures.sleep(Duration.ofSeconds(20));
      load.takeSummary();
      Futures.sleep(Duration.ofSeconds(20));
      System.out.println("Before: " + load.takeSummary());
      for (String step : List.of("restart", "upgrade")) {
        if (runCommand(load, "cluster", step, directory) != 0) {
          return 1;
        }
      }
      Futures.sleep(Duration.ofSeconds(20));
      System.out.println("After: " + load.takeSummary());
      String config =
          "--config=" + cluster.findLocalNodes().orElseThrow().getDirectory().getClientConfigFile();
      return runCommand(load, "results", "verify", load.getFirstStreamId(), config);
    }
  }

  /** Prints each line of the command's output after the load's summary since the previous one. */
  private int runCommand(SteadyLoad load, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(newLauncher.toString());
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
      output.lines().forEach(line -> System.out.printf("    %s%n%s%n", load.takeSummary(), line));
    }
    return Futures.await(process.onExit()).exitValue();
  }
}
