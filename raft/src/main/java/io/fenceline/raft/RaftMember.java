package io.fenceline.raft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.Message;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.AdminProtocol.LogPage;
import io.fenceline.raft.storage.GroupLogStorage;
import io.fenceline.raft.storage.GroupMetaStorage;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.raft.storage.RaftSnapshots;
import io.fenceline.raft.storage.StorageException;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One replica's JRaft node: its life cycle, elections and membership. Thread-safe. */
public final class RaftMember implements LocalReplica {
  /** Exceeds the number of elections that lost members can have held without a survivor. */
  static final long RECOVERY_TERM_STEP = 1_000_000;

  private final GroupId groupId;
  private final HostResources host;
  private final LogApplier<?, ?> applier;
  private final GroupLogStorage logStorage;
  private final GroupMetaStorage metaStorage;
  private final VoteGate gate;
  private final NodeImpl node;
  private final RaftEndpoint endpoint;
  private final GroupOptions options;
  private final GroupRecovery recovery;
  private final SnapshotVerifier snapshotVerifier;
  private boolean isStopped;

  /** Whether a forced recovery in this process has left this replica as the sole voter. */
  private volatile boolean isForcedSoleVoter;

  RaftMember(GroupId groupId, HostResources host, LogApplier<?, ?> applier) {
    this.groupId = groupId;
    this.host = host;
    this.applier = applier;
    logStorage = new GroupLogStorage(host.logDatabase(), groupId);
    gate = new VoteGate(host.directory().hasQuarantinedState());
    // JRaft elects a sole voter without any message that the gate could refuse.
    metaStorage =
        new GroupMetaStorage(
            host.logDatabase(),
            groupId,
            () ->
                !host.soleVoterPolicy().hasConfiguredPeers()
                    || gate.getPhase() == VoteGate.Phase.OPEN);
    var logCopier = new LogCopier(this, host.transport()::send, Thread::startVirtualThread);
    recovery = new GroupRecovery(this, logCopier, host.soleVoterPolicy()::listAwaitedPeers);
    node =
        new NodeImpl(groupId.toString(), toPeerId(host.address())) {
          @Override
          public @Nullable Message handleAppendEntriesRequest(
              AppendEntriesRequest request, RpcRequestClosure done) {
            return logCopier.observeAppend(
                request, () -> super.handleAppendEntriesRequest(request, done));
          }
        };
    endpoint =
        new RaftEndpoint(
            groupId, node, gate, applier.getReplica(), host.transport(), metaStorage::getTerm);
    options =
        new GroupOptions(
            endpoint, logStorage, metaStorage, host.directory().getSnapshotDirectory(groupId));
    snapshotVerifier =
        new SnapshotVerifier(options.getSnapshotStorage()::open, endpoint::pollSnapshotRefusal);
  }

  /** Returns the voters in the last configuration of this replica's log. */
  public List<Address> listMembers() {
    return node.getCurrentConf().listPeers().stream()
        .map(peer -> new Address(peer.getIp(), peer.getPort()))
        .toList();
  }

  /** Changes the voters by joint consensus, after new ones have caught up. Needs the leader. */
  public CompletableFuture<Ack> changeMembers(Collection<Address> members) {
    ReplicaState self = getState();
    if (self.members().size() == 1 && !self.members().containsAll(members)) {
      host.soleVoterPolicy().checkGrowth(members, isForcedSoleVoter);
    }
    return CompletableFuture.allOf(
            members.stream()
                .filter(member -> self.hasForcedRecovery() && !self.members().contains(member))
                .map(member ->
                    host.transport()
                        .send(member, new PeerMonitor.ProbeHost(null))
                        .thenAcceptAsync(
                            state ->
                                checkNoLostEntries(self, state.replicas().get(groupId.index())),
                            Thread::startVirtualThread))
                .toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> changeMembersUnchecked(members));
  }

