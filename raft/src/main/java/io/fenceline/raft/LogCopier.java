package io.fenceline.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.raft.storage.LogPosition;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Address;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Supplier;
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

  private final LocalReplica replica;
  private final BiFunction<Address, LogSource.FetchLog, CompletableFuture<LogSource.LogPage>>
      fetcher;
  private final Executor executor;
  private volatile boolean isRunning;
  private boolean isInterrupted;
  private long committedIndex;

  /** {@code executor} runs the steps that can wait for the disk. */
  LogCopier(
      LocalReplica replica,
      BiFunction<Address, LogSource.FetchLog, CompletableFuture<LogSource.LogPage>> fetcher,
      Executor executor) {
    this.replica = replica;
    this.fetcher = fetcher;
    this.executor = executor;
  }

  boolean isRunning() {
    return isRunning;
  }

  /** Starts to copy the log of {@code source}. No copy may be running. */
  void startCopy(ReplicaState source) {
    isRunning = true;
    CompletableFuture.supplyAsync(() -> startTerm(source.term()), executor)
        .thenCompose(self -> copyPages(source.address(), self, self.lastPosition().index(), 1))
        .whenComplete((_, failure) -> {
          LOGGER.info(
              "The copy of the log of {} from {} ended: {}",
              replica.getGroupId(),
              source.address(),
              failure == null ? "complete" : failure.getMessage());
          isRunning = false;
        });
  }

  /**
   * Runs the node's handler of {@code request}, and ends the running copy if a leader sent it.
   *
   * @param handler returns the response, or null if it follows once the entries are durable
   */
  synchronized @Nullable Message observeAppend(
      AppendEntriesRequest request, Supplier<@Nullable Message> handler) {
    Message response = handler.get();
    if (!request.getServerId().equals(LogSource.SERVER_ID)) {
      recordLeaderMessage(request, response == null || isSuccess(response));
    }
    return response;
  }

  private void recordLeaderMessage(AppendEntriesRequest request, boolean isAccepted) {
    isInterrupted = true;
    if (isAccepted) {
      long matchIndex = request.getPrevLogIndex() + request.getEntriesCount();
      committedIndex = Math.max(committedIndex, Math.min(request.getCommittedIndex(), matchIndex));
    }
  }

  /** JRaft reports a committed index only once it starts to apply it. */
  private synchronized long getCommittedIndex() {
    return Math.max(committedIndex, replica.getCommittedIndex());
  }

  private static boolean isSuccess(Message response) {
    return response instanceof AppendEntriesResponse append && append.getSuccess();
  }

  /** The new term voids the acknowledgements of entries that are not durable yet. */
  private synchronized ReplicaState startTerm(long sourceTerm) {
    isInterrupted = false;
    replica.adoptTerm(Math.max(sourceTerm, replica.getTerm()) + 1);
    return replica.getState();
  }

  /** Searches backward for an entry that both logs have, and appends those that follow it. */
  private CompletableFuture<Ack> copyPages(
      Address source, ReplicaState self, long previousIndex, long backoffEntryCount) {
    var request =
        new LogSource.FetchLog(replica.getGroupId(), self.address(), self.term(), previousIndex);
    return fetcher
        .apply(source, request)
        .thenComposeAsync(
            page -> {
              var entries = (AppendEntriesRequest) page.entries().decode();
              long lastIndex = entries.getPrevLogIndex() + entries.getEntriesCount();
              return appendEntries(self, page.lastPosition(), entries)
                  .thenComposeAsync(
                      response -> {
                        if (!isSuccess(response)) {
                          return copyPages(
                              source,
                              self,
                              findEarlierIndex(previousIndex, backoffEntryCount),
                              2 * backoffEntryCount);
                        }
                        return lastIndex >= page.lastPosition().index()
                                || entries.getEntriesCount() == 0
                            ? CompletableFuture.completedFuture(Ack.INSTANCE)
                            : copyPages(source, self, lastIndex, backoffEntryCount);
                      },
                      executor);
            },
            executor);
  }

  private long findEarlierIndex(long previousIndex, long backoffEntryCount) {
    if (previousIndex <= getCommittedIndex()) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The replica refused the entries after previousIndex=" + previousIndex);
    }
    return Math.max(getCommittedIndex(), previousIndex - backoffEntryCount);
  }

  private synchronized CompletableFuture<Message> appendEntries(
      ReplicaState self, LogPosition sourcePosition, AppendEntriesRequest entries) {
    if (isInterrupted || replica.getTerm() != self.term() || sourcePosition.term() >= self.term()) {
      throw new FencelineException(ErrorCode.UNAVAILABLE, "The group has had an election");
    }
    if (!sourcePosition.isAtLeast(self.lastPosition())
        || entries.getPrevLogIndex() < getCommittedIndex()) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "The source's log at %s does not extend the committed log".formatted(sourcePosition));
    }
    return replica.dispatchRequest(entries);
  }
}
