package io.fenceline.benchmarks.desk;

import io.fenceline.client.ClientConfig;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.runs.Run;
import io.fenceline.client.users.UserApi;
import io.fenceline.client.users.UserRole;
import io.fenceline.core.ContentHash;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Submits runs as separate users, reads all their windows, and records the outcomes. Thread-safe.
 */
final class Analysts {
  private static final int ANALYST_COUNT = 300;
  private static final int SWEEP_READER_COUNT = 4;
  private static final Duration RUN_TIMEOUT = Duration.ofMinutes(5);

  /** 20 values of n and 10 of m. */
  private static final Map<String, List<Double>> SWEEP_GRID =
      Map.of(
          "n",
          DoubleStream.iterate(16, n -> n + 2).limit(20).boxed().toList(),
          "m",
          DoubleStream.iterate(2, m -> m + 2).limit(10).boxed().toList());

  private final List<FencelineClient> clients;
  private final ContentHash snapshotId;
  private final Queue<RunOutcome> outcomes = new ConcurrentLinkedQueue<>();
  private final LongAdder readByteCount = new LongAdder();

  Analysts(ClientConfig adminConfig, ContentHash snapshotId, long serialNumber) {
    this.snapshotId = snapshotId;
    GatewayConnection admin = new FencelineClient(adminConfig).getConnection();
    clients =
        IntStream.range(0, ANALYST_COUNT)
            .parallel()
            .mapToObj(index ->
                new UserApi.AddUserRequest(
                    "analyst-" + serialNumber + "-" + index,
                    List.of(UserRole.ANALYST),
                    null,
                    UUID.randomUUID().toString()))
            .map(request ->
                new FencelineClient(
                    adminConfig.withToken(admin.call(UserApi.ADD_USER, request).token())))
            .toList();
  }

  /** Draws an analyst, whose activity is about inversely proportional to their rank. */
  FencelineClient drawAnalyst(SplittableRandom random) {
    return clients.get((int) Math.pow(ANALYST_COUNT + 1, random.nextDouble()) - 1);
  }

  void executeRun(FencelineClient client, DeskRun run, double dueSecond, LoadClock clock) {
    readRun(client, run, dueSecond, clock, () -> client.submitRun(run.createRequest(snapshotId)));
  }

  void executeSweep(FencelineClient client, DeskRun sweep, double dueSecond, LoadClock clock) {
    try (ExecutorService readers = Executors.newFixedThreadPool(SWEEP_READER_COUNT)) {
      for (Run run : client.submitSweep(sweep.createRequest(snapshotId), SWEEP_GRID)) {
        readers.execute(() -> readRun(client, sweep, dueSecond, clock, () -> run));
      }
    } catch (RuntimeException e) {
      recordFailure(sweep, dueSecond, e);
    }
  }

  private void readRun(
      FencelineClient client,
      DeskRun run,
      double dueSecond,
      LoadClock clock,
      Supplier<Run> submission) {
    try {
      String runId = submission.get().runId();
      Run finished =
          client
              .awaitRun(
                  runId,
                  _ -> {
                    if (clock.getSecond() - dueSecond > RUN_TIMEOUT.toSeconds()) {
                      client.cancelRun(runId);
                    }
                  })
              .checkNotFailed();
      if (finished.computedWindowCount() < finished.windowCount()) {
        throw new IllegalStateException("The run reused published windows: " + finished);
      }
      try (InputStream results = client.downloadResults(runId, TableFormat.ARROW)) {
        readByteCount.add(results.transferTo(OutputStream.nullOutputStream()));
      }
      double seconds = clock.getSecond() - dueSecond;

      outcomes.add(new RunOutcome(run, dueSecond, seconds, finished, client.listAttempts(runId)));
    } catch (IOException | RuntimeException e) {
      recordFailure(run, dueSecond, e);
    }
  }

  private void recordFailure(DeskRun run, double dueSecond, Exception failure) {
    System.err.printf("A %s run due at %.1f s failed: %s%n", run.kind(), dueSecond, failure);
    outcomes.add(new RunOutcome(run, dueSecond, Double.POSITIVE_INFINITY, null, List.of()));
  }

  List<RunOutcome> listOutcomes() {
    return List.copyOf(outcomes);
  }

  /** Returns the outcomes of the runs that were due after the warm-up. */
  List<RunOutcome> listMeasuredOutcomes() {
    return outcomes.stream().filter(outcome -> outcome.dueSecond() >= 0).toList();
  }

  long getReadByteCount() {
    return readByteCount.sum();
  }
}
