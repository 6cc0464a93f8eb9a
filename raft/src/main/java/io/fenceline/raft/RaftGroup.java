package io.fenceline.raft;

import com.alipay.sofa.jraft.entity.Task;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.LogOffset;
import io.fenceline.raft.state.GroupListener;
import io.fenceline.raft.state.HistoryPosition;
import io.fenceline.raft.state.LogCutoffs;
import io.fenceline.raft.state.LoggedCommand;
import io.fenceline.raft.state.Replica;
import io.fenceline.raft.state.ReplicatedGroup;
import io.fenceline.raft.state.StateMachine;
import io.fenceline.transport.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One replica of a {@link ReplicatedGroup} on SOFAJRaft: its proposals and reads. Thread-safe. */
public final class RaftGroup<C, M extends StateMachine<C>> implements ReplicatedGroup<C, M> {
  private final GroupId groupId;
  private final LogApplier<C, M> applier;
  private final Replica<C, M> replica;
  private final RaftMember member;
  private final HostResources host;
  private final ProposalQueue proposals;

  /** Confined to the supervisor's thread. */
  private CompletableFuture<?> branchUpdate = CompletableFuture.completedFuture(true);

  RaftGroup(GroupDefinition<C, M> definition, HostResources host) {
    this.host = host;
    groupId = definition.groupId();
    proposals = new ProposalQueue(groupId, this::appendEntry);
    applier =
        new LogApplier<>(
            definition,
            host.directory().getStateDirectory(groupId),
            host.clock(),
            this::handleElection);
    replica = applier.getReplica();
    member = new RaftMember(groupId, host, applier);
  }

  public RaftMember getMember() {
    return member;
  }

  /** Writes the applied state into the new directory {@code checkpoint}, and returns its end. */
  public LogOffset createCheckpoint(Path checkpoint) {
    return applier.createCheckpoint(checkpoint);
  }

  @Override
  public GroupId getGroupId() {
    return groupId;
  }

  @Override
  public CompletableFuture<Object> propose(C command) {
    return isLeader()
        ? logCommand(command)
        : CompletableFuture.failedFuture(createNotLeaderError());
  }

  /**
   * Needs no commit index: only leaders reply, each after applying, and this one applied the
   * entries of earlier terms before it started leading.
   */
  @Override
  public <R> CompletableFuture<R> read(Query<M, R> query) {
    long term = applier.getLeaderTerm();
    if (!isLeader()) {
      return CompletableFuture.failedFuture(createNotLeaderError());
    }
    return confirmTerm(term)
        .thenApply(isConfirmed ->
            readLocal((machine, now) -> {
              if (!isConfirmed || !isLeader()) {
                throw createNotLeaderError();
              }
              return query.execute(machine, now);
            }));
  }

  @Override
  public <R> R readLocal(Query<M, R> query) {
    return applier.callExclusively(() -> replica.executeQuery(query));
  }

  @Override
  public boolean isLeader() {
    return replica.isLeader();
  }

  @Override
  public void addListener(GroupListener<M> listener) {
    applier.runExclusively(() -> replica.addListener(listener));
  }

  /** Returns the id of the applied state's restore, or 0. */
  public long getRestoreId() {
    return Objects.requireNonNullElse(replica.getLineage().restoreId(), 0L);
  }

  /** Returns the level of the commands that it would log now. */
  public int getFeatureLevel() {
    return replica.getCurrentTime().policy().featureLevel();
  }

  /** Raises the group to this release's level with the command that {@code proposal} commits. */
  public void raiseFeatureLevel(Runnable proposal) {
    replica.getPolicySelector().raiseLevel(proposal);
  }

  public List<Long> getBranchIds() {
    return replica.getLineage().branchIds();
  }

  CompletableFuture<LogCutoffs> readCutoffs() {
    return read((_, _) -> replica.readCutoffs());
  }

  CompletableFuture<Boolean> containsPosition(HistoryPosition position) {
    return read((_, _) -> replica.containsPosition(position));
  }

  /** Starts a branch if the group has begun or ceased to have a sole voter. */
  void updateBranch() {
    if (isLeader()
        && branchUpdate.isDone()
        && hasSoleVoter() != replica.getLineage().hasSoleVoter()) {
      branchUpdate = logBranchStart();
    }
  }

  /** Returns the ids of the applied state's history, restore and branches. */
  List<Long> getIdentity() {
    return replica.getLineage().getIdentity();
  }

  private CompletableFuture<Object> logCommand(@Nullable C command) {
    return replica.proposeCommand(
        command, bytes -> proposals.addCommand(bytes, applier.getLeaderTerm()));
  }

  boolean hasSoleVoter() {
    return member.listMembers().size() == 1;
  }

  private CompletableFuture<Object> logBranchStart() {
    return proposals.addCommand(
        new LoggedCommand<C>(replica.getCurrentTime(), null, hasSoleVoter(), false).encode(),
        applier.getLeaderTerm());
  }

  /** The queue keeps the order, so no request has to wait for this command. */
  private void logTermStart(long term) {
    if (applier.callExclusively(replica::getPosition).termId() != 0) {
      var _ =
          proposals.addCommand(
              new LoggedCommand<C>(replica.getCurrentTime(), null, null, true).encode(), term);
    }
  }

  private void appendEntry(Task task) {
    member.appendEntry(task);
  }

  private CompletableFuture<Boolean> confirmTerm(long term) {
    List<Address> peers = new ArrayList<>(member.listMembers());
    int requiredCount = peers.size() / 2 + 1;
    if (peers.remove(host.address()) && member.getKnownTerm() == term) {
      requiredCount--;
    }
    return host.leadershipCheck().confirmTerm(groupId, term, peers, requiredCount);
  }

  /**
   * After a forced recovery or restore, a token epoch is committed before any request is served. So
   * is the branch of a sole voter.
   */
  private void handleElection(long term) {
    if (!member.getMetaStorage().isTokenEpochPending()
        && !replica.getLineage().isTokenEpochPending()) {
      startLeading(term);
      return;
    }
    logCommand(null)
        .thenRun(() -> {
          member.getMetaStorage().setTokenEpochPending(false);
          startLeading(term);
        });
  }

  private void startLeading(long term) {
    if (hasSoleVoter()) {
      logBranchStart().thenRun(() -> applier.startLeading(term));
    } else {
      logTermStart(term);
      applier.startLeading(term);
    }
  }

  private FencelineException createNotLeaderError() {
    return new FencelineException(
        ErrorCode.NOT_LEADER, "This coordinator does not lead " + groupId);
  }
}
