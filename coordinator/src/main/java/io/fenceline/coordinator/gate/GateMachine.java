package io.fenceline.coordinator.gate;

import io.fenceline.coordinator.gate.WorkProtocol.Revocation;
import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.coordinator.lease.RequestFenceTable;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.catalog.FenceTargets;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateCommand.CancelRun;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.GateCommand.CommitRollUps;
import io.fenceline.protocol.gate.GateCommand.ConfirmCaughtUp;
import io.fenceline.protocol.gate.GateCommand.ConfirmWindows;
import io.fenceline.protocol.gate.GateCommand.FailAttempt;
import io.fenceline.protocol.gate.GateCommand.RetryRun;
import io.fenceline.protocol.gate.GateCommand.StopStream;
import io.fenceline.protocol.gate.GateCommand.SubmitRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.raft.GroupDefinition;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.StateMachine;
import io.fenceline.transport.Ack;
import java.util.List;

/**
 * The replicated state machine of one gate shard: the runs, tasks, leases and publications of its
 * flows.
 *
 * <p>Invariants: each (flow, window) has at most one published version; only the holder of a task's
 * current token can publish; a cursor moves only over contiguous windows. State is a function of
 * the log alone. Not thread-safe: its group serializes all calls.
 */
public final class GateMachine implements StateMachine<GateEntry> {
  private static final long MAX_ENTRY_INTERVAL_NANOS = 500 * Times.MILLISECOND;

  private final ReceiptPolicy receiptPolicy;
  private final GateState state;
  private final RunCommands runCommands;
  private final AttemptCommands attemptCommands;
  private final RollUpCommands rollUpCommands;
  private final CommitCommands commitCommands;
  private final CheckpointCommands checkpointCommands;
  private final EvictionCommands evictionCommands;

  /** Not replicated: it only decides when to propose a tick. */
  private long lastEntryNanos;

  public GateMachine(GroupId groupId, KeyValueStore store, ReceiptPolicy receiptPolicy) {
    this.receiptPolicy = receiptPolicy;
    state = new GateState(groupId, store, receiptPolicy);
    var transitions = new TaskTransitions(state);
    runCommands = new RunCommands(state, transitions);
    attemptCommands = new AttemptCommands(state, transitions, runCommands);
    rollUpCommands = new RollUpCommands(state, transitions);
    checkpointCommands = new CheckpointCommands(state, transitions);
    evictionCommands = new EvictionCommands(state);
    commitCommands = new CommitCommands(state, transitions, runCommands, rollUpCommands);
  }

  public static GroupDefinition<GateEntry, GateMachine> defineGroup(
      GroupId groupId, ReceiptPolicy policy) {
    return new GroupDefinition<>(
        groupId, GateEntry.class, store -> new GateMachine(groupId, store, policy));
  }

  @Override
  public GateEntry prepareCommand(GateEntry entry) {
    if (!(entry instanceof GateEntry.Command(GateCommand command))) {
      return entry;
    }
    receiptPolicy.verifyCommand(command);
    return command instanceof CommitOutput commit
        ? new GateEntry.VerifiedCommit(commit.withoutSignatures())
        : entry;
  }

  @Override
  public Object applyCommand(GateEntry entry, LogTime time) {
    lastEntryNanos = time.elapsedNanos();
    attemptCommands.settleOverdueTasks(time);
    return switch (entry) {
      case GateEntry.Command(GateCommand command) -> applyRequest(command, time);
      case GateEntry.VerifiedCommit(CommitOutput commit) ->
          commitCommands.commitOutput(commit, /* isVerified= */ true, time);
      case GateEntry.Renewal(RenewLeases request) -> renewLeases(request, time);
      case GateEntry.StoreStart(RaiseStoreEpoch request) -> state.blobs.raiseStoreEpoch(request);
      case GateEntry.LostBlobDiscard _ -> state.blobs.discardLostBlobs();
      case GateEntry.Dispatch dispatch -> applyDispatch(dispatch, time);
      case GateEntry.StageRejections(var tokens) ->
          recordRejections(AttemptEvent.Type.STAGE_REJECTED, tokens, time);
      case GateEntry.Tier(TierCommand command) -> state.blobs.getTier().applyCommand(command, time);
      case GateEntry.Tick() -> Ack.INSTANCE;
    };
  }

  @Override
  public void flushState() {
    state.flushTables();
  }

  @Override
  public void startTokenEpoch(LogTime time) {
    for (Lease lease : state.leases.listLeases()) {
      attemptCommands.revokeLease(
          new Revocation(lease.fenceToken(), "a new token epoch started"), time);
    }
    state.leases.startTokenEpoch(time);
    state.blobs.getTier().startTokenEpoch(time);
  }

