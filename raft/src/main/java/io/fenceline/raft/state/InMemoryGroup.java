package io.fenceline.raft.state;

import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A group of one replica without threads or files. Commands pass through the log encoding. A
 * proposal is applied before the outermost call into the group returns. Thread-safe.
 */
public final class InMemoryGroup<C, M extends StateMachine<C>> implements ReplicatedGroup<C, M> {
  private record Proposal(byte[] entry, CompletableFuture<Object> reply) {}

  private final GroupId groupId;
  private final Class<C> commandType;
  private final KeyValueStore store = new InMemoryKeyValueStore();
  private final Replica<C, M> replica;
  private final Queue<Proposal> proposals = new ArrayDeque<>();
  private int callDepth;

  /** Creates a group whose replica leads. */
  public InMemoryGroup(
      GroupId groupId,
      Class<C> commandType,
      Function<KeyValueStore, M> machineFactory,
      TimeSource timeSource) {
    this.groupId = groupId;
    this.commandType = commandType;
    replica = new Replica<>(store, machineFactory, timeSource);
    replica.setLeader(true);
  }

  /** Imitates a failover: ends leadership, rebuilds the machine from its store and leads again. */
  public void restartReplica() {
    runExclusively(() -> {
      replica.setLeader(false);
      replica.flushState();
      replica.loadState(store);
      replica.setLeader(true);
      return this;
    });
  }

  @Override
  public GroupId getGroupId() {
    return groupId;
  }

  @Override
  public CompletableFuture<Object> propose(C command) {
    return replica.proposeCommand(command, this::appendEntry);
  }

  private CompletableFuture<Object> appendEntry(byte[] entry) {
    var reply = new CompletableFuture<Object>();
    runExclusively(() -> proposals.add(new Proposal(entry, reply)));
    return reply;
  }

  @Override
  public <R> CompletableFuture<R> read(Query<M, R> query) {
    return CompletableFuture.supplyAsync(() -> readLocal(query), Runnable::run);
  }

  @Override
  public <R> R readLocal(Query<M, R> query) {
    return runExclusively(() -> replica.executeQuery(query));
  }

  @Override
  public boolean isLeader() {
    return replica.isLeader();
  }

  @Override
  public void addListener(GroupListener<M> listener) {
    runExclusively(() -> {
      replica.addListener(listener);
      return this;
    });
  }

  private synchronized <R> R runExclusively(Supplier<R> action) {
    callDepth++;
    try {
      return action.get();
    } finally {
      while (callDepth == 1 && !proposals.isEmpty()) {
        applyProposal(proposals.remove());
      }
      callDepth--;
    }
  }

  private void applyProposal(Proposal proposal) {
    try {
      Object reply =
          replica.applyEntry(LoggedCommand.decode(ByteBuffer.wrap(proposal.entry()), commandType));
      replica.finishBatch();
      proposal.reply().complete(reply);
    } catch (FencelineException rejection) {
      replica.finishBatch();
      proposal.reply().completeExceptionally(rejection);
    }
  }
}
