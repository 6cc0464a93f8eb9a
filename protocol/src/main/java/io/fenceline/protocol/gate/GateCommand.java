package io.fenceline.protocol.gate;

import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Polymorphic;
import io.fenceline.core.result.ResultIndex;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.BlobCommit;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.RevertedGenerations;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.cluster.RequestToken;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.transport.Ack;
import io.fenceline.transport.codec.TypeTag;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The requests that change a gate shard. Each is applied atomically, and is idempotent. */
@Polymorphic
public sealed interface GateCommand {
  /**
   * Creates a run, or returns the run that an earlier submission created with the same id.
   *
   * @param requestTime when a user's request for it reached the gateway
   */
  @TypeTag(1)
  record SubmitRun(RunSpec spec, @Nullable Long requestTime)
      implements GateCommand, RunRequest<RunStatus> {
    public SubmitRun(RunSpec spec) {
      this(spec, null);
    }

    @Override
    public RunId runId() {
      return spec.runId();
    }
  }

  /** Cancels a running run. Its published windows stay. */
  @TypeTag(2)
  record CancelRun(RunId runId) implements GateCommand, RunRequest<RunStatus> {}

  /**
   * Ends a running stream at its cursor, as a success.
   *
   * @param user null in the logs of release 0.3.0 and earlier
   */
  @TypeTag(3)
  record StopStream(RunId runId, @Nullable String user)
      implements GateCommand, RunRequest<RunStatus> {}

  /** Resumes a failed or cancelled run with its unfinished windows. */
  @TypeTag(4)
  record RetryRun(RunId runId) implements GateCommand, RunRequest<RunStatus> {}

  /**
   * A user's submission, cancellation, stop or retry of a run. It fails as a {@code
   * FencedCatalogCommand} does.
   */
  @TypeTag(20)
  record FencedRunCommand(RunId runId, GateCommand command, RequestToken token)
      implements GateCommand, RunRequest<RunStatus> {}

  /**
   * Publishes contiguous parts that start at the task's first unfinished window. The task completes
   * with its last window. An attempt sends its next commit only after this one's reply.
   *
   * @param restoresWindows tells that the worker has compared the parts with the hashes of all
   *     their evicted windows. Without it, a commit that has such windows fails with {@code
   *     SEQUENCE_CONFLICT}
   */
  @TypeTag(5)
  record CommitOutput(
      Lease lease,
      List<OutputPart> parts,
      @Nullable TaskTimes times,
      @Nullable AttemptTrace trace,
      boolean restoresWindows)
      implements GateCommand, AttemptRequest<CommitResult>, BlobCommit {
    public CommitOutput(Lease lease, List<OutputPart> parts) {
      this(lease, parts, null, null, false);
    }

    @Override
    public List<StagedBlob> listBlobs() {
      return parts.stream().map(OutputPart::blob).toList();
    }

    public CommitOutput withoutSignatures() {
      return new CommitOutput(
          lease,
          parts.stream().map(OutputPart::withoutSignatures).toList(),
          times,
          trace,
          restoresWindows);
    }
  }

  /**
   * The reply to a commit, which has published every window that had no version.
   *
   * @param overlaps the windows that already had a version in other bytes. If there are any, the
   *     task advances only after the worker has compared them and sent {@link ConfirmWindows}
   */
  record CommitResult(List<WindowRange> overlaps) {}

  /**
   * Commits a blob that was staged under {@code lease}, and whose consecutive slices are parts of
   * that worker's tasks. Each slice is checked and published as a {@link CommitOutput} of its own
   * lease. The reply has an outcome for each, in order.
   */
  @TypeTag(71)
  record CommitSharedBlob(Lease lease, StagedBlob blob, List<SliceCommit> slices)
      implements GateCommand, AttemptRequest<List<SliceOutcome>>, BlobCommit {
    @Override
    public List<StagedBlob> listBlobs() {
      return List.of(blob);
    }

    @Override
    public boolean isLive() {
      return true;
    }

    /** Returns the reference to each slice, in order. */
    public List<BlobRef> listSliceRefs() {
      List<NodeId> storeIds = blob.toBlobRef().storeIds();
      List<BlobRef> sliceRefs = new ArrayList<>();
      int offset = 0;
      for (SliceCommit slice : slices) {
        sliceRefs.add(
            new BlobRef(blob.blobId(), slice.contentHash(), slice.byteCount(), storeIds, offset));
        offset += slice.byteCount();
      }
      return sliceRefs;
    }
  }

  /** An {@link OutputPart} of {@code lease} whose result blob is a slice of a shared blob. */
  record SliceCommit(
      Lease lease,
      WindowRange windows,
      ContentHash contentHash,
      int byteCount,
      InputState inputs,
      ResultIndex.@Nullable Reference index,
      @Nullable DatasetReads reads) {}

  /**
   * {@code result} is null if the slice is not committed and never can be. Its attempt then commits
   * the part in a blob of its own, which succeeds or explains the rejection.
   */
  record SliceOutcome(@Nullable CommitResult result) {}

