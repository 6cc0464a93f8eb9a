package io.fenceline.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.protobuf.Message;
import io.fenceline.core.GroupId;
import io.fenceline.raft.storage.DurableLog;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * One start of a simulated coordinator. It connects the production classes of recovery to a {@link
 * SimulatedNode}, as {@link RaftMember}, {@link RaftEndpoint} and {@link PeerMonitor} do to JRaft.
 */
final class SimulatedMember implements LocalReplica, Executor {
  private static final long LEADER_TIMEOUT_MILLIS = 750;
  private static final long ELECTION_TIMEOUT_MILLIS = 3_000;

  final Address address;
  final List<Address> peers;
  final SimulatedNode node;
  final long committedCountAtStart;
  boolean isCrashed;
  long resumeMillis;

  private final RaftNetwork network;
  private final RaftInvariants invariants;
  private final VoteGate gate = new VoteGate(false);
  private final LogCopier logCopier;
  private final GroupRecovery recovery;
  private final LeadershipCheck leadershipCheck;
  private final PeerReports reports;
  private final long startNanos;
  private final Set<Address> probedPeers = new HashSet<>();
  private long contactMillis = -LEADER_TIMEOUT_MILLIS;
  private long timerStartMillis;

  SimulatedMember(
      Address address, SimulatedDisk disk, RaftNetwork network, RaftInvariants invariants) {
    this.address = address;
    this.network = network;
    this.invariants = invariants;
    peers = network.members.stream().filter(member -> !member.equals(address)).toList();
    committedCountAtStart = invariants.getCommittedCount();
    timerStartMillis = network.getMillis();
    startNanos = network.getNanos();
    reports = new PeerReports(network::getNanos, List::of);
    node = new SimulatedNode(this, disk, invariants);
    logCopier = new LogCopier(this, this::fetchLog, this);
    recovery = new GroupRecovery(this, logCopier, _ -> List.of());
    // After a failed query, LeadershipCheck would wait on the real clock.
    leadershipCheck =
        new LeadershipCheck(peer ->
            askPeer(peer, process -> List.of(process.getKnownTerm()))
                .exceptionally(_ -> List.of(LeadershipCheck.UNKNOWN_TERM)));
    execute(this::runRound);
  }

  @Override
  public void execute(Runnable action) {
    network.schedule(this, network.drawDelayMillis(), action);
  }

  @Override
  public GroupId getGroupId() {
    return GroupId.CATALOG;
  }

  @Override
  public ReplicaState getState() {
    boolean isLeader = node.leader != null;
    LogPosition position = isLeader ? node.log.getLastPosition() : node.disk.getPosition();
    return new ReplicaState(
        address,
        gate.getPhase(),
        getTerm(),
        position,
        network.members,
        isLeader,
        hasLeader() || isCandidate(),
        0);
  }

  @Override
  public VoteGate getGate() {
    return gate;
  }

  @Override
  public long getTerm() {
    return node.disk.term;
  }

  /** JRaft's value can lag behind the commits, and the model gives the least. */
  @Override
  public long getCommittedIndex() {
    return node.disk.snapshot.index();
  }

  @Override
  public boolean isCandidate() {
    return node.isCandidate;
  }

  @Override
  public void adoptTerm(long term) {
    if (term > getTerm()) {
      node.becomeFollower(term);
    }
  }

  @Override
  public void startElection() {
    node.startElection();
  }

  @Override
  public void advanceElapsedTime(long elapsedNanos) {}

  @Override
  public CompletableFuture<Message> dispatchRequest(Message request) {
    var response = new CompletableFuture<Message>();
    Message immediateResponse =
        switch (request) {
          case AppendEntriesRequest append ->
              logCopier.observeAppend(append, () -> node.handleAppend(append, response));
          case RequestVoteRequest vote -> node.handleVote(vote);
          default -> node.handleSnapshot((InstallSnapshotRequest) request);
        };
    return immediateResponse == null
        ? response
        : CompletableFuture.completedFuture(immediateResponse);
  }

  int getQuorumSize() {
    return network.members.size() / 2 + 1;
  }

