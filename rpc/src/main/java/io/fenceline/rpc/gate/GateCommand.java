package io.fenceline.rpc.gate;

import io.fenceline.core.Polymorphic;
import io.fenceline.rpc.blob.StagedBlob;
import io.fenceline.rpc.lease.Lease;
import io.fenceline.rpc.transport.Ack;
import java.util.List;

/** The requests that change a gate shard. Each is applied atomically, and is idempotent. */
@Polymorphic
public sealed interface GateCommand {
  /** Creates a run, or returns the run that an earlier submission created with the same id. */
  record SubmitRun(RunSpec spec) implements GateCommand, RunRequest<RunStatus> {
    @Override
    public RunId runId() {
      return spec.runId();
    }
  }

  /** Cancels a running run. Its published windows stay. */
  record CancelRun(RunId runId) implements GateCommand, RunRequest<RunStatus> {}

  /** Ends a running stream at its cursor, as a success. */
  record StopStream(RunId runId) implements GateCommand, RunRequest<RunStatus> {}

  /** Resumes a failed or cancelled run with its unfinished windows. */
  record RetryRun(RunId runId) implements GateCommand, RunRequest<RunStatus> {}

  /**
   * Publishes contiguous parts that start at the task's first unfinished window. The task completes
   * with its last window. An attempt sends its next commit only after this one's reply.
   */
  record CommitOutput(Lease lease, List<OutputPart> parts)
      implements GateCommand, AttemptRequest<CommitResult> {}

  /**
   * The reply to a commit, which has published every window that had no version.
   *
   * @param overlaps the windows that already had a version in other bytes. If there are any, the
   *     task advances only after the worker has compared them and sent {@link ConfirmWindows}
   */
  record CommitResult(List<WindowRange> overlaps) {}

  /** Advances a task over published windows whose hashes equal those that the worker computed. */
  record ConfirmWindows(Lease lease, WindowRange windows)
      implements GateCommand, AttemptRequest<Ack> {}

  /** Ends a stream's recovery without a commit: its state is rebuilt and no window is due. */
  record ConfirmCaughtUp(Lease lease) implements GateCommand, AttemptRequest<Ack> {}

  /** Ends an attempt. A permanent failure fails the run; any other is retried. */
  record FailAttempt(Lease lease, RunFailure failure) implements GateCommand, AttemptRequest<Ack> {}

  /** Replaces publications by their roll-ups, and completes a {@link TaskKind#ROLL_UP} task. */
  record CommitRollUps(Lease lease, List<RollUp> rollUps)
      implements GateCommand, AttemptRequest<Ack> {}

  /** The merged result and provenance of the publications that exactly cover {@code windows}. */
  record RollUp(WindowRange windows, StagedBlob blob, StagedBlob provenanceBlob) {}
}