  /**
   * Advances a task over published windows whose hashes equal those that the worker computed, or
   * over a preview's windows that its gateway has received.
   */
  @TypeTag(6)
  record ConfirmWindows(Lease lease, WindowRange windows, @Nullable AttemptTrace trace)
      implements GateCommand, AttemptRequest<Ack> {
    public ConfirmWindows(Lease lease, WindowRange windows) {
      this(lease, windows, null);
    }
  }

  /**
   * Ends a stream's recovery without a commit: its state is rebuilt and no window is due.
   *
   * @param isInputLate a window is due instead, but an input lacks it. The deadline then stays, and
   *     only the counts of failures are reset
   */
  @TypeTag(7)
  record ConfirmCaughtUp(Lease lease, boolean isInputLate)
      implements GateCommand, AttemptRequest<Ack> {
    public ConfirmCaughtUp(Lease lease) {
      this(lease, false);
    }
  }

  /** Ends an attempt. A permanent failure fails the run; any other is retried. */
  @TypeTag(8)
  record FailAttempt(Lease lease, RunFailure failure) implements GateCommand, AttemptRequest<Ack> {}

  /** Replaces publications by their roll-ups, and completes a {@link TaskKind#ROLL_UP} task. */
  @TypeTag(9)
  record CommitRollUps(Lease lease, List<RollUp> rollUps)
      implements GateCommand, AttemptRequest<Ack>, BlobCommit {
    @Override
    public List<StagedBlob> listBlobs() {
      return rollUps.stream()
          .flatMap(rollUp -> Stream.of(rollUp.blob(), rollUp.provenanceBlob()))
          .toList();
    }
  }

  /**
   * Stores the states of the run's flow after {@code window}, unless they are stored. It counts as
   * progress of the task, whose parts must all be committed.
   *
   * @param maxCount the number of checkpoints that the flow keeps, at least 2
   */
  @TypeTag(60)
  record CommitCheckpoint(
      Lease lease, long window, StagedBlob blob, int maxCount, boolean countsBytes)
      implements GateCommand, AttemptRequest<Ack>, BlobCommit {
    @Override
    public List<StagedBlob> listBlobs() {
      return List.of(blob);
    }
  }

  /** Lets a {@link Supervision#HELD} run get tasks, unless it was retried since it was listed. */
  @TypeTag(30)
  record UnblockRun(RunId runId, int retryCount) implements GateCommand, RunRequest<RunStatus> {}

  /** Fails a running run, unless it was retried since it was listed. */
  @TypeTag(31)
  record FailRun(RunId runId, int retryCount, RunFailure failure)
      implements GateCommand, RunRequest<RunStatus> {}

  /** Replaces the shard's copy of the reverted generations, unless that is as new. */
  @TypeTag(70)
  record SetRevertedGenerations(GroupId groupId, RevertedGenerations generations)
      implements GateCommand, GroupRequest<Ack> {}

  /** Keeps the bytes of a flow's {@code windows} for ever, and records that with {@code runId}. */
  @TypeTag(110)
  record PinWindows(GroupId groupId, ContentHash flowId, WindowRange windows, @Nullable RunId runId)
      implements GateCommand, GroupRequest<Ack> {}

  /** Grants the lease under which a gateway stages the hashes of an expired run's windows. */
  @TypeTag(111)
  record AcquireEvictionLease(RunId runId, NodeId holder)
      implements GateCommand, RunRequest<Lease> {}

  /**
   * Replaces the publications that exactly cover {@code windows} by {@code hashBlob}, and ends the
   * lease. Fails with {@code INVALID_STATE} unless every run that covers one has expired.
   */
  @TypeTag(112)
  record EvictWindows(Lease lease, ContentHash flowId, WindowRange windows, StagedBlob hashBlob)
      implements GateCommand, AttemptRequest<Ack>, BlobCommit {
    @Override
    public List<StagedBlob> listBlobs() {
      return List.of(hashBlob);
    }
  }

  /** As {@link EvictWindows}, for restored publications, whose hashes are stored already. */
  @TypeTag(113)
  record EvictRestoredWindows(GroupId groupId, ContentHash flowId, WindowRange windows)
      implements GateCommand, GroupRequest<Ack> {}

  /** Removes an expired run from {@link GateQuery.ListExpiredRuns}. */
  @TypeTag(114)
  record CompleteExpiry(RunId runId, long expireTime) implements GateCommand, RunRequest<Ack> {}

  /** The merged result and provenance of the publications that exactly cover {@code windows}. */
  record RollUp(
      WindowRange windows,
      StagedBlob blob,
      StagedBlob provenanceBlob,
      ResultIndex.@Nullable Reference index) {
    public RollUp(WindowRange windows, StagedBlob blob, StagedBlob provenanceBlob) {
      this(windows, blob, provenanceBlob, null);
    }
  }
}
