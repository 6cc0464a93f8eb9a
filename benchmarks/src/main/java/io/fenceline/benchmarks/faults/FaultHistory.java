package io.fenceline.benchmarks.faults;

import io.fenceline.client.ClientConfig;
import io.fenceline.core.Futures;
import io.fenceline.testing.faults.check.Report;
import io.fenceline.testing.faults.history.History;
import io.fenceline.testing.faults.load.LoadRecorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Records and checks a history of an existing cluster, whose faults come from elsewhere. */
@Command(
    name = "FaultHistory",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Load a cluster, record what its clients see, and check the promises.")
public final class FaultHistory implements Callable<Integer> {
  @Option(
      names = "--config",
      description = "The cluster's client.json. Without it, only check --history.")
  @Nullable Path configFile;

  @Option(names = "--seconds", description = "The duration of the load.")
  int durationSeconds = 60;

  @Option(names = "--history", description = "The history file.")
  Path historyFile = Path.of("history.jsonl");

  @Option(names = "--seed", description = "The seed of the load.")
  long seed = 1;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FaultHistory()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    if (configFile != null) {
      LoadRecorder.recordHistory(
          ClientConfig.read(configFile),
          historyFile,
          seed,
          /* evictsResults= */ true,
          // A client cannot tell a lost quorum from lost gateways, so no outage is excused.
          () -> {},
          () -> {
            System.out.println("The load is running");
            Futures.sleep(Duration.ofSeconds(durationSeconds));
          });
    }
    Report report = Report.checkHistory(History.read(historyFile));
    System.out.print(report.formatText());
    return report.violations().isEmpty() ? 0 : 1;
  }
}
