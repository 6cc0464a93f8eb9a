package io.fenceline.worker.session;

import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.InputState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Computes a live stream without its lease, and keeps only the newest parts. When this worker is
 * granted the lease, it publishes from the cursor at once, instead of rebuilding the lookback.
 *
 * <p>Invariant: nothing is written before the promotion, and after it the leased attempt receives
 * exactly the windows of its own assignment, in order. Thread-safe.
 */
final class StandbyAttempt implements TaskAttempt {
  static final int MAX_PART_COUNT = 64;
  private static final long MAX_BYTE_COUNT = 4 << 20;

  /**
   * However large, this many parts cover the detection of a paused holder at one-second windows.
   */
  private static final int MIN_PART_COUNT = 4;

  private final Assignment assignment;
  private final CompletableFuture<@Nullable Void> revocation = new CompletableFuture<>();
  private final CompletableFuture<Long> leaseStart = new CompletableFuture<>();
  private final PartBuffer parts = new PartBuffer();

  /**
   * Serializes the blocking calls to the leased attempt. The monitor of this object guards the
   * rest.
   */
  private final Object publicationLock = new Object();

  private long firstRetainedWindow;
  private volatile @Nullable TaskAttempt leasedAttempt;
  private volatile boolean isCaughtUp;
  private volatile long nextAsOfTime;
  private long streamByteCount;

  StandbyAttempt(Assignment assignment) {
    this.assignment = assignment;
    firstRetainedWindow = assignment.windows().start();
  }

  /**
   * Continues as {@code attempt}, publishing the retained parts on {@code executor}. Returns false,
   * and stops, if this standby has failed or no longer has the attempt's first window.
   */
  boolean promoteTo(TaskAttempt attempt, Executor executor) {
    synchronized (this) {
      if (isRevoked() || attempt.getAssignment().windows().start() < firstRetainedWindow) {
        stop();
        return false;
      }
      leasedAttempt = attempt;
      attempt.recordStreamMemory(streamByteCount);
    }
    leaseStart.complete(attempt.getAssignment().windows().start());
    attempt.onRevoked(this::stop);
    executor.execute(() -> {
      try {
        commitParts();
        if (isCaughtUp) {
          attempt.reportCaughtUp(nextAsOfTime);
        }
      } catch (RuntimeException e) {
        reportFailure(e);
      }
    });
    return true;
  }

  /** Returns whether it has rebuilt the stream's state, and has not failed. */
  boolean isReady() {
    return isCaughtUp && !isRevoked();
  }

  void stop() {
    revocation.complete(null);
  }

  @Override
  public Assignment getAssignment() {
    return assignment;
  }

  @Override
  public void stagePart(
      WindowRange windows, byte[] resultBlob, DatasetReads reads, InputState inputs) {
    retainPart(new ResultPart(windows, resultBlob, reads, inputs));
    forwardParts(_ -> {});
  }

  @Override
  public void commitParts() {
    forwardParts(TaskAttempt::commitParts);
  }

  @Override
  public void commitCheckpoint(long window, byte[] checkpoint) {
    forwardParts(attempt -> attempt.commitCheckpoint(window, checkpoint));
  }

  @Override
  public void reportCaughtUp(long nextAsOfTime) {
    this.nextAsOfTime = nextAsOfTime;
    isCaughtUp = true;
    findLeasedAttempt().ifPresent(attempt -> attempt.reportCaughtUp(nextAsOfTime));
  }

  @Override
  public void reportLateInput() {
    findLeasedAttempt().ifPresent(TaskAttempt::reportLateInput);
  }

  @Override
  public void yieldToLeaseHolders(long timeoutNanos) {
    try {
      leaseStart.get(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException _) {
      // It is still a standby.
    }
  }

  @Override
  public CompletableFuture<Long> getLeaseStart() {
    return leaseStart;
  }

  @Override
  public void addProgress(long workUnitCount) {
    findLeasedAttempt().ifPresent(attempt -> attempt.addProgress(workUnitCount));
  }

  @Override
  public synchronized void recordStreamMemory(long byteCount) {
    streamByteCount = byteCount;
    findLeasedAttempt().ifPresent(attempt -> attempt.recordStreamMemory(byteCount));
  }

  @Override
  public boolean isRevoked() {
    return revocation.isDone();
  }

  @Override
  public void onRevoked(Runnable callback) {
    revocation.thenRun(callback);
  }

  @Override
  public synchronized void reportFailure(Throwable cause) {
    stop();
    findLeasedAttempt().ifPresent(attempt -> attempt.reportFailure(cause));
  }

  private Optional<TaskAttempt> findLeasedAttempt() {
    return Optional.ofNullable(leasedAttempt);
  }

  private synchronized void retainPart(ResultPart part) {
    parts.addPart(part);
    while (leasedAttempt == null
        && parts.getPartCount() > MIN_PART_COUNT
        && (parts.getPartCount() > MAX_PART_COUNT || parts.getByteCount() > MAX_BYTE_COUNT)) {
      firstRetainedWindow = parts.removeOldestPart().windows().end();
    }
  }

  private synchronized @Nullable ResultPart takePart() {
    return parts.getPartCount() == 0 ? null : parts.removeOldestPart();
  }

  private void forwardParts(Consumer<TaskAttempt> finalStep) {
    TaskAttempt attempt = leasedAttempt;
    if (attempt == null) {
      return;
    }
    synchronized (publicationLock) {
      for (ResultPart part = takePart(); part != null; part = takePart()) {
        WindowRange windows = part.windows().intersect(attempt.getAssignment().windows());
        if (windows.equals(part.windows())) {
          attempt.stagePart(windows, part.content(), part.reads(), part.inputs());
        } else if (!windows.isEmpty()) {
          attempt.stagePart(
              windows,
              ResultSlice.mergeSlices(List.of(new ResultSlice(windows, part.content()))),
              part.reads(),
              part.inputs());
        }
      }
      finalStep.accept(attempt);
    }
  }
}
