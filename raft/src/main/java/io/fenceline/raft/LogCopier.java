package io.fenceline.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Address;
import io.fenceline.transport.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica catch up while its group has no leader, by copying a peer's newer log. After a
 * restart of all members, those with shorter logs could otherwise never vote.
 *
 * <p>Invariant: a copy removes no committed entry, and commits nothing. It runs in a new term, in
 * which no leader has contacted the replica, so the replica has acknowledged nothing beyond its own
 * last position. A log with a later position has every committed entry up to there. See
 * journal/vote-gate.md. Thread-safe.
 */
final class LogCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogCopier.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final RaftMember member;
  private final Transport transport;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private boolean isInterrupted;
  private long committedIndex;

  LogCopier(RaftMember member, Transport transport) {
    this.member = member;
    this.transport = transport;
  }

  /** Starts to copy the log of {@code source}, unless a copy is running. */
  void startCopy(ReplicaState source) {
    if (isRunning.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("raft-log-copy").start(() -> runCopy(source));
    }
  }

  /** Returns a node that ends the running copy at each message from a leader. */
  NodeImpl createNode(GroupId groupId, PeerId self) {

    return new NodeImpl(groupId.toString(), self) {
      @Override
      public @Nullable Message handleAppendEntriesRequest(
          AppendEntriesRequest request, RpcRequestClosure done) {
        synchronized (LogCopier.this) {
          Message response = super.handleAppendEntriesRequest(request, done);
          if (!request.getServerId().equals(LogSource.SERVER_ID)) {
            recordLeaderMessage(request, response == null || isSuccess(response));
          }
          return response;
        }
      }
    };
  }

  private synchronized void recordLeaderMessage(AppendEntriesRequest request, boolean isAccepted) {
    isInterrupted = true;
    if (isAccepted) {
      long matchIndex = request.getPrevLogIndex() + request.getEntriesCount();
      committedIndex = Math.max(committedIndex, Math.min(request.getCommittedIndex(), matchIndex));
    }
  }

  /** JRaft reports a committed index only once it starts to apply it. */
  private synchronized long getCommittedIndex() {
    return Math.max(committedIndex, member.getNode().getLastCommittedIndex());
  }

  private static boolean isSuccess(Message response) {
    return response instanceof AppendEntriesResponse append && append.getSuccess();
  }

  private void runCopy(ReplicaState source) {
    try {
      copyLog(source.address(), startTerm(source.term()));
      LOGGER.info("Copied the log of {} from {}", member.getGroupId(), source.address());
    } catch (RuntimeException e) {
      LOGGER.info(
          "Stopped copying the log of {} from {}: {}",
          member.getGroupId(),
          source.address(),
          e.toString());
    } finally {
      Futures.sleep(RETRY_DELAY);
      isRunning.set(false);
    }
  }

  /** The new term voids the acknowledgements of entries that are not durable yet. */
  private synchronized ReplicaState startTerm(long sourceTerm) {
    isInterrupted = false;
    member.adoptTerm(Math.max(sourceTerm, member.getState().term()) + 1);
    return member.getState();
  }

  /** Searches backward for an entry that both logs have, and appends those that follow it. */
  private void copyLog(Address source, ReplicaState self) {
    long previousIndex = self.lastPosition().index();
    long backoffEntryCount = 1;
    while (true) {
      LogSource.LogPage page =
          transport.call(
              source,
              new LogSource.FetchLog(
                  member.getGroupId(), self.address(), self.term(), previousIndex));
      var entries = (AppendEntriesRequest) page.entries().decode();
      Message response = Futures.await(appendEntries(self, page.lastPosition(), entries));
      if (isSuccess(response)) {
        previousIndex = entries.getPrevLogIndex() + entries.getEntriesCount();
        if (previousIndex >= page.lastPosition().index() || entries.getEntriesCount() == 0) {
          return;
        }
      } else if (previousIndex > getCommittedIndex()) {
        previousIndex = Math.max(getCommittedIndex(), previousIndex - backoffEntryCount);
        backoffEntryCount *= 2;
      } else {
        throw new FencelineException(
            ErrorCode.UNAVAILABLE,
            "The replica refused the entries after previousIndex=" + entries.getPrevLogIndex());
      }
    }
  }

  private synchronized CompletableFuture<Message> appendEntries(
      ReplicaState self, LogPosition sourcePosition, AppendEntriesRequest entries) {
    if (isInterrupted
        || member.getState().term() != self.term()
        || sourcePosition.term() >= self.term()) {
      throw new FencelineException(ErrorCode.UNAVAILABLE, "The group has had an election");
    }
    if (!sourcePosition.isAtLeast(self.lastPosition())
        || entries.getPrevLogIndex() < getCommittedIndex()) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The source's log at %s does not extend the committed log".formatted(sourcePosition));
    }
    return member.getEndpoint().dispatchRequest(entries);
  }
}
