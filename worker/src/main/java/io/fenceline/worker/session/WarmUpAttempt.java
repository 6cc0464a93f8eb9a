package io.fenceline.worker.session;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.InputState;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Computes a task that another worker has completed, and discards the output. That compiles this
 * worker's code and fills its caches before a run waits for it. It holds no lease and writes
 * nothing.
 *
 * @param completion completes when the computation has ended
 */
record WarmUpAttempt(Assignment assignment, CompletableFuture<@Nullable Void> completion)
    implements TaskAttempt {
  @Override
  public Assignment getAssignment() {
    return assignment;
  }

  @Override
  public void stagePart(
      WindowRange windows, byte[] resultBlob, DatasetReads reads, InputState inputs) {
    if (windows.end() == assignment.windows().end()) {
      completion.complete(null);
    }
  }

  @Override
  public void commitParts() {}

  @Override
  public void reportCaughtUp(long nextAsOfTime) {}

  @Override
  public void addProgress(long workUnitCount) {}

  @Override
  public boolean isRevoked() {
    return completion.isCompletedExceptionally();
  }

  @Override
  public void onRevoked(Runnable callback) {
    completion.exceptionally(_ -> {
      callback.run();
      return null;
    });
  }

  @Override
  public void reportFailure(Throwable cause) {
    completion.completeExceptionally(cause);
  }
}
