package io.fenceline.coordinator.gate;

import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.WatchWork;
import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.FencedGroup;
import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.FencingProtocol.CheckTokens;
import io.fenceline.protocol.blob.FencingProtocol.GetVerdicts;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.GateBatch.ReadRuns;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateCommand.FailAttempt;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunTrace;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.protocol.lease.RenewLeases;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.raft.state.GroupListener;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.ReplicatedGroup;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests to one replica of a gate shard. Has no threads, never blocks, and is
 * thread-safe.
 */
public final class GateShard implements FencedGroup {
  private static final Logger LOGGER = LoggerFactory.getLogger(GateShard.class);

  private final ReplicatedGroup<GateEntry, GateMachine> group;
  private final RunWatches runWatches = new RunWatches();
  private final RunTraces runTraces = new RunTraces();
  private final AtomicBoolean isTickInFlight = new AtomicBoolean();

  /** Non-null while this replica leads. Guarded by the group's lock. */
  private @Nullable LongPolls longPolls;

  public GateShard(ReplicatedGroup<GateEntry, GateMachine> group) {
    this.group = group;
    group.addListener(new LeadershipListener());
    group.addListener(runWatches);
  }

  /** Answers any request to this shard. A rejection can also be thrown. */
  public CompletableFuture<?> handleRequest(GroupRequest<?> request) {
    return switch (request) {
      case GateCommand command -> applyCommand(command);
      case GateQuery query -> answerQuery(query);

      case ReadRuns batch ->
          group
              .read((machine, now) -> runWatches.readRuns(machine, batch, now))
              .thenCompose(reply -> reply);
      case RunTrace.GetRunTrace(RunId runId) ->
          group.read((machine, _) -> runTraces.readTrace(machine.getState(), runId));
      case RunTrace.ReportDownload report -> recordDownload(report);
      case WatchWork watch -> watchWork(watch);
      case DispatchWork dispatch -> dispatchWork(dispatch);
      case RenewLeases renewal -> renewLeases(renewal);
      case RaiseStoreEpoch raise -> raiseStoreEpoch(raise);
      case CheckTokens check -> checkTokens(check);
      case GetVerdicts query -> getVerdicts(query);
      default ->
          throw new IllegalArgumentException(
              "A gate shard does not answer " + request.getClass().getSimpleName());
    };
  }

  private CompletableFuture<Object> applyCommand(GateCommand command) {
    if (command instanceof FailAttempt(Lease lease, RunFailure failure)
        && failure.errorCode() == ErrorCode.HASH_MISMATCH) {
      LOGGER.error(
          "The attempt with {} computed a result that differs from the published one: {}",
          lease,
          failure.message());
    }
    CompletableFuture<Object> reply = group.propose(new GateEntry.Command(command));
    if (command instanceof GateCommand.SubmitRun(RunSpec spec, _) && !reply.isDone()) {
      announceRun(spec, reply);
    }
    return reply;
  }

  /** The submission has been proposed, so it precedes every grant that this causes in the log. */
  private void announceRun(RunSpec spec, CompletableFuture<Object> reply) {
    Optional<LongPolls> announcer =
        group.readLocal((machine, now) ->
            Optional.ofNullable(longPolls)
                .filter(
                    polls -> machine.hasRunCapacity(spec, now) && polls.announceRun(spec, now)));
    announcer.ifPresent(polls ->
        reply.whenComplete((_, _) ->
            group.readLocal((_, now) -> {
              if (polls.equals(longPolls)) {
                polls.settleAnnouncement(spec.runId(), now);
              }
              return true;
            })));
  }

  private CompletableFuture<Object> answerQuery(GateQuery query) {
    if (GateReader.getWaitNanos(query) == 0) {
      return group.read((machine, _) -> GateReader.evaluateQuery(machine.getState(), query));
    }
    return group
        .read((_, now) -> requireLongPolls().answerQuery(query, now))
        .thenCompose(reply -> reply);
  }

