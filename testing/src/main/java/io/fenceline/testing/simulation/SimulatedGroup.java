package io.fenceline.testing.simulation;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.raft.state.GroupListener;
import io.fenceline.raft.state.InMemoryKeyValueStore;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.LoggedCommand;
import io.fenceline.raft.state.Replica;
import io.fenceline.raft.state.ReplicatedGroup;
import io.fenceline.raft.state.StateMachine;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A model of a consensus group: one committed log, and at most one member that can append to it.
 * Members are production {@link Replica}s. They lag, restart from snapshots, and can believe that
 * they lead after they were deposed. The consensus protocol itself is not simulated.
 */
final class SimulatedGroup<C, M extends StateMachine<C>> {
  // Shared, because stack traces would dominate the cost of a simulation.
  @SuppressWarnings("StaticAssignmentOfThrowable")
  static final FencelineException UNKNOWN_OUTCOME =
      new FencelineException(ErrorCode.TIMEOUT, "The outcome is unknown");

  @SuppressWarnings("StaticAssignmentOfThrowable")
  static final FencelineException NOT_LEADER =
      new FencelineException(ErrorCode.NOT_LEADER, "The member does not lead");

  /** Sees each entry that the leader applied without a rejection. */
  interface LogObserver<C> {
    void onAccepted(C command, Object reply, LogTime time);
  }

  private record Proposal(byte[] entry, CompletableFuture<Object> reply) {}

  private final GroupId groupId;
  private final EventLoop loop;
  private final Class<C> commandType;
  private final Function<KeyValueStore, M> machineFactory;
  private final LogObserver<C> observer;
  private final List<LoggedCommand<C>> log = new ArrayList<>();
  private final Map<NodeId, Member> members = new LinkedHashMap<>();
  private @Nullable Member leader;
  private final Map<Long, Long> commitNanosByWallTime = new HashMap<>();
  private LogTime lastEntryTime = LogTime.ZERO;
  private long leaderSeenNanos;
  private long leaderlessNanos;

  SimulatedGroup(
      GroupId groupId,
      EventLoop loop,
      Class<C> commandType,
      Function<KeyValueStore, M> machineFactory,
      LogObserver<C> observer) {
    this.groupId = groupId;
    this.loop = loop;
    this.commandType = commandType;
    this.machineFactory = machineFactory;
    this.observer = observer;
    loop.schedule(Times.MILLISECOND, this::superviseLeader);
  }

  /** Replaces the member on {@code process} with one that starts from its latest snapshot. */
  ReplicatedGroup<C, M> startMember(SimulatedProcess process) {
    var member = new Member(process, members.get(process.nodeId));
    members.put(process.nodeId, member);
    return member;
  }

  /** Returns an upper bound of the total time during which no entry could be committed. */
  long getLeaderlessNanos() {
    return leaderlessNanos;
  }

  /** Returns the true time at which the entry with that logged wall time was committed. */
  long getCommitNanos(long wallNanos) {
    return requireNonNull(commitNanosByWallTime.get(wallNanos));
  }

  GroupId getGroupId() {
    return groupId;
  }

  List<byte[]> encodeLog() {
    return log.stream().map(LoggedCommand::encode).toList();
  }

  int getEntryCount() {
    return log.size();
  }

  void deposeLeader() {
    Member deposed = leader;
    leader = null;
    if (deposed != null) {
      deposed.process.scheduleFor(
          deposed.incarnation, loop.drawDuration(1, 1_500), deposed::stepDownIfDeposed);
    }
  }

  boolean doReplicasAgree() {
    return members.values().stream().map(Member::hashState).distinct().count() == 1;
  }

  private void superviseLeader() {
    if (leader == null || !leader.isHealthy()) {
      leaderlessNanos += loop.getNowNanos() - leaderSeenNanos;
      deposeLeader();
      List<Member> candidates = members.values().stream().filter(Member::isHealthy).toList();
      if (!candidates.isEmpty()) {
        loop.drawElement(candidates).becomeLeader();
      }
    }
    if (leader != null) {
      leader.sendHeartbeats();
    }
    leaderSeenNanos = loop.getNowNanos();
    loop.schedule(loop.drawDuration(300, 900), this::superviseLeader);
  }

  private final class Member implements ReplicatedGroup<C, M> {
    private final SimulatedProcess process;
    private final long incarnation;
    private final InMemoryKeyValueStore store;
    private final Replica<C, M> replica;
    private final List<Proposal> proposals = new ArrayList<>();
    private InMemoryKeyValueStore snapshot = new InMemoryKeyValueStore();
    private int snapshotEntryCount;
    private int appliedEntryCount;

    Member(SimulatedProcess process, @Nullable Member predecessor) {
      this.process = process;
      incarnation = process.getIncarnation();
      if (predecessor != null) {
        snapshot = predecessor.snapshot;
        snapshotEntryCount = predecessor.snapshotEntryCount;
      }
      store = snapshot.createCopy();
      appliedEntryCount = snapshotEntryCount;
      replica = new Replica<>(store, machineFactory, process);
    }