  /** Raft cannot remove an entry that a replica has applied, but a forced recovery can lose it. */
  private void checkNoLostEntries(ReplicaState self, ReplicaState added) {
    LogPosition position = added.lastPosition();
    if (!added.precedesRecoveryOf(self)) {
      return;
    }
    LogEntry entry = logStorage.getEntry(position.index());
    if (entry == null || entry.getId().getTerm() != position.term()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The coordinator at %s may have entries of %s that a forced recovery lost. Start it on an empty disk"
              .formatted(added.address(), groupId));
    }
  }

  /**
   * As {@link #changeMembers}, for the survivors of a forced recovery, which kept the newest log.
   */
  public CompletableFuture<Ack> changeMembersUnchecked(Collection<Address> members) {
    var result = new CompletableFuture<Ack>();
    node.changePeers(
        toConfiguration(members),
        status -> {
          if (status.isOk()) {
            if (members.size() > 1) {
              isForcedSoleVoter = false;
            }
            result.complete(Ack.INSTANCE);
          } else {
            result.completeExceptionally(
                new FencelineException(
                    ErrorCode.UNAVAILABLE,
                    "Cannot change the members of %s to %s: %s"
                        .formatted(groupId, members, status.getErrorMsg())));
          }
        });
    return result;
  }

  /** Makes this replica the group's only member. Entries that it lacks are lost. */
  public void forceSoleMembership() {
    metaStorage.setTokenEpochPending(true);
    adoptTerm(metaStorage.getTerm() + RECOVERY_TERM_STEP);
    gate.forceOpen();
    Status status = node.resetPeers(toConfiguration(List.of(host.address())));
    if (!status.isOk()) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "Cannot reset the members of %s: %s".formatted(groupId, status));
    }
    isForcedSoleVoter = true;
    startElection();
  }

  void startNode() {
    logStorage.verifyEntryCount();
    RaftSnapshots.verifyNewestSnapshot(host.directory().getSnapshotDirectory(groupId));
    options.setFsm(applier);
    if (host.founders().contains(host.address())) {
      options.setInitialConf(toConfiguration(host.founders()));
    }
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    if (!node.init(options)) {
      throw new StorageException(
          "The snapshot and log of %s are inconsistent".formatted(groupId), true, null);
    }
    applier.markStarted();
  }

  /** Fails the proposal of {@code task} after {@link #stopNode}, when JRaft would throw. */
  synchronized void appendEntry(Task task) {
    if (isStopped) {
      var status = new Status(RaftError.ENODESHUTDOWN, "The coordinator is shutting down");
      Thread.startVirtualThread(() -> task.getDone().run(status));
    } else {
      node.apply(task);
    }
  }

  void stopNode() {
    synchronized (this) {
      isStopped = true;
    }
    node.shutdown();
    try {
      node.join();
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
    applier.closeStore();
  }

  /** Returns whether the vote gate is open and the group has a leader. */
  boolean isSettled() {
    return gate.getPhase() == VoteGate.Phase.OPEN
        && (node.isLeader(false) || endpoint.hasLeaderContact());
  }

  @Override
  public ReplicaState getState() {
    VoteGate.Phase phase = gate.getPhase();
    long term = metaStorage.getTerm();
    State state = node.getNodeState();
    boolean isLeader = state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
    // A leader replicates entries before they are on its own disk.
    LogPosition sentPosition =
        isLeader ? new LogPosition(term, node.getLastLogIndex()) : LogPosition.EMPTY;
    LogPosition lastPosition =
        Collections.max(
            List.of(sentPosition, logStorage.getLastPosition(), applier.getSnapshotPosition()));
    boolean hasLeader =
        state == State.STATE_LEADER
            || state == State.STATE_CANDIDATE
            || endpoint.hasLeaderContact();
    return new ReplicaState(
        host.address(),
        phase,
        term,
        lastPosition,
        listMembers(),
        isLeader,
        hasLeader,
        applier.getReplica().getCurrentTime().elapsedNanos());
  }

  @Override
  public long getTerm() {
    return metaStorage.getTerm();
  }

  @Override
  public long getCommittedIndex() {
    return node.getLastCommittedIndex();
  }

  /** Reads about {@code maxByteCount} of the committed entries that the leader has stored. */
  public LogPage readCommittedEntries(long fromIndex, int maxByteCount) {
    long committedIndex = getCommittedIndex();
    if (fromIndex > committedIndex + 1) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND,
          "The log of %s ends at index %d, before fromIndex=%d"
              .formatted(groupId, committedIndex, fromIndex));
    }
    LogPosition last = logStorage.getLastPosition();
    // The stored log is the leader's only once it has an entry of this term.
    long storedIndex = last.term() == getTerm() ? Math.min(committedIndex, last.index()) : 0;
    List<byte[]> entries = new ArrayList<>();
    for (long byteCount = 0;
        fromIndex + entries.size() <= storedIndex && byteCount < maxByteCount;
        byteCount += 1 + entries.getLast().length) {
      LogEntry entry = logStorage.getEntry(fromIndex + entries.size());
      if (entry == null) {
        throw new FencelineException(
            ErrorCode.NOT_FOUND,
            "The log of %s no longer has index %d".formatted(groupId, fromIndex + entries.size()));
      }
      ByteBuffer data =
          entry.getType() == EnumOutter.EntryType.ENTRY_TYPE_DATA
              ? entry.getData().duplicate()
              : ByteBuffer.allocate(0);
      entries.add(new byte[data.remaining()]);
      data.get(entries.getLast());
    }
    return new LogPage(entries, fromIndex + entries.size() > committedIndex);
  }

  @Override
  public boolean isCandidate() {
    return node.getNodeState() == State.STATE_CANDIDATE;
  }

  @Override
  public CompletableFuture<Message> dispatchRequest(Message request) {
    return endpoint.dispatchRequest(request);
  }

  @Override
  public void advanceElapsedTime(long elapsedNanos) {
    applier.getReplica().advanceElapsedTime(elapsedNanos);
  }

  @Override
  public void adoptTerm(long term) {
    if (term > metaStorage.getTerm()) {
      endpoint.injectTimeoutNow(term);
    }
  }

  @Override
  public void startElection() {

    endpoint.injectTimeoutNow(metaStorage.getTerm());
  }

  /** Returns the leader that this replica is, or has recently heard. */
  @Nullable Address findLeader() {
    PeerId leader = isSettled() ? node.getLeaderId() : null;
    return leader == null ? null : new Address(leader.getIp(), leader.getPort());
  }

  void transferLeadership(Address successor) {
    node.transferLeadershipTo(toPeerId(successor));
  }

  /** Returns how many damaged files this replica has refused in its peers' snapshots. */
  long getRejectedFileCount() {
    return options.getSnapshotStorage().getRejectedFileCount();
  }

  /** Starts a snapshot if {@code commandCount} commands were applied since the last one. */
  void takeSnapshotIfDue(int commandCount) {
    // JRaft can skip a request, such as one during its first batch, so the next round repeats it.
    if (applier.getUnsavedCommandCount() >= commandCount) {
      node.snapshot(_ -> {});
    }
  }

  LogSource getLogSource() {
    return new LogSource(
        logStorage,
        options.getSnapshotStorage()::open,
        endpoint::sendRequest,
        LogSource.MAX_ENTRY_COUNT);
  }

  SnapshotVerifier getSnapshotVerifier() {
    return snapshotVerifier;
  }

  GroupRecovery getRecovery() {
    return recovery;
  }

  @Override
  public GroupId getGroupId() {
    return groupId;
  }

  NodeImpl getNode() {
    return node;
  }

  @Override
  public VoteGate getGate() {
    return gate;
  }

  RaftEndpoint getEndpoint() {
    return endpoint;
  }

  GroupMetaStorage getMetaStorage() {
    return metaStorage;
  }

  private static Configuration toConfiguration(Collection<Address> members) {
    return new Configuration(members.stream().map(RaftMember::toPeerId).toList());
  }

  private static PeerId toPeerId(Address address) {
    return new PeerId(address.host(), address.port());
  }
}
