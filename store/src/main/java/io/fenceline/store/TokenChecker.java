package io.fenceline.store;

import io.fenceline.cluster.GroupClient;
import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.CheckTokens;
import io.fenceline.protocol.blob.FencingProtocol.GetStoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.RaiseStoreEpoch;
import io.fenceline.protocol.blob.FencingProtocol.StoreEpoch;
import io.fenceline.protocol.cluster.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Confirms fence tokens with one group. Checks that arrive during a request share the next one, so
 * no answer predates its check. The store's epoch is raised before the first. Thread-safe.
 */
final class TokenChecker {
  private record Check(List<BlobId> blobIds, CompletableFuture<Long> epoch) {}

  private final GroupClient groupClient;
  private final GroupId groupId;
  private final NodeInfo store;
  private final Object epochLock = new Object();
  private final List<Check> waitingChecks = new ArrayList<>();
  private boolean isSending;
  private long sendNanos;
  private volatile long epoch;

  TokenChecker(GroupClient groupClient, GroupId groupId, NodeInfo store) {
    this.groupClient = groupClient;
    this.groupId = groupId;
    this.store = store;
  }

  /**
   * Completes with the store's epoch, or fails with {@code STALE_FENCE_TOKEN} if any token is
   * stale.
   */
  CompletableFuture<Long> confirmTokens(List<BlobId> blobIds) {
    var check = new Check(blobIds, new CompletableFuture<>());
    if (addCheck(check)) {
      sendChecks();
    }
    return check.epoch();
  }

  /**
   * Acquires a new epoch unless this process has the current one, which a duplicate can take.
   * {@code duplicateCheck} throws while that duplicate is registered and up.
   */
  void renewSupersededEpoch(Runnable duplicateCheck) {
    long ownEpoch = epoch;
    if (!groupClient
        .call(new GetStoreEpoch(groupId, store.nodeId()))
        .equals(new StoreEpoch(ownEpoch, store.incarnation()))) {
      duplicateCheck.run();
      replaceEpoch(ownEpoch);
    }
  }

  /** Voids the receipts of all other processes, unless {@code formerEpoch} is replaced already. */
  private void replaceEpoch(long formerEpoch) {
    synchronized (epochLock) {
      long proposedEpoch = formerEpoch + 1;
      while (epoch == formerEpoch) {
        StoreEpoch current =
            groupClient.call(
                new RaiseStoreEpoch(
                    groupId, store.nodeId(), new StoreEpoch(proposedEpoch, store.incarnation())));
        if (current.incarnation() == store.incarnation()) {
          epoch = current.epoch();
        }
        proposedEpoch = current.epoch() + 1;
      }
    }
  }

  /** Returns the age of the request in flight, or 0 if there is none. */
  synchronized long getWaitNanos() {
    return isSending ? System.nanoTime() - sendNanos : 0;
  }

  /** Returns whether no request is in flight, so that the caller must send one. */
  private synchronized boolean addCheck(Check check) {
    waitingChecks.add(check);
    boolean wasIdle = !isSending;
    if (wasIdle) {
      sendNanos = System.nanoTime();
    }
    isSending = true;
    return wasIdle;
  }

  private void sendChecks() {
    List<Check> checks = takeChecks();
    if (checks.isEmpty()) {
      return;
    }
    var request =
        new CheckTokens(
            groupId, checks.stream().flatMap(check -> check.blobIds().stream()).toList());
    CompletableFuture<?> firstEpoch =
        epoch == 0
            ? CompletableFuture.runAsync(() -> replaceEpoch(0), Thread::startVirtualThread)
            : CompletableFuture.completedFuture(null);
    firstEpoch
        .thenCompose(_ -> groupClient.send(request))
        .thenAccept(answers -> answerChecks(checks, answers))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            checks.forEach(check -> check.epoch().completeExceptionally(failure));
          }
          sendChecks();
        });
  }

  private synchronized List<Check> takeChecks() {
    List<Check> checks = List.copyOf(waitingChecks);
    waitingChecks.clear();
    isSending = !checks.isEmpty();
    sendNanos = System.nanoTime();
    return checks;
  }

  private void answerChecks(List<Check> checks, List<Boolean> answers) {
    int startIndex = 0;
    for (Check check : checks) {
      int staleIndex =
          answers.subList(startIndex, startIndex + check.blobIds().size()).indexOf(false);
      startIndex += check.blobIds().size();
      if (staleIndex < 0) {
        check.epoch().complete(epoch);
      } else {
        BlobId blobId = check.blobIds().get(staleIndex);
        check
            .epoch()
            .completeExceptionally(
                new FencelineException(
                    ErrorCode.STALE_FENCE_TOKEN,
                    "Staging rejected: fenceToken=%d is not the current token of %s"
                        .formatted(blobId.fenceToken(), blobId.resource())));
      }
    }
  }
}
