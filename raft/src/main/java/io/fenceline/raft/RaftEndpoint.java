package io.fenceline.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.Replica;
import io.fenceline.transport.Address;
import io.fenceline.transport.Caller;
import io.fenceline.transport.Transport;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Carries one replica's Raft messages. Every message passes its {@link VoteGate} here, in both
 * directions, and keeps the elapsed clocks of the group's replicas together. Thread-safe.
 */
final class RaftEndpoint {
  private final GroupId groupId;
  private final NodeImpl node;
  private final VoteGate gate;
  private final Replica<?, ?> replica;
  private final Transport transport;
  private final LongSupplier termSupplier;
  private final AtomicBoolean hasRefusedSnapshot = new AtomicBoolean();
  private final LeaderContact leaderContact = new LeaderContact(System.nanoTime());

  RaftEndpoint(
      GroupId groupId,
      NodeImpl node,
      VoteGate gate,
      Replica<?, ?> replica,
      Transport transport,
      LongSupplier termSupplier) {
    this.termSupplier = termSupplier;
    this.groupId = groupId;
    this.node = node;
    this.gate = gate;
    this.replica = replica;
    this.transport = transport;
  }

  CompletableFuture<Message> sendRequest(Address address, Message request, long timeoutMillis) {
    if (!gate.allowsSending(request)) {
      return refuseMessage();
    }
    return transport
        .send(address, new RaftMessage.RaftCall(groupId, encodeMessage(request), timeoutMillis))
        .thenApply(RaftMessage::decode)
        .whenComplete((response, _) -> {
          if (request instanceof InstallSnapshotRequest
              && response != null
              && !(response instanceof InstallSnapshotResponse result && result.getSuccess())) {
            hasRefusedSnapshot.set(true);
          }
        });
  }

  /** Returns whether a peer has refused this replica's snapshot since the last call. */
  boolean pollSnapshotRefusal() {
    return hasRefusedSnapshot.getAndSet(false);
  }

  /** Handles appends on the calling thread, which keeps their order. Other requests can block. */
  CompletableFuture<RaftMessage> receiveRequest(RaftMessage message, Caller caller) {
    Message request = message.decode();
    if (!node.getNodeState().isActive()
        || !gate.allowsReceiving(request)
        || isFromOtherBranch(request)) {
      return refuseMessage();
    }
    if (request instanceof RequestVoteRequest vote && !vote.getPreVote()) {
      // A candidate sends no announcements while it waits for its disk and the votes.
      leaderContact.setRemote(false);
      recordLeaderContact(caller);
    }
    if (request instanceof AppendEntriesRequest append) {
      leaderContact.setRemote(!append.getServerId().startsWith(node.getServerId().getIp() + ":"));
      recordLeaderContact(caller);
      if (!replica.isLeader()) {
        replica.setElapsedTime(message.elapsedNanos());
      }
      return dispatchRequest(request).thenApply(this::encodeMessage);
    }
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(this::dispatchRequest, Thread::startVirtualThread)
        .exceptionallyCompose(failure ->
            node.getNodeState().isActive()
                ? CompletableFuture.failedFuture(failure)
                : refuseMessage())
        .thenApply(this::encodeMessage);
  }

  void recordLeaderContact(Caller caller) {
    leaderContact.recordMessage(caller.closeReason(), System.nanoTime());
  }

  /** Returns whether a leader or a candidate was heard recently, on a connection that is open. */
  boolean hasLeaderContact() {
    return leaderContact.hasLeader(System.nanoTime());
  }

  /**
   * Gives the local node a TimeoutNow request. A follower in {@code term} starts an election, and a
   * node in an earlier term only adopts {@code term}.
   */
  void injectTimeoutNow(long term) {
    String peerId = node.getServerId().toString();
    dispatchRequest(
        TimeoutNowRequest.newBuilder()
            .setGroupId(node.getGroupId())
            .setServerId(peerId)
            .setPeerId(peerId)
            .setTerm(term)
            .build());
  }

  CompletableFuture<Message> dispatchRequest(Message request) {
    var response = new CompletableFuture<Message>();
    var done =
        new RpcRequestClosure(null) {
          @Override
          public void sendResponse(Message message) {
            response.complete(message);
          }
        };
    Message immediateResponse =
        switch (request) {
          case AppendEntriesRequest append -> node.handleAppendEntriesRequest(append, done);
          case RequestVoteRequest vote when vote.getPreVote() -> node.handlePreVoteRequest(vote);
          case RequestVoteRequest vote -> node.handleRequestVoteRequest(vote);
          case InstallSnapshotRequest install -> node.handleInstallSnapshot(install, done);
          case TimeoutNowRequest timeout -> node.handleTimeoutNowRequest(timeout, done);
          case GetFileRequest read -> FileService.getInstance().handleGetFile(read, done);
          default -> throw new IllegalArgumentException("Not a request: " + request.getClass());
        };
    if (immediateResponse != null) {
      response.complete(immediateResponse);
    }
    return response;
  }

  /** A sole leader has no successor, and Raft would take another branch's entries for its own. */
  private boolean isFromOtherBranch(Message request) {
    if (!replica.isLeader()
        || node.getCurrentConf().size() != 1
        || !node.getCurrentConf().contains(node.getServerId())) {
      return false;
    }
    long term =
        switch (request) {
          case AppendEntriesRequest append -> append.getTerm();
          case InstallSnapshotRequest install -> install.getTerm();
          case RequestVoteRequest vote -> vote.getTerm();
          default -> 0;
        };
    return term >= termSupplier.getAsLong();
  }

  private RaftMessage encodeMessage(Message message) {
    return RaftMessage.encode(message, replica.getCurrentTime().elapsedNanos());
  }

  private <T> CompletableFuture<T> refuseMessage() {
    return CompletableFuture.failedFuture(
        new FencelineException(
            ErrorCode.UNAVAILABLE,
            "The replica of %s refused the message: state=%s, voteGate=%s"
                .formatted(groupId, node.getNodeState(), gate.getPhase())));
  }
}
