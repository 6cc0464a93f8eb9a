package io.fenceline.coordinator.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.entity.Task;
import io.fenceline.coordinator.state.GroupListener;
import io.fenceline.coordinator.state.LoggedCommand;
import io.fenceline.coordinator.state.Replica;
import io.fenceline.coordinator.state.ReplicatedGroup;
import io.fenceline.coordinator.state.StateMachine;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** One replica of a {@link ReplicatedGroup} on SOFAJRaft: its proposals and reads. Thread-safe. */
public final class RaftGroup<C, M extends StateMachine<C>> implements ReplicatedGroup<C, M> {
  private static final int MAX_ENTRY_BYTE_COUNT = 16 << 20;
  private static final long READ_TIMEOUT_MILLIS = 5_000;

  private final GroupId groupId;
  private final LogApplier<C, M> applier;
  private final Replica<C, M> replica;
  private final RaftMember member;
  private final Semaphore proposalPermits = new Semaphore(GroupOptions.MAX_PENDING_REQUEST_COUNT);
  private final ReadBatcher readBatcher = new ReadBatcher(this::confirmLeadership);

  RaftGroup(GroupDefinition<C, M> definition, HostResources host) {
    groupId = definition.groupId();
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

  /** Writes the applied state into the new directory {@code checkpoint}. */
  public void createCheckpoint(Path checkpoint) {
    applier.createCheckpoint(checkpoint);
  }

  @Override
  public GroupId getGroupId() {
    return groupId;
  }

  @Override
  public CompletableFuture<Object> propose(C command) {
    return isLeader()
        ? appendEntry(command)
        : CompletableFuture.failedFuture(createNotLeaderError());
  }

  @Override
  public <R> CompletableFuture<R> read(Query<M, R> query) {
    if (!isLeader()) {
      return CompletableFuture.failedFuture(createNotLeaderError());
    }
    return readBatcher.scheduleRead(() ->
        readLocal((machine, now) -> {
          if (!isLeader()) {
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

  private CompletableFuture<Object> appendEntry(@Nullable C command) {
    byte[] entry = new LoggedCommand<>(replica.getCurrentTime(), command).encode();
    if (entry.length > MAX_ENTRY_BYTE_COUNT) {
      return CompletableFuture.failedFuture(
          new FencelineException(
              ErrorCode.LIMIT_EXCEEDED,
              "A command of %d bytes exceeds the limit of %d"
                  .formatted(entry.length, MAX_ENTRY_BYTE_COUNT)));
    }
    if (!proposalPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new FencelineException(
              ErrorCode.OVERLOADED,
              "Group %s has %d pending commands"
                  .formatted(groupId, GroupOptions.MAX_PENDING_REQUEST_COUNT)));
    }
    var proposal = new Proposal(groupId, new CompletableFuture<>());
    proposal.reply().whenComplete((_, _) -> proposalPermits.release());
    try {
      member.getNode().apply(new Task(ByteBuffer.wrap(entry), proposal, applier.getLeaderTerm()));
    } catch (IllegalStateException shuttingDown) {
      proposal.reply().completeExceptionally(createNotLeaderError());
    }
    return proposal.reply();
  }

  /** Completes once a quorum has confirmed the leadership and the commit index is applied. */
  private CompletableFuture<Long> confirmLeadership() {
    var readIndex = new CompletableFuture<Long>();
    var done =
        new ReadIndexClosure(READ_TIMEOUT_MILLIS) {
          @Override
          public void run(Status status, long index, byte[] context) {
            if (status.isOk()) {
              readIndex.complete(index);
            } else {
              readIndex.completeExceptionally(createNotLeaderError());
            }
          }
        };
    try {
      member.getNode().readIndex(new byte[0], done);
    } catch (IllegalStateException shuttingDown) {
      readIndex.completeExceptionally(createNotLeaderError());
    }
    return readIndex;
  }

  /** After a forced recovery, the new token epoch is committed before any request is served. */
  private void handleElection(long term) {
    if (!member.getMetaStorage().isTokenEpochPending()) {
      applier.startLeading(term);
      return;
    }
    appendEntry(null)
        .thenRun(() -> {
          member.getMetaStorage().setTokenEpochPending(false);
          applier.startLeading(term);
        });
  }

  private FencelineException createNotLeaderError() {
    return new FencelineException(
        ErrorCode.NOT_LEADER, "This coordinator does not lead " + groupId);
  }
}