    @Override
    public GroupId getGroupId() {
      return groupId;
    }

    @Override
    public CompletableFuture<Object> propose(C command) {
      return isLeader()
          ? replica.proposeCommand(command, this::appendEntry)
          : CompletableFuture.failedFuture(NOT_LEADER);
    }

    private CompletableFuture<Object> appendEntry(byte[] entry) {
      if (proposals.isEmpty()) {
        process.schedule(loop.drawDuration(1, 30), this::commitProposals);
      }
      proposals.add(new Proposal(entry, new CompletableFuture<>()));
      return proposals.getLast().reply();
    }

    @Override
    public <R> CompletableFuture<R> read(Query<M, R> query) {
      var hasQuorum = new CompletableFuture<Boolean>();
      process.schedule(loop.drawDuration(0.2, 5), () -> hasQuorum.complete(hasQuorum()));
      return hasQuorum.thenCompose(isConfirmed ->
          isConfirmed
              ? CompletableFuture.completedFuture(readLocal(query))
              : CompletableFuture.failedFuture(NOT_LEADER));
    }

    @Override
    public <R> R readLocal(Query<M, R> query) {
      return replica.executeQuery(query);
    }

    @Override
    public boolean isLeader() {
      return replica.isLeader();
    }

    @Override
    public void addListener(GroupListener<M> listener) {
      replica.addListener(listener);
    }

    private boolean isHealthy() {
      return process.isHealthy() && process.getIncarnation() == incarnation;
    }

    private boolean hasQuorum() {
      return equals(leader) && isHealthy();
    }

    private void becomeLeader() {
      stepDownIfDeposed();
      applyCommittedEntries();
      // As in production, votes carry the voters' elapsed times.
      members.values().stream()
          .filter(Member::isHealthy)
          .forEach(
              voter -> replica.advanceElapsedTime(voter.replica.getCurrentTime().elapsedNanos()));
      leader = this;
      replica.setLeader(true);
    }

    /** As in production, heartbeats carry the leader's elapsed time. */
    private void sendHeartbeats() {
      long elapsedNanos = replica.getCurrentTime().elapsedNanos();
      members.values().stream()
          .filter(Member::isHealthy)
          .forEach(member -> member.replica.setElapsedTime(elapsedNanos));
    }

    private void stepDownIfDeposed() {
      if (!equals(leader)) {
        replica.setLeader(false);
        commitProposals();
      }
    }

    private void commitProposals() {
      List<Proposal> batch = List.copyOf(proposals);
      proposals.clear();
      if (!hasQuorum() || batch.isEmpty()) {
        batch.forEach(proposal -> proposal.reply().completeExceptionally(UNKNOWN_OUTCOME));
        return;
      }
      List<Runnable> replies = batch.stream().map(this::applyProposal).toList();
      finishBatch();
      members
          .values()
          .forEach(member ->
              member.process.schedule(loop.drawDuration(1, 200), member::applyCommittedEntries));
      replies.forEach(Runnable::run);
    }

    private Runnable applyProposal(Proposal proposal) {
      LoggedCommand<C> entry = LoggedCommand.decode(ByteBuffer.wrap(proposal.entry()), commandType);
      log.add(entry);
      lastEntryTime = lastEntryTime.advanceTo(entry.time());
      commitNanosByWallTime.put(lastEntryTime.wallNanos(), loop.getNowNanos());
      appliedEntryCount++;
      try {
        Object reply = replica.applyEntry(entry);
        observer.onAccepted(requireNonNull(entry.command()), reply, entry.time());
        return () -> proposal.reply().complete(reply);
      } catch (FencelineException rejection) {
        return () -> proposal.reply().completeExceptionally(rejection);
      }
    }

    private void applyCommittedEntries() {
      if (appliedEntryCount == log.size()) {
        return;
      }
      while (appliedEntryCount < log.size()) {
        try {
          replica.applyEntry(log.get(appliedEntryCount++));
        } catch (FencelineException _) {
          // The leader has already sent this rejection to the proposer.
        }
      }
      finishBatch();
    }

    private void finishBatch() {
      replica.finishBatch();
      if (loop.drawBoolean(0.05)) {
        replica.flushState();
        snapshot = store.createCopy();
        snapshotEntryCount = appliedEntryCount;
      }
    }

    private ContentHash hashState() {
      applyCommittedEntries();
      replica.flushState();
      MessageDigest digest = ContentHash.createDigest();
      store.scan(
          new byte[0],
          new byte[] {-1},
          entry -> {
            digest.update(entry.key());
            digest.update(entry.value());
            return true;
          });
      return ContentHash.fromDigest(digest);
    }
  }
}