  /** Reads without a quorum, because the scheduler's view is only advisory. */
  private CompletableFuture<Object> watchWork(WatchWork request) {
    return group.readLocal((_, now) -> requireLongPolls().watchWork(request.cursor(), now));
  }

  private CompletableFuture<Object> recordDownload(RunTrace.ReportDownload report) {
    if (!group.isLeader()) {
      throw createNotLeaderException();
    }
    return CompletableFuture.completedFuture(
        group.readLocal((_, _) -> runTraces.recordDownload(report)));
  }

  private CompletableFuture<Object> dispatchWork(DispatchWork request) {
    return group
        .propose(
            new GateEntry.Dispatch(
                request.grants(), request.revocations(), request.releasedTokens()))
        .thenApply(
            _ -> group.readLocal((_, now) -> requireLongPolls().readUnacknowledgedEvents(now)));
  }

  @Override
  public CompletableFuture<?> renewLeases(RenewLeases request) {
    return group.propose(new GateEntry.Renewal(request));
  }

  @Override
  public CompletableFuture<?> raiseStoreEpoch(RaiseStoreEpoch request) {
    return group.propose(new GateEntry.StoreStart(request));
  }

  @Override
  public CompletableFuture<?> discardLostBlobs() {
    return group.propose(new GateEntry.LostBlobDiscard());
  }

  @Override
  public CompletableFuture<?> checkTokens(CheckTokens request) {
    return group.read((machine, now) -> {
      GateState state = machine.getState();
      List<Long> fencedTokens =
          request.blobIds().stream()
              .map(BlobId::fenceToken)
              .filter(state.history::isFenced)
              .toList();
      if (!fencedTokens.isEmpty()) {
        group.propose(new GateEntry.StageRejections(fencedTokens));
      }
      return state.leases.checkTokens(request.blobIds(), now);
    });
  }

  @Override
  public CompletableFuture<?> readLedger(BiFunction<BlobLedger, LogTime, Object> query) {
    return group.read((machine, now) -> query.apply(machine.getBlobLedger(), now));
  }

  @Override
  public CompletableFuture<?> applyTierCommand(TierCommand command) {
    return group.propose(new GateEntry.Tier(command));
  }

  /** Ends expired long polls, and logs a tick if one is due. Call it periodically. */
  public void checkTimeouts() {
    boolean isTickDue =
        group.isLeader()
            && group.readLocal((machine, now) -> {
              if (longPolls != null) {
                longPolls.answerExpiredRequests(now);
                runWatches.answerWatches(machine, now);
              }
              return machine.isTickDue(now);
            });
    if (isTickDue && isTickInFlight.compareAndSet(false, true)) {
      group.propose(new GateEntry.Tick()).whenComplete((_, _) -> isTickInFlight.set(false));
    }
  }

  private LongPolls requireLongPolls() {
    if (longPolls == null) {
      throw createNotLeaderException();
    }
    return longPolls;
  }

  private FencelineException createNotLeaderException() {
    return new FencelineException(
        ErrorCode.NOT_LEADER, "This coordinator does not lead " + group.getGroupId());
  }

  private final class LeadershipListener implements GroupListener<GateMachine> {
    @Override
    public void onLeadershipAcquired(GateMachine machine, LogTime now) {
      longPolls = new LongPolls(machine.getState(), now.wallNanos() + now.elapsedNanos());
      machine.getState().observer = longPolls;
    }

    @Override
    public void onLeadershipLost() {
      LongPolls closing = longPolls;
      longPolls = null;
      if (closing != null) {
        closing.close(createNotLeaderException());
      }
    }

    @Override
    public void onEntriesApplied(GateMachine machine, LogTime now) {
      requireLongPolls().takeEndedRuns().forEach(run -> runTraces.recordEnd(run, now));
      requireLongPolls().answerReadyRequests(now);
    }
  }
}
