package io.fenceline.benchmarks.desk;

import io.fenceline.benchmarks.desk.cluster.TrialClock;
import io.fenceline.client.FencelineClient;
import io.fenceline.client.TableFormat;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.RunRequest;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Submits a run or a sweep, and reads all its windows. Thread-safe.
 *
 * @param deadlineSecond when runs that have not ended are cancelled
 */
record RunExecutor(ContentHash snapshotId, TrialClock clock, double deadlineSecond) {
  private static final int SWEEP_READER_COUNT = 8;

  /**
   * What became of one submission.
   *
   * @param seconds from when it was due until its last window was read; infinite if it failed
   * @param submitSeconds the part of {@code seconds} until the submission was answered
   * @param runs its runs, none if it failed
   * @param readSeconds the part of {@code seconds} that the last run's download took
   */
  record Outcome(
      GeneratedRun submission,
      double dueSecond,
      double seconds,
      double submitSeconds,
      double readSeconds,
      List<Run> runs,
      long byteCount,
      @Nullable String error) {
    double getEndSecond() {
      return dueSecond + seconds;
    }
  }

  private record Download(Run run, long byteCount, double seconds) {}

  /** The outcome is a failure at the deadline, also if the cluster no longer answers. */
  CompletableFuture<Outcome> scheduleRun(
      FencelineClient client, GeneratedRun submission, double dueSecond) {
    var outcome = new CompletableFuture<Outcome>();
    var _ =
        clock.scheduleTask(
            dueSecond, () -> outcome.complete(executeRun(client, submission, dueSecond)));
    var _ =
        clock.scheduleTask(
            deadlineSecond,
            () ->
                outcome.complete(createFailure(submission, dueSecond, "Not read by the deadline")));
    return outcome;
  }

  Outcome executeRun(FencelineClient client, GeneratedRun submission, double dueSecond) {
    try {
      RunRequest request = submission.createRequest(snapshotId);
      boolean isSweep = !submission.grid().isEmpty();
      List<Run> runs =
          isSweep
              ? client.submitSweep(request, submission.grid())
              : List.of(client.submitRun(request));
      double submitSeconds = clock.getSecond() - dueSecond;
      List<Download> downloads =
          isSweep ? readSweep(client, runs) : List.of(readRun(client, runs.getFirst()));
      return new Outcome(
          submission,
          dueSecond,
          clock.getSecond() - dueSecond,
          submitSeconds,
          downloads.getLast().seconds(),
          downloads.stream().map(Download::run).toList(),
          downloads.stream().mapToLong(Download::byteCount).sum(),
          null);
    } catch (RuntimeException e) {
      return createFailure(submission, dueSecond, e.toString());
    }
  }

  private static Outcome createFailure(GeneratedRun submission, double dueSecond, String error) {
    return new Outcome(submission, dueSecond, Double.POSITIVE_INFINITY, 0, 0, List.of(), 0, error);
  }

  private List<Download> readSweep(FencelineClient client, List<Run> runs) {
    try (ExecutorService readers =
        Executors.newFixedThreadPool(SWEEP_READER_COUNT, Thread.ofVirtual().factory())) {
      return runs.stream().map(run -> readers.submit(() -> readRun(client, run))).toList().stream()
          .map(Futures::await)
          .toList();
    }
  }

  private Download readRun(FencelineClient client, Run submitted) {
    String runId = submitted.runId();
    Run run =
        client
            .awaitRun(
                runId,
                _ -> {
                  if (clock.getSecond() > deadlineSecond) {
                    client.cancelRun(runId);
                  }
                })
            .checkNotFailed();
    if (run.computedWindowCount() < run.windowCount()) {
      throw new IllegalStateException("Run %s reused published windows".formatted(runId));
    }
    double startSecond = clock.getSecond();
    try (InputStream results = client.downloadResults(runId, TableFormat.ARROW)) {
      long byteCount = results.transferTo(OutputStream.nullOutputStream());
      return new Download(run, byteCount, clock.getSecond() - startSecond);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