  /** Returns the ledger, for reads only. */
  public BlobLedger getBlobLedger() {
    return state.blobs;
  }

  /**
   * Returns whether the leader should log a tick. After all replicas have restarted, the clock
   * resumes from the last entry, so a quiet shard must log its time or its deadlines would be
   * extended.
   */
  boolean isTickDue(LogTime now) {
    return attemptCommands.hasOverdueTask(now)
        || (attemptCommands.hasRunningTimeout()
            && now.elapsedNanos() - lastEntryNanos >= MAX_ENTRY_INTERVAL_NANOS);
  }

  boolean hasRunCapacity(RunSpec spec, LogTime now) {
    return !runCommands.isFull(spec, now.policy().gate());
  }

  GateState getState() {
    return state;
  }

  private Object applyRequest(GateCommand command, LogTime time) {
    return switch (command) {
      case SubmitRun submission -> runCommands.submitRun(submission, time);
      case CancelRun(RunId runId) -> runCommands.cancelRun(runId, time);
      case StopStream stop -> runCommands.stopStream(stop.runId(), stop.user(), time);
      case RetryRun(RunId runId) -> runCommands.retryRun(runId, time);
      case GateCommand.FencedRunCommand fenced ->
          new RequestFenceTable(state.records, GateKeys.REQUEST_FENCES)
              .applyChange(
                  fenced.token(),
                  findFenceTargets(fenced),
                  () -> applyRequest(fenced.command(), time));
      case GateCommand.SetRevertedGenerations set ->
          state.reverts.setGenerations(set.generations());
      case GateCommand.UnblockRun unblock -> runCommands.unblockRun(unblock, time);
      case GateCommand.FailRun failure -> runCommands.failSupervisedRun(failure, time);
      case CommitOutput commit ->
          commitCommands.commitOutput(commit, /* isVerified= */ false, time);
      case GateCommand.CommitSharedBlob commit -> commitCommands.commitSharedBlob(commit, time);
      case ConfirmWindows confirmation -> commitCommands.confirmWindows(confirmation, time);
      case ConfirmCaughtUp(Lease lease, boolean isInputLate) ->
          attemptCommands.confirmCaughtUp(lease, isInputLate, time);
      case GateCommand.CommitCheckpoint commit -> checkpointCommands.commitCheckpoint(commit, time);
      case FailAttempt failure -> attemptCommands.failAttempt(failure, time);
      case CommitRollUps commit -> rollUpCommands.commitRollUps(commit, time);
      case GateCommand.PinWindows pin -> evictionCommands.pinWindows(pin, time);
      case GateCommand.AcquireEvictionLease request -> evictionCommands.acquireLease(request, time);
      case GateCommand.EvictWindows eviction -> evictionCommands.evictWindows(eviction, time);
      case GateCommand.EvictRestoredWindows eviction ->
          evictionCommands.evictRestoredWindows(eviction, time);
      case GateCommand.CompleteExpiry(RunId runId, long expireTime) -> {
        state.retentions.deleteExpiry(runId, expireTime);
        yield Ack.INSTANCE;
      }
    };
  }

  /** A submission must not undo its owner's later stop or cancellation of the same flow. */
  private FenceTargets findFenceTargets(GateCommand.FencedRunCommand fenced) {
    RunSpec spec =
        fenced.command() instanceof SubmitRun(RunSpec submitted, _)
            ? submitted
            : state.runs.requireRun(fenced.runId()).spec;
    String run = fenced.runId().text();
    String flow = spec.owner() + "\n" + spec.flow().flowId();
    String flowEnd = flow + "\nend";
    return switch (fenced.command()) {
      case SubmitRun _ -> new FenceTargets(List.of(flow), List.of(flowEnd));
      case RetryRun _ -> FenceTargets.of(List.of(run));
      default -> new FenceTargets(List.of(run, flow, flowEnd), List.of(run));
    };
  }

  private Ack applyDispatch(GateEntry.Dispatch dispatch, LogTime time) {
    dispatch.revocations().forEach(revocation -> attemptCommands.revokeLease(revocation, time));
    dispatch.releasedTokens().forEach(attemptCommands::requestRelease);
    dispatch.grants().forEach(grant -> attemptCommands.grantTask(grant, time));
    return Ack.INSTANCE;
  }

  private RenewLeases.Reply renewLeases(RenewLeases request, LogTime time) {
    RenewLeases.Reply reply = state.leases.renewLeases(request, time);
    recordRejections(AttemptEvent.Type.RENEWAL_REJECTED, reply.lostTokens(), time);
    return reply;
  }

  private Ack recordRejections(AttemptEvent.Type type, List<Long> fenceTokens, LogTime time) {
    fenceTokens.forEach(fenceToken -> state.history.recordRejection(type, fenceToken, time));
    return Ack.INSTANCE;
  }
}
