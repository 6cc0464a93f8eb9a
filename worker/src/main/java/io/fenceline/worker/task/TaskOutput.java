package io.fenceline.worker.task;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.core.result.ResultBlobWriter;
import io.fenceline.core.result.WindowResult;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.worker.session.TaskAttempt;
import org.jspecify.annotations.Nullable;

/**
 * Packs one attempt's windows, in order, into parts that are staged while it computes the next, and
 * decides when they are committed.
 *
 * <p>A failed write ends the attempt. After that or a revocation, appends and commits throw {@code
 * CANCELLED}. The part in progress is offered even after a revocation: the gate alone decides what
 * is published. One thread at a time may use it, and only the one that created it commits.
 */
public final class TaskOutput {
  static final long MAX_UNCOMMITTED_BYTE_COUNT = 32 << 20;
  private static final int MAX_UNCOMMITTED_PART_COUNT = 64;
  private static final long MAX_UNCOMMITTED_NANOS = 2 * Times.SECOND;
  static final int MAX_PART_BYTE_COUNT = 4 << 20;
  private static final long MAX_PART_NANOS = 500 * Times.MILLISECOND;

  private final TaskAttempt attempt;
  private final TaskFlow flow;
  private final CheckpointWriter checkpoints;
  private final long lastWindow;

  /** Its trace goes with each commit. */
  private final Thread taskThread = Thread.currentThread();

  private ResultBlobWriter writer = new ResultBlobWriter();
  private @Nullable InputState liveInputs;
  private Runnable inputVerifier = () -> {};
  private volatile Runnable waitListener = () -> {};
  private long nextWindow;

  /** The windows before this one only bring the states up to date. */
  private long firstNewWindow = Long.MIN_VALUE;

  private long partStartNanos;
  private long lastCommitNanos = System.nanoTime();
  private long uncommittedByteCount;
  private int uncommittedPartCount;
  private volatile boolean hasFailed;

  TaskOutput(TaskAttempt attempt, TaskFlow flow, CheckpointWriter checkpoints) {
    this.flow = flow;
    this.checkpoints = checkpoints;
    this.attempt = attempt;
    nextWindow = attempt.getAssignment().windows().start();
    lastWindow = attempt.getAssignment().windows().end() - 1;
  }

  /** Returns the first window that has not been appended. */
  public long getNextWindow() {
    return nextWindow;
  }

  /** Expects {@code window} next, and discards the windows from it to the present next one. */
  public void rewindTo(long window) {
    writePart(false);
    firstNewWindow = Math.max(firstNewWindow, nextWindow);
    nextWindow = window;
  }

  /** Returns the first window that has not been appended and will not be discarded. */
  public long getNextNewWindow() {
    return Math.max(firstNewWindow, nextWindow);
  }

  public long getLastWindow() {
    return lastWindow;
  }

  public boolean isComplete() {
    return nextWindow > lastWindow;
  }

  /** Sets the provenance of a live stream's next windows. Other runs have their snapshot's. */
  public void setLiveInputs(InputState inputs) {
    if (!inputs.equals(liveInputs)) {
      writePart(false);
      liveInputs = inputs;
    }
  }

  /**
   * Runs {@code verifier} before each part is staged, and a last time when it is replaced. If it
   * throws, the attempt ends and the windows that are not staged are discarded.
   */
  public void setInputVerifier(Runnable verifier) {
    runWrite(inputVerifier);
    inputVerifier = verifier;
  }

  /** Runs {@code listener} on each thread that is about to wait for a commit. */
  public void setWaitListener(Runnable listener) {
    waitListener = listener;
  }

  /** Any thread may call it. */
  void reportWait() {
    waitListener.run();
  }

  public void appendWindow(WindowResult result) {
    if (result.window() != nextWindow) {
      throw new IllegalArgumentException(
          "Got window=%d, expected window=%d".formatted(result.window(), nextWindow));
    }
    flow.requireFixed(result.windowEnd());
    // The commit of the last window ends the lease. Any other is not delayed by its checkpoint.
    if (nextWindow == lastWindow && checkpoints.isDue(true)) {
      commitCheckpoint();
    }
    if (nextWindow < firstNewWindow) {
      nextWindow++;
      attempt.addProgress(Double.BYTES * (1L + result.getRowCount()));
    } else {
      writeWindow(result);
    }
    if (!isComplete() && checkpoints.isDue(false)) {
      commitCheckpoint();
    }
    checkNotCancelled();
  }

