package io.fenceline.worker.task;

import io.fenceline.core.Times;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.result.WindowResult;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.rpc.gate.WindowRange;
import io.fenceline.rpc.gate.session.TaskAttempt;
import org.jspecify.annotations.Nullable;

/**
 * Packs one attempt's windows, in order, into parts that are staged while it computes the next.
 *
 * <p>A failed write ends the attempt and closes this output, which then ignores all calls. The part
 * in progress is offered even after a revocation: the gate alone decides what is published. Not
 * thread-safe.
 */
final class AttemptOutput {
  private static final int MAX_PART_BYTE_COUNT = 4 << 20;
  private static final long MAX_PART_NANOS = 500 * Times.MILLISECOND;

  private final TaskAttempt attempt;
  private ResultBlobWriter writer = new ResultBlobWriter();
  private @Nullable InputState liveInputs;
  private long nextWindow;
  private long partStartNanos;
  private boolean isClosed;

  AttemptOutput(TaskAttempt attempt) {
    this.attempt = attempt;
    nextWindow = attempt.getAssignment().windows().start();
  }

  long getNextWindow() {
    return nextWindow;
  }

  boolean hasEnded() {
    return isClosed || attempt.isRevoked();
  }

  void setLiveInputs(InputState inputs) {
    if (!inputs.equals(liveInputs)) {
      runWrite(this::stagePart);
      liveInputs = inputs;
    }
  }

  /** Returns the bytes added. Skips a window that precedes the attempt's first. */
  int appendWindow(WindowResult result) {
    if (isClosed || result.window() < nextWindow) {
      return 0;
    }
    if (writer.getWindowCount() == 0) {
      partStartNanos = System.nanoTime();
    }
    int oldByteCount = writer.getByteCount();
    writer.append(result);
    nextWindow++;
    int addedByteCount = writer.getByteCount() - oldByteCount;
    attempt.addProgress(addedByteCount);
    if (attempt.isRevoked()) {
      runWrite(this::stagePart);
      isClosed = true;
    } else if (writer.getByteCount() >= MAX_PART_BYTE_COUNT
        || System.nanoTime() - partStartNanos >= MAX_PART_NANOS) {
      runWrite(this::stagePart);
    }
    return addedByteCount;
  }

  void commitWindows() {
    runWrite(this::stagePart);
    runWrite(attempt::commitParts);
  }

  private void runWrite(Runnable write) {
    if (isClosed) {
      return;
    }
    try {
      write.run();
    } catch (RuntimeException | Error e) {
      isClosed = true;
      attempt.reportFailure(e);
    }
  }

  private void stagePart() {
    if (writer.getWindowCount() == 0) {
      return;
    }
    var windows = new WindowRange(nextWindow - writer.getWindowCount(), nextWindow);
    if (liveInputs == null) {
      attempt.stagePart(windows, writer.finish());
    } else {
      attempt.stagePart(windows, writer.finish(), liveInputs);
    }
    writer = new ResultBlobWriter();
  }
}
