package io.fenceline.cli.demo;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.runs.Run;
import io.fenceline.client.runs.TaskAttempt;
import io.fenceline.core.Futures;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/** Kills and pauses the workers of one run, and reports what the gate recorded about it. */
record WorkerFaults(DemoCluster cluster, FencelineClient client, String runId, PrintStream output) {
  private static final Duration LEASE_DURATION = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration TIME_INTO_TASK = Duration.ofMillis(200);
  private static final Duration REJECTION_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Pauses one busy worker past its lease and kills another, and waits for the run to succeed.
   *
   * @return whether the paused worker attempted a write; it has none if paused before any result
   */
  boolean pauseAndKillWorkers() {
    Optional<TaskAttempt> zombie = awaitAttempt(_ -> true).flatMap(this::pauseWorker);
    long pauseNanos = System.nanoTime();
    zombie.ifPresent(paused -> killWorker(other -> !other.workerId().equals(paused.workerId())));
    Run run = client.awaitRun(runId).checkNotFailed();
    output.printf("  The run published all %s windows%n", run.publishedWindowCount());
    if (zombie.isEmpty()) {
      return false;
    }
    Futures.sleep(LEASE_DURATION.plusSeconds(1).minusNanos(System.nanoTime() - pauseNanos));
    cluster.getWorker(zombie.get()).resume();
    output.printf(
        "  Resumed %s past its %s s lease: it is a zombie%n",
        zombie.get().workerId(), LEASE_DURATION.toSeconds());
    return awaitRejection(zombie.get().workerId());
  }

  /**
   * Kills the worker of a running attempt that matches {@code filter}, unless the run ends first.
   */
  void killWorker(Predicate<TaskAttempt> filter) {
    awaitAttempt(filter)
        .ifPresent(attempt -> {
          cluster.getWorker(attempt).kill();
          output.printf("  Killed %s (SIGKILL) during a task%n", attempt.workerId());
        });
  }

  private Optional<TaskAttempt> pauseWorker(TaskAttempt first) {
    Futures.sleep(TIME_INTO_TASK);
    Optional<TaskAttempt> attempt =
        awaitAttempt(other -> other.workerId().equals(first.workerId()));
    if (attempt.isPresent()) {
      cluster.getWorker(first).pause();
      output.printf("  Paused %s (SIGSTOP) during a task%n", first.workerId());
    }
    return attempt;
  }

  private Optional<TaskAttempt> awaitAttempt(Predicate<TaskAttempt> filter) {
    while (client.getRun(runId).state() == Run.State.RUNNING) {
      Optional<TaskAttempt> running =
          client.listAttempts(runId).stream()
              .filter(attempt -> attempt.outcome().equals("running"))
              .filter(filter)
              .findFirst();
      if (running.isPresent()) {
        return running;
      }
      Futures.sleep(POLL_INTERVAL);
    }
    return Optional.empty();
  }

  private boolean awaitRejection(String workerId) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < REJECTION_TIMEOUT.toNanos()) {
      for (TaskAttempt attempt : client.listAttempts(runId)) {
        for (TaskAttempt.RejectedWrite write : attempt.rejectedWrites()) {
          if (attempt.workerId().equals(workerId) && !write.operation().equals("renewal")) {
            output.printf(
                "  The gate rejected the zombie's write (%s): fence token %s is stale%n",
                write.operation(), attempt.fenceToken());
            return true;
          }
        }
      }
      Futures.sleep(POLL_INTERVAL);
    }
    return false;
  }
}
