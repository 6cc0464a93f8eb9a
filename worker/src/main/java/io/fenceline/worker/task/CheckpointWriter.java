package io.fenceline.worker.task;

import io.fenceline.core.BlobRef;
import io.fenceline.core.Times;
import io.fenceline.engine.state.Checkpoint;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.worker.session.TaskAttempt;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when an attempt commits its flow's states, and does so. Not thread-safe. */
final class CheckpointWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointWriter.class);

  /** Bounds the work that a fault loses. */
  private static final long INTERVAL_NANOS = 2 * Times.SECOND;

  /** A stream that is current computes for only a small part of its time. */
  private static final long STREAM_INTERVAL_NANOS = 10 * Times.SECOND;

  private final TaskAttempt attempt;
  private final Supplier<Plan> plan;
  private final StateCursor states;
  private boolean isEnabled;
  private long lastNanos = System.nanoTime();

  CheckpointWriter(TaskAttempt attempt, Supplier<Plan> plan, StateCursor states) {
    this.attempt = attempt;
    this.plan = plan;
    this.states = states;
    isEnabled = plan.get().hasStates() && !attempt.getAssignment().run().isPreview();
  }

  boolean isDue(boolean isLastWindow) {
    RunSpec run = attempt.getAssignment().run();
    // The last checkpoint serves only later runs, and would count toward the quota after the
    // expiry.
    boolean keepsLastCheckpoint = !run.hasByteQuota() || run.retentionNanos() == null;
    return isEnabled
        && ((isLastWindow && keepsLastCheckpoint)
            || System.nanoTime() - lastNanos
                >= (run.isStream() ? STREAM_INTERVAL_NANOS : INTERVAL_NANOS));
  }

  void commitCheckpoint() {
    Checkpoint checkpoint = states.getCheckpoint(plan.get());
    byte[] content = checkpoint.encode();
    if (content.length <= BlobRef.MAX_BYTE_COUNT) {
      attempt.commitCheckpoint(checkpoint.window(), content);
    } else {
      LOGGER.warn(
          "Flow {} gets no checkpoint: it would have {} bytes, and the limit is {}",
          plan.get().getFlowId(),
          content.length,
          BlobRef.MAX_BYTE_COUNT);
      isEnabled = false;
    }
    lastNanos = System.nanoTime();
  }
}
