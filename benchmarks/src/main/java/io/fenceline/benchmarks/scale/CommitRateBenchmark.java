package io.fenceline.benchmarks.scale;

import io.fenceline.benchmarks.live.LatencyLog;
import io.fenceline.benchmarks.support.ReferenceCheck;
import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.results.Subscription;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.flow.plan.Plan;
import io.fenceline.reference.TestCatalog;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Submits small runs through HTTP, open-loop. Each is scheduled, computed, staged with 3 copies and
 * committed on its own. A failed run counts as infinitely slow.
 */
@Command(name = "CommitRateBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class CommitRateBenchmark implements Callable<Integer> {
  private static final TradeHistory HISTORY = new TradeHistory(100, 100_000);
  private static final int MAX_OPEN_REQUEST_COUNT = 1_500;
  private static final int CHECKED_RUN_COUNT = 100;

  private record Outcome(String flowText, String runId, long latencyNanos) {}

  @Option(names = "--config", required = true, description = "The cluster's client.json.")
  private Path configFile;

  @Option(names = "--phases", split = ",", description = "RUNS_PER_SECOND=SECONDS, in order.")
  private List<String> phases = List.of("100=30", "500=60", "1000=900", "3000=60");

  @Option(names = "--flows", description = "The flows in use at one time.")
  private int flowCount = 1_000;

  @Option(names = "--report-seconds", description = "The interval of the timeline.")
  private int reportSeconds = 60;

  private final LatencyLog latencies = new LatencyLog();
  private final Queue<Outcome> outcomes = new ConcurrentLinkedQueue<>();
  private final Map<ErrorCode, Long> failureCounts = new ConcurrentHashMap<>();
  private final LongAdder recentRunCount = new LongAdder();

  /** A request that waits here is still timed from its scheduled start. */
  private final Semaphore connections = new Semaphore(MAX_OPEN_REQUEST_COUNT, true);

  public static void main(String[] arguments) {
    System.setProperty("http.maxConnections", Integer.toString(MAX_OPEN_REQUEST_COUNT));
    System.exit(new CommandLine(new CommitRateBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() {
    ClientConfig config = ClientConfig.read(configFile);
    // Each client starts on a random gateway.
    List<FencelineClient> clients =
        Stream.generate(() -> new FencelineClient(config))
            .limit(8L * config.gateways().size())
            .toList();
    FencelineClient client = clients.getFirst();
    HISTORY.importDays(client, SmallRunSource.DATASET, 0, 1);
    var source =
        new SmallRunSource(
            client.sealSnapshot(List.of(SmallRunSource.DATASET), null).snapshotId(), flowCount);
    try (var _ =
        PeriodicTask.start("timeline", Duration.ofSeconds(reportSeconds), this::printRate)) {
      for (String phase : phases) {
        String[] fields = phase.split("=", 2);
        runPhase(clients, source, Integer.parseInt(fields[0]), Integer.parseInt(fields[1]));
      }
    }
    verifySamples(client);
    return failureCounts.isEmpty() ? 0 : 1;
  }

  private void runPhase(
      List<FencelineClient> clients, SmallRunSource source, int rate, int seconds) {
    CommitCounters start = CommitCounters.read(clients.getFirst());
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < rate * seconds; index++) {
        long dueNanos = startNanos + index * Times.SECOND / rate;
        while (System.nanoTime() - dueNanos < 0) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        FencelineClient client = clients.get(index % clients.size());
        RunRequest request = source.drawRequest();
        executor.execute(() -> executeRun(client, request, dueNanos));
      }
    }
    System.out.printf(
        "%d runs/s for %d s: %s%n  run latency %s; failures so far: %s%n",
        rate,
        seconds,
        CommitCounters.read(clients.getFirst()).describeSince(start),
        latencies.formatSummary(startNanos, System.nanoTime()),
        failureCounts);
  }

  private void executeRun(FencelineClient client, RunRequest request, long dueNanos) {
    connections.acquireUninterruptibly();
    try {
      Run run = client.runFlow(request);
      if (run.computedWindowCount() != SmallRunSource.WINDOWS_PER_RUN) {
        throw new FencelineException(
            ErrorCode.INVALID_STATE, "Unexpected computedWindowCount in " + run);
      }
      long latencyNanos = System.nanoTime() - dueNanos;
      latencies.addSample(dueNanos, latencyNanos);
      outcomes.add(new Outcome(request.flow().text(), run.runId(), latencyNanos));
      recentRunCount.increment();
    } catch (FencelineException e) {
      latencies.addSample(dueNanos, Long.MAX_VALUE);
      if (failureCounts.merge(e.getErrorCode(), 1L, Long::sum) == 1) {
        System.out.println("First " + e.getErrorCode() + ": " + e.getMessage());
      }
    } finally {
      connections.release();
    }
  }

  private void printRate() {
    System.out.printf(
        "%s %d runs/s%n", Instant.now(), recentRunCount.sumThenReset() / reportSeconds);
  }

  /** Checks the slowest runs, which faults have interrupted, and as many random ones. */
  private void verifySamples(FencelineClient client) {
    List<Outcome> sorted = new ArrayList<>(outcomes);
    sorted.sort(Comparator.comparingLong(Outcome::latencyNanos).reversed());
    int checkedCount = Math.min(CHECKED_RUN_COUNT, sorted.size());
    Collections.shuffle(sorted.subList(checkedCount / 2, sorted.size()));
    TestCatalog catalog = HISTORY.createCatalog(SmallRunSource.DATASET, 0, 1, _ -> true);
    sorted.subList(0, checkedCount).parallelStream()
        .forEach(outcome -> {
          try (Subscription windows = client.readWindows(outcome.runId(), null, null)) {
            Plan plan = catalog.compileFlow(outcome.flowText());
            for (int index = 0; index < SmallRunSource.WINDOWS_PER_RUN; index++) {
              ReferenceCheck.verifyWindow(plan, catalog.datasets(), windows.next(), _ -> true);
            }
          }
        });
    System.out.printf(
        "Verified %d of %d runs against the reference%n", checkedCount, sorted.size());
  }
}