  /** A short run's slices end together, so only their earlier parts are written while they run. */
  int getPartByteCount() {
    Assignment assignment = attempt.getAssignment();
    return assignment.sliceCount() > 1 && !assignment.isLong()
        ? MAX_PART_BYTE_COUNT / 2
        : MAX_PART_BYTE_COUNT;
  }

  /** Announces a later {@link #appendPart}. Any thread may call it. */
  void prestagePart(WindowRange windows, byte[] resultBlob) {
    if (!hasFailed) {
      attempt.prestagePart(windows, resultBlob);
    }
  }

  /** Appends the next {@code windows} of a flow without states, which are already encoded. */
  void appendPart(WindowRange windows, byte[] resultBlob) {
    if (windows.start() != nextWindow) {
      throw new IllegalArgumentException(
          "Got windows=%s, expected window=%d".formatted(windows, nextWindow));
    }
    flow.requireFixed(flow.getPlan().getSchedule().getWindowEnd(windows.end() - 1));
    runWrite(() -> {
      inputVerifier.run();
      stagePart();
      nextWindow = windows.end();
      stageBlob(windows, resultBlob);
      commitIfDue(false);
    });
    checkNotCancelled();
  }

  private void commitCheckpoint() {
    commitWindows();
    runWrite(checkpoints::commitCheckpoint);
  }

  private void writeWindow(WindowResult result) {
    if (writer.getWindowCount() == 0) {
      partStartNanos = System.nanoTime();
    }
    int oldByteCount = writer.estimateByteCount();
    writer.append(result);
    nextWindow++;
    attempt.addProgress(writer.estimateByteCount() - oldByteCount);
    if (attempt.isRevoked()
        || writer.estimateByteCount() >= getPartByteCount()
        || System.nanoTime() - partStartNanos >= MAX_PART_NANOS) {
      writePart(false);
    }
  }

  /** Blocks until every appended window is published or verified. */
  public void commitWindows() {
    writePart(true);
    checkNotCancelled();
  }

  void checkNotCancelled() {
    if (hasFailed || attempt.isRevoked()) {
      throw new FencelineException(ErrorCode.CANCELLED, "The attempt has ended");
    }
  }

  private void writePart(boolean mustCommit) {
    runWrite(() -> {
      inputVerifier.run();
      stagePart();
      commitIfDue(mustCommit);
    });
  }

  private void commitIfDue(boolean mustCommit) {
    if (mustCommit || (isCommitDue() && Thread.currentThread().equals(taskThread))) {
      reportWait();
      attempt.commitParts();
      lastCommitNanos = System.nanoTime();
      uncommittedByteCount = 0;
      uncommittedPartCount = 0;
    }
  }

  /** Reports a failure instead of throwing it, because a driver must not resume after one. */
  private void runWrite(Runnable write) {
    if (hasFailed) {
      return;
    }
    try {
      write.run();
    } catch (RuntimeException | Error e) {
      hasFailed = true;
      attempt.reportFailure(e);
    }
  }

  private boolean isCommitDue() {
    return uncommittedByteCount >= MAX_UNCOMMITTED_BYTE_COUNT
        || uncommittedPartCount >= MAX_UNCOMMITTED_PART_COUNT
        || System.nanoTime() - lastCommitNanos >= MAX_UNCOMMITTED_NANOS;
  }

  private void stagePart() {
    if (writer.getWindowCount() == 0) {
      return;
    }
    var windows = new WindowRange(nextWindow - writer.getWindowCount(), nextWindow);
    byte[] resultBlob = writer.finish();
    writer = new ResultBlobWriter();
    stageBlob(windows, resultBlob);
  }

  private void stageBlob(WindowRange windows, byte[] resultBlob) {
    uncommittedByteCount += resultBlob.length;
    uncommittedPartCount++;
    DatasetReads reads = flow.describeReads(windows.end() - 1);
    if (liveInputs == null) {
      attempt.stagePart(windows, resultBlob, reads);
    } else {
      attempt.stagePart(windows, resultBlob, reads, liveInputs);
    }
  }
}