  boolean hasLeader() {
    return node.leader != null || network.getMillis() - contactMillis < LEADER_TIMEOUT_MILLIS;
  }

  CompletableFuture<Message> sendRequest(Address peer, Message request) {
    return gate.allowsSending(request)
        ? network.call(this, peer, process -> process.receiveRequest(request))
        : network.refuseCall();
  }

  private CompletableFuture<Message> receiveRequest(Message request) {
    if (!gate.allowsReceiving(request)) {
      return network.refuseCall();
    }
    if (request instanceof AppendEntriesRequest
        || (request instanceof RequestVoteRequest vote && !vote.getPreVote())) {
      contactMillis = network.getMillis();
      timerStartMillis = contactMillis;
    }
    return dispatchRequest(request);
  }

  private CompletableFuture<LogSource.LogPage> fetchLog(
      Address source, LogSource.FetchLog request) {
    invariants.recordSituation("log_fetch", this);
    return network.call(this, source, peer -> peer.serveLog(request));
  }

  /** The disk thread can complete a write between any two reads of the source. */
  private CompletableFuture<LogSource.LogPage> serveLog(LogSource.FetchLog request) {
    var log =
        new DurableLog() {
          @Override
          public LogPosition getLastPosition() {
            return SimulatedDisk.getLastPosition(node.disk.entries);
          }

          @Override
          public LogEntry getEntry(long index) {
            if (network.random.nextBoolean()) {
              node.log.completeWrite();
            }
            SimulatedDisk.Entry entry = node.disk.entries.get(index);
            return entry == null ? null : entry.toLogEntry(index);
          }
        };
    invariants.recordSituation("log_page", this);
    LogSource.Sender sender =
        (peer, snapshot, _) -> {
          invariants.recordSituation("copied_snapshot", this);
          return sendRequest(peer, snapshot);
        };
    return new LogSource(log, node.disk::openSnapshot, sender, network.random.nextInt(1, 5))
        .fetchPage(request);
  }

  private void runRound() {
    network.schedule(this, 1_000 / GroupRecovery.ROUNDS_PER_SECOND, this::runRound);
    boolean isSettled = gate.getPhase() == VoteGate.Phase.OPEN && hasLeader();
    if (!isSettled) {
      recovery.runRound(reports);
    }
    if (!isSettled || network.random.nextInt(GroupRecovery.ROUNDS_PER_SECOND) == 0) {
      peers.forEach(this::probePeer);
    }
    if (network.getMillis() - timerStartMillis > ELECTION_TIMEOUT_MILLIS) {
      timerStartMillis = network.getMillis() + network.random.nextLong(500);
      node.handleElectionTimeout();
    }
    if (node.leader != null && network.random.nextInt(6) == 0) {
      serveClients();
    }
    if (network.random.nextInt(200) == 0) {
      node.takeSnapshot();
    }
  }

  /**
   * Writes and reads as {@link RaftGroup} does. A leader that is not ready only sends heartbeats.
   */
  private void serveClients() {
    SimulatedLeader leader = node.leader;
    if (!leader.isReady()) {
      peers.forEach(leader::replicateLog);
      return;
    }
    leader.proposeEntry();
    long committedCount = invariants.getCommittedCount();
    leadershipCheck
        .confirmTerm(getGroupId(), getTerm(), peers, getQuorumSize() - 1)
        .thenAccept(isConfirmed -> {
          if (isConfirmed && leader.equals(node.leader)) {
            invariants.checkRead(this, committedCount);
          }
        });
  }

  private void probePeer(Address peer) {
    long probeNanos = network.getNanos();
    if (probedPeers.add(peer)) {
      askPeer(peer, SimulatedMember::describeHost)
          .whenComplete((state, _) -> {
            reports.recordAnswer(peer, probeNanos, state);
            probedPeers.remove(peer);
          });
    }
  }

  private PeerMonitor.HostState describeHost() {
    return new PeerMonitor.HostState(
        0, null, network.getNanos() - startNanos, List.of(getState()), List.of());
  }

  private <R> CompletableFuture<R> askPeer(Address peer, Function<SimulatedMember, R> query) {
    return network.call(this, peer, query.andThen(CompletableFuture::completedFuture));
  }
}
