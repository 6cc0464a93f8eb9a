package io.fenceline.worker.session;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.TaskKind;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A worker's {@link EarlyAttempt}s that wait for their leases. Thread-safe. */
final class EarlyTasks {
  /** No message withdraws a task whose grant has failed. A later lease starts the task again. */
  static final Duration GRANT_TIMEOUT = Duration.ofSeconds(2);

  private record TaskKey(RunId runId, TaskKind kind, WindowRange windows) {
    static TaskKey of(Assignment assignment) {
      return new TaskKey(assignment.run().runId(), assignment.kind(), assignment.windows());
    }
  }

  private final Consumer<TaskAttempt> executor;
  private final Duration grantTimeout;
  private final Map<TaskKey, EarlyAttempt> attempts = new ConcurrentHashMap<>();

  EarlyTasks(Consumer<TaskAttempt> executor, Duration grantTimeout) {
    this.executor = executor;
    this.grantTimeout = grantTimeout;
  }

  /** Starts computing {@code assignment}, unless an attempt with its windows is waiting. */
  void startTask(Assignment assignment) {
    var key = TaskKey.of(assignment);
    var attempt = new EarlyAttempt(assignment);
    if (attempts.putIfAbsent(key, attempt) == null) {
      attempt.startTimeout(grantTimeout, () -> attempts.remove(key, attempt));
      try {
        executor.accept(attempt);
      } catch (RuntimeException e) {
        attempt.reportFailure(e);
      }
    }
  }

  /** Returns whether an early attempt continues under the lease of {@code leased}. */
  boolean promoteTask(TaskAttempt leased) {
    EarlyAttempt attempt = attempts.get(TaskKey.of(leased.getAssignment()));
    return attempt != null && attempt.promote(leased);
  }
}
