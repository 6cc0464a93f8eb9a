package io.fenceline.worker.session;

import io.fenceline.core.TimeSource;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.DatasetReads;
import io.fenceline.protocol.gate.GateCommand.ConfirmCaughtUp;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.RunMode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/** An attempt that holds its task's lease. */
final class LeasedAttempt implements TaskAttempt {

  private final Assignment assignment;
  private final AttemptLease lease;
  private final OutputCommitter committer;
  private final TimeSource timeSource;
  private final StreamSizes streamSizes;
  private final IntPredicate hasFeatureLevel;
  private final AtomicBoolean isRecovering;
  private final AtomicBoolean hasReportedLateInput = new AtomicBoolean();

  LeasedAttempt(Assignment assignment, AttemptLease lease, SessionServices services) {
    this.assignment = assignment;
    this.lease = lease;
    timeSource = services.timeSource();
    streamSizes = services.streamSizes();
    hasFeatureLevel = services.hasFeatureLevel();
    committer = new OutputCommitter(assignment, lease, services);
    if (assignment.run().mode() == RunMode.LIVE) {
      services.streamPublisher().addStream(assignment.lease().groupId(), lease);
    }
    isRecovering = new AtomicBoolean(assignment.attemptIndex() > 0);
  }

  @Override
  public Assignment getAssignment() {
    return assignment;
  }

  @Override
  public void stagePart(
      WindowRange windows, byte[] resultBlob, DatasetReads reads, InputState inputs) {
    committer.addPart(new ResultPart(windows, resultBlob, reads, inputs));
  }

  @Override
  public void prestagePart(WindowRange windows, byte[] resultBlob) {
    committer.prestagePart(windows, resultBlob);
  }

  @Override
  public void commitParts() {
    if (committer.isEmpty()) {
      return;
    }
    long committedEnd = committer.commitParts();
    isRecovering.set(false);
    if (committedEnd == assignment.windows().end()) {
      lease.markCompleted();
    }
  }

  @Override
  public void commitCheckpoint(long window, byte[] checkpoint) {
    commitParts();
    committer.commitCheckpoint(window, checkpoint);
  }

  @Override
  public void reportCaughtUp(long nextAsOfTime) {
    boolean hasDueWindow =
        assignment.run().mode() == RunMode.LIVE && nextAsOfTime <= timeSource.getWallNanos();
    if (hasDueWindow) {
      return;
    }
    lease.markCaughtUp();
    if (isRecovering.getAndSet(false)) {
      confirmCaughtUp(/* isInputLate= */ false);
    }
  }

  @Override
  public void reportLateInput() {
    if (isRecovering.get() && !hasReportedLateInput.getAndSet(true)) {
      confirmCaughtUp(/* isInputLate= */ true);
    }
  }

  private void confirmCaughtUp(boolean isInputLate) {
    Thread.startVirtualThread(() -> {
      try {
        if (!isInputLate || hasFeatureLevel.test(FeatureLevel.RELEASE_0_7)) {
          lease.callGate(new ConfirmCaughtUp(assignment.lease(), isInputLate));
        }
      } catch (RuntimeException e) {
        reportFailure(e);
      }
    });
  }

  @Override
  public void setRunQueueReader(LongSupplier runQueueNanos) {
    lease.setRunQueueReader(runQueueNanos);
  }

  @Override
  public void recordMemoryRequest(CompletableFuture<?> grant) {
    lease.recordMemoryRequest(grant);
  }

  @Override
  public void recordStreamMemory(long byteCount) {
    streamSizes.recordSize(assignment.run(), lease, byteCount);
  }

  @Override
  public void addProgress(long workUnitCount) {
    lease.addProgress(workUnitCount);
  }

  @Override
  public void addInputTime(long nanos) {
    committer.addInputTime(nanos);
  }

  @Override
  public void recordStages() {
    committer.recordStages();
  }

  @Override
  public boolean isRevoked() {
    return lease.isRevoked();
  }

  @Override
  public void onRevoked(Runnable callback) {
    lease.onRevoked(callback);
  }

  @Override
  public void reportFailure(Throwable cause) {
    lease.reportFailure(cause);
  }
}
