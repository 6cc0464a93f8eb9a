package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.cluster.DeskCluster;
import io.fenceline.benchmarks.desk.data.DeskData;
import io.fenceline.benchmarks.desk.data.Table;
import io.fenceline.benchmarks.live.MeasuredStream;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.ResultWindow;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.Futures;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.node.launcher.NodeProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Times a stream whose lookback is ten sessions of all keys: its first window on a cold cluster,
 * that of a second such stream, and the window that is due just after its worker is killed.
 */
@Command(
    name = "SessionStreamBenchmark",
    description = "Pass --recorded-minutes for at least ten sessions.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class SessionStreamBenchmark implements Callable<Integer> {
  private static final long DELAY = Times.SECOND;

  @Mixin private DeskCluster cluster = new DeskCluster();
  @Mixin private DeskData data = new DeskData();

  @Option(names = "--session-minutes", description = "The length of a session.")
  private int sessionMinutes = 390;

  @Option(names = "--bar-seconds", description = "The length of a bar.")
  private int barSeconds = 60;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SessionStreamBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException {
    ClientConfig config = cluster.connect();
    data.importTables(config, List.of(Table.TRADES));
    var client = new FencelineClient(config);
    client.openDataset(Table.TRADES.getDatasetName());
    String flow =
        FlowGenerator.readFile("session_volume.flow")
            .replace("XNYS", LiveLoad.addCalendar(client, getTime(), sessionMinutes * Times.MINUTE))
            .replace("bar 1m", "bar %ds".formatted(barSeconds));

    String runId = startStream(client, flow, "cold");
    startStream(client, flow.replace("min_count = 3", "min_count = 2"), "shared");
    measureFailover(client, runId);
    return 0;
  }

  /** The first window is already due, so that the time includes no wait for a bar's end. */
  private String startStream(FencelineClient client, String flow, String label) {
    long startTime = getTime();
    RunRequest request =
        RunRequest.builder(flow)
            .setMode(Run.Mode.LIVE)
            .setFrom(Times.toInstant(startTime - DELAY - barSeconds * Times.SECOND))
            .build();
    String runId = client.submitRun(request).runId();
    try (Subscription subscription = client.subscribeResults(runId, null)) {
      subscription.next();
      System.out.printf("First window, %s: %.2f s%n", label, (getTime() - startTime) / 1e9);
    }
    return runId;
  }

  private void measureFailover(FencelineClient client, String runId) {
    long barDuration = barSeconds * Times.SECOND;
    // The standby has this long to catch up.
    long barEnd = Math.ceilDiv(getTime() + 30 * Times.SECOND, barDuration) * barDuration;
    String owner = MeasuredStream.findOwner(client, runId);
    NodeProcess worker =
        cluster.findLocalNodes().orElseThrow().listNodes().stream()
            .filter(node -> node.getNodeId().toString().equals(owner))
            .findFirst()
            .orElseThrow();
    try (Subscription subscription = client.subscribeResults(runId, Times.toInstant(barEnd - 1))) {
      Futures.sleep(Duration.ofNanos(barEnd + DELAY - 20 * Times.MILLISECOND - getTime()));
      worker.kill();
      ResultWindow window = subscription.next();
      System.out.printf(
          "Lag after a kill: %.2f s%n", (getTime() - Times.toNanos(window.asOf())) / 1e9);
    }
  }

  private static long getTime() {
    return TimeSource.SYSTEM.getWallNanos();
  }
}
