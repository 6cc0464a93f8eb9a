package io.fenceline.worker.task;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.result.WindowResult;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.rpc.gate.session.TaskAttempt;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Receives the windows of the attempts that are evaluated together: one, or one for each run of a
 * sweep's group. Their last windows are equal, but a retry can start at a later one.
 *
 * <p>An attempt that is revoked, or whose write fails, ends alone. Once all have ended in that way,
 * appends and commits throw {@code CANCELLED}. Not thread-safe.
 */
public final class TaskOutput {
  static final long MAX_UNCOMMITTED_BYTE_COUNT = 32 << 20;

  private final List<AttemptOutput> outputs;
  private final long lastWindow;
  private long nextWindow;
  private long uncommittedByteCount;

  TaskOutput(List<TaskAttempt> attempts) {
    outputs = attempts.stream().map(AttemptOutput::new).toList();
    nextWindow = outputs.stream().mapToLong(AttemptOutput::getNextWindow).min().orElseThrow();
    lastWindow = attempts.getFirst().getAssignment().windows().end() - 1;
  }

  /** Returns the first window that has not been appended. */
  public long getNextWindow() {
    return nextWindow;
  }

  public long getLastWindow() {
    return lastWindow;
  }

  public boolean isComplete() {
    return nextWindow > lastWindow;
  }

  /** Sets the provenance of a live stream's next windows. Other runs have their snapshot's. */
  public void setLiveInputs(InputState inputs) {
    outputs.forEach(output -> output.setLiveInputs(inputs));
  }

  /** Appends the next window of the only attempt. */
  public void appendWindow(WindowResult result) {
    appendResults(List.of(result));
  }

  /** Appends the next window, of which {@code results} has one for each attempt, in order. */
  public void appendResults(List<WindowResult> results) {
    for (int index = 0; index < outputs.size(); index++) {
      WindowResult result = results.get(index);
      if (result.window() != nextWindow) {
        throw new IllegalArgumentException(
            "Got window=%d, expected window=%d".formatted(result.window(), nextWindow));
      }
      uncommittedByteCount += outputs.get(index).appendWindow(result);
    }
    nextWindow++;
    checkNotCancelled();
    if (uncommittedByteCount >= MAX_UNCOMMITTED_BYTE_COUNT) {
      commitWindows();
    }
  }

  /** Blocks until every appended window is published or verified. */
  public void commitWindows() {
    if (outputs.size() == 1) {
      outputs.getFirst().commitWindows();
    } else {
      try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
        outputs.forEach(output -> threads.execute(output::commitWindows));
      }
    }
    uncommittedByteCount = 0;
    checkNotCancelled();
  }

  void checkNotCancelled() {
    for (AttemptOutput output : outputs) {
      if (!output.hasEnded()) {
        return;
      }
    }
    throw new FencelineException(ErrorCode.CANCELLED, "Every attempt of the task has ended");
  }
}
