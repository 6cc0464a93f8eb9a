package io.fenceline.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import io.fenceline.raft.SimulatedDisk.Entry;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A model of JRaft's node, without its leader's part. It follows the handlers of JRaft 1.4.1, whose
 * threads and timers cannot be made deterministic.
 */
final class SimulatedNode {
  final SimulatedDisk disk;
  final SimulatedLog log;
  long committedIndex;
  boolean isCandidate;
  SimulatedLeader leader;

  private final SimulatedMember process;
  private final RaftInvariants invariants;
  private String leaderId = "";

  SimulatedNode(SimulatedMember process, SimulatedDisk disk, RaftInvariants invariants) {
    this.process = process;
    this.disk = disk;
    this.invariants = invariants;
    log = new SimulatedLog(disk, process);
    committedIndex = disk.snapshot.index();
  }

  void becomeFollower(long term) {
    if (term > disk.term) {
      disk.term = term;
      disk.votedFor = "";
    }
    leaderId = "";
    isCandidate = false;
    leader = null;
  }

  /** Returns null if {@code response} gets the answer once the entries are durable. */
  Message handleAppend(AppendEntriesRequest request, CompletableFuture<Message> response) {
    long index = request.getPrevLogIndex();
    if (!acceptLeader(request.getTerm(), request.getServerId())
        || log.getTerm(index) != request.getPrevLogTerm()) {
      return createAppendResponse(false);
    }
    long newCommittedIndex =
        Math.min(request.getCommittedIndex(), index + request.getEntriesCount());
    if (request.getEntriesCount() == 0) {
      commitEntries(newCommittedIndex);
      return createAppendResponse(true);
    }
    ByteBuffer values = request.getData().asReadOnlyByteBuffer();
    for (EntryMeta meta : request.getEntriesList()) {
      var entry = new Entry(meta.getTerm(), values.getLong());
      if (++index > disk.snapshot.index() && log.getTerm(index) != entry.term()) {
        invariants.checkReplacement(process, index);
        log.appendEntry(index, entry);
      }
    }
    log.runWhenDurable(() -> {
      boolean isSuccess = disk.term == request.getTerm();
      if (isSuccess) {
        invariants.recordSituation("acknowledgement", process);
        commitEntries(newCommittedIndex);
      }
      response.complete(createAppendResponse(isSuccess));
    });
    return null;
  }

  Message handleSnapshot(InstallSnapshotRequest request) {
    boolean isSuccess = acceptLeader(request.getTerm(), request.getServerId());
    SnapshotMeta meta = request.getMeta();
    if (isSuccess && meta.getLastIncludedIndex() > committedIndex) {
      committedIndex = meta.getLastIncludedIndex();
      log.setSnapshot(new LogPosition(meta.getLastIncludedTerm(), committedIndex));
    }
    return InstallSnapshotResponse.newBuilder().setTerm(disk.term).setSuccess(isSuccess).build();
  }

  Message handleVote(RequestVoteRequest request) {
    if (!request.getPreVote() && request.getTerm() > disk.term) {
      becomeFollower(request.getTerm());
    }
    log.completeAllWrites();
    boolean isGranted =
        request.getTerm() >= disk.term
            && new LogPosition(request.getLastLogTerm(), request.getLastLogIndex())
                .isAtLeast(log.getLastPosition())
            && (request.getPreVote() ? !process.hasLeader() : disk.votedFor.isEmpty());
    if (isGranted && !request.getPreVote()) {
      invariants.checkVoter(process);
      becomeFollower(disk.term);
      disk.votedFor = request.getServerId();
    }
    return RequestVoteResponse.newBuilder().setTerm(disk.term).setGranted(isGranted).build();
  }

  /** The timer by which JRaft starts an election without {@link ElectionPolicy}. */
  void handleElectionTimeout() {
    if (leader == null) {
      becomeFollower(disk.term);
      collectVotes(true, this::startElection);
    }
  }

  void startElection() {
    if (leader == null && !isCandidate) {
      becomeFollower(disk.term + 1);
      isCandidate = true;
      invariants.recordSituation("candidacy", process);
      disk.votedFor = process.address.toString();
      collectVotes(false, this::becomeLeader);
    }
  }

  void commitEntries(long index) {
    while (committedIndex < index) {
      committedIndex++;
      invariants.recordCommit(process, committedIndex, log.getEntry(committedIndex));
    }
  }

  void takeSnapshot() {
    if (committedIndex > disk.snapshot.index()) {
      log.completeAllWrites();
      log.setSnapshot(new LogPosition(log.getTerm(committedIndex), committedIndex));
    }
  }

  private void becomeLeader() {
    if (isCandidate) {
      isCandidate = false;
      leaderId = process.address.toString();
      invariants.recordElection(process);
      leader = new SimulatedLeader(process, invariants);
      leader.proposeEntry();
    }
  }

  private void collectVotes(boolean isPreVote, Runnable quorumAction) {
    log.completeAllWrites();
    long term = disk.term;
    RequestVoteRequest.Builder request =
        RequestVoteRequest.newBuilder()
            .setGroupId("")
            .setServerId(process.address.toString())
            .setPreVote(isPreVote)
            .setTerm(isPreVote ? term + 1 : term)
            .setLastLogTerm(log.getLastPosition().term())
            .setLastLogIndex(log.getLastPosition().index());
    var voteCount = new AtomicInteger(1);
    for (Address peer : process.peers) {
      process
          .sendRequest(peer, request.setPeerId(peer.toString()).build())
          .thenAccept(message -> {
            var response = (RequestVoteResponse) message;
            if (response.getTerm() > disk.term) {
              becomeFollower(response.getTerm());
            } else if (disk.term == term
                && response.getGranted()
                && voteCount.incrementAndGet() == process.getQuorumSize()) {
              quorumAction.run();
            }
          });
    }
  }

  private boolean acceptLeader(long term, String serverId) {
    if (term < disk.term) {
      return false;
    }
    boolean isConflict =
        term == disk.term
            && !isCandidate
            && leader == null
            && !leaderId.isEmpty()
            && !leaderId.equals(serverId);
    becomeFollower(isConflict ? term + 1 : term);
    leaderId = isConflict ? "" : serverId;
    return !isConflict;
  }

  private Message createAppendResponse(boolean isSuccess) {
    return AppendEntriesResponse.newBuilder()
        .setTerm(disk.term)
        .setSuccess(isSuccess)
        .setLastLogIndex(log.getLastPosition().index())
        .build();
  }
}
