package io.fenceline.worker.task;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.result.WindowResult;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.rpc.gate.WindowRange;
import io.fenceline.rpc.gate.session.TaskAttempt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs an attempt's windows, in order, into parts that are staged while it computes the next.
 *
 * <p>A finished part is always offered, even after a revocation: the gate alone decides what is
 * published. Not thread-safe.
 */
public final class TaskOutput implements WindowSink {
  private static final int MAX_PART_BYTE_COUNT = 4 << 20;
  private static final long MAX_PART_NANOS = 500 * Times.MILLISECOND;

  private final TaskAttempt attempt;
  private ResultBlobWriter writer = new ResultBlobWriter();
  private @Nullable InputState liveInputs;
  private long nextWindow;
  private long partStartNanos;
  private boolean hasFailed;

  TaskOutput(TaskAttempt attempt) {
    this.attempt = attempt;
    nextWindow = attempt.getAssignment().windows().start();
  }

  @Override
  public long getNextWindow() {
    return nextWindow;
  }

  public long getLastWindow() {
    return attempt.getAssignment().windows().end() - 1;
  }

  public boolean isComplete() {
    return nextWindow > getLastWindow();
  }

  /** Returns whether staging or a commit has failed, after which the attempt cannot continue. */
  public boolean hasFailed() {
    return hasFailed;
  }

  /** Sets the provenance of a live stream's next windows. Other runs have their snapshot's. */
  public void setLiveInputs(InputState inputs) {
    if (!inputs.equals(liveInputs)) {
      stagePart();
      liveInputs = inputs;
    }
  }

  public void appendWindow(WindowResult result) {
    if (result.window() != nextWindow) {
      throw new IllegalArgumentException(
          "Got window=%d, expected window=%d".formatted(result.window(), nextWindow));
    }
    if (writer.getWindowCount() == 0) {
      partStartNanos = System.nanoTime();
    }
    int oldByteCount = writer.getByteCount();
    writer.append(result);
    nextWindow++;
    attempt.addProgress(writer.getByteCount() - oldByteCount);
    if (writer.getByteCount() >= MAX_PART_BYTE_COUNT
        || System.nanoTime() - partStartNanos >= MAX_PART_NANOS
        || attempt.isRevoked()) {
      stagePart();
    }
    checkNotRevoked();
  }

  @Override
  public void appendResults(List<WindowResult> results) {
    appendWindow(results.getFirst());
  }

  @Override
  public void commitWindows() {
    stagePart();
    hasFailed = true;
    attempt.commitParts();
    hasFailed = false;
  }

  void checkNotRevoked() {
    if (attempt.isRevoked()) {
      throw new FencelineException(ErrorCode.CANCELLED, "The attempt's lease has ended");
    }
  }

  private void stagePart() {
    if (writer.getWindowCount() == 0) {
      return;
    }
    var windows = new WindowRange(nextWindow - writer.getWindowCount(), nextWindow);
    hasFailed = true;
    if (liveInputs == null) {
      attempt.stagePart(windows, writer.finish());
    } else {
      attempt.stagePart(windows, writer.finish(), liveInputs);
    }
    hasFailed = false;
    writer = new ResultBlobWriter();
  }
}
