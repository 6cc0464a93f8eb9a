package io.fenceline.cluster.blob;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.transport.Request;
import io.fenceline.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * One request sent to stores in order of preference: to the next one whenever an earlier one fails,
 * stops answering pings or exceeds the hedge delay. Confined to one thread.
 */
final class HedgedCall<R> implements AutoCloseable {
  private static final long POLL_INTERVAL_MILLIS = 30;

  /** To an overloaded caller every store looks slow, so the set that it contacts grows slowly. */
  private static final int INITIAL_CANDIDATE_COUNT = 4;

  private static final Duration CANDIDATE_INTERVAL = Duration.ofSeconds(1);

  /** A store's successful reply. */
  record Reply<R>(NodeInfo store, R value) {}

  /** The stores that may get the request now, and those that become candidates later. */
  record UntriedStores(List<NodeInfo> candidates, List<NodeInfo> deferred) {}

  private record Attempt<R>(NodeInfo store, CompletableFuture<R> reply, long startNanos) {}

  private final Transport transport;
  private final Request<R> request;
  private final long callStartNanos = System.nanoTime();
  private final List<NodeInfo> untriedStores;
  private final List<Attempt<R>> pendingAttempts = new ArrayList<>();
  private final BlockingQueue<Attempt<R>> finishedAttempts = new LinkedBlockingQueue<>();
  private final Map<NodeId, FencelineException> failures = new TreeMap<>();
  private long hedgeDelayNanos;
  private int storeCount;
  private boolean isDelayed;

  HedgedCall(Transport transport, Request<R> request, List<NodeInfo> stores, Duration hedgeDelay) {
    this.transport = transport;
    this.request = request;
    hedgeDelayNanos = hedgeDelay.toNanos();
    storeCount = stores.size();
    untriedStores = new ArrayList<>(stores);
  }

  /** Sends to the first untried candidate that matches. Returns false if there is none. */
  boolean startAttempt(Predicate<NodeInfo> filter) {
    Optional<NodeInfo> next = listUntriedStores().candidates().stream().filter(filter).findFirst();
    next.ifPresent(this::sendRequest);
    return next.isPresent();
  }

  void sendRequest(NodeInfo store) {
    untriedStores.remove(store);
    var attempt = new Attempt<>(store, transport.send(store.address(), request), System.nanoTime());
    pendingAttempts.add(attempt);
    attempt.reply().whenComplete((_, _) -> finishedAttempts.add(attempt));
  }

  void setHedgeDelay(long nanos) {
    hedgeDelayNanos = nanos;
  }

  /** Drops the untried stores that match, so that later ones become candidates. */
  void excludeStores(Predicate<NodeInfo> filter) {
    int triedCount = storeCount - untriedStores.size();
    untriedStores.removeIf(filter);
    storeCount = triedCount + untriedStores.size();
  }

  UntriedStores listUntriedStores() {
    List<NodeInfo> stores = List.copyOf(untriedStores);
    int candidateCount = (int) Math.max(0, stores.size() - countDeferredStores());
    return new UntriedStores(
        stores.subList(0, candidateCount), stores.subList(candidateCount, stores.size()));
  }

  /** Returns whether a poll has ended without a reply. */
  boolean isDelayed() {
    return isDelayed;
  }

  long getElapsedNanos() {
    return System.nanoTime() - callStartNanos;
  }

  private long countDeferredStores() {
    long intervalCount = getElapsedNanos() / CANDIDATE_INTERVAL.toNanos();
    return Math.max(0, storeCount - INITIAL_CANDIDATE_COUNT - intervalCount - failures.size());
  }

  /** Pings only once the call is delayed, so that a call to an idle store costs one message. */
  boolean isResponsive(NodeInfo store) {
    return isDelayed
        ? transport.isResponsive(store.address())
        : !transport.isSuspected(store.address());
  }

  List<NodeInfo> listPendingStores() {
    return pendingAttempts.stream().map(Attempt::store).toList();
  }

  /** Returns the pending stores that are responsive and within the hedge delay. */
  List<NodeInfo> listHealthyPendingStores() {
    return listPendingStores().stream()
        .filter(store -> !isOverdue(store) && isResponsive(store))
        .toList();
  }

  /** Returns whether the request to {@code store} has been pending beyond the hedge delay. */
  boolean isOverdue(NodeInfo store) {
    return pendingAttempts.stream()
        .anyMatch(attempt ->
            attempt.store().equals(store)
                && System.nanoTime() - attempt.startNanos() >= hedgeDelayNanos);
  }

  /** Waits briefly for an attempt to finish. Returns empty if none did, or if it failed. */
  Optional<Reply<R>> pollReply() {
    Attempt<R> attempt;
    try {
      attempt = finishedAttempts.poll(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      throw Futures.toCancellation(e);
    }
    if (attempt == null) {
      isDelayed = true;
      return Optional.empty();
    }
    pendingAttempts.remove(attempt);
    try {
      return Optional.of(new Reply<>(attempt.store(), Futures.await(attempt.reply())));
    } catch (FencelineException e) {
      // A conflict, such as a stale token, is the same at every store.
      if (e.getErrorCode().getCategory() == ErrorCode.Category.CONFLICT) {
        throw e;
      }
      recordFailure(attempt.store(), e);
      return Optional.empty();
    }
  }

  void recordFailure(NodeInfo store, FencelineException failure) {
    failures.put(store.nodeId(), failure);
  }

  /** Returns whether the store answered that it has no intact copy. */
  boolean lacksCopy(NodeId storeId) {
    FencelineException failure = failures.get(storeId);
    return failure != null
        && (failure.getErrorCode() == ErrorCode.BLOB_NOT_FOUND
            || failure.getErrorCode() == ErrorCode.CORRUPT_DATA);
  }

  Set<ErrorCode> getErrorCodes() {
    return failures.values().stream()
        .map(FencelineException::getErrorCode)
        .collect(Collectors.toSet());
  }

  String describeFailures() {
    return failures.entrySet().stream()
        .limit(6)
        .map(entry -> entry.getKey() + ": " + entry.getValue().getMessage())
        .collect(Collectors.joining("; ", "[", "]"));
  }

  /** Abandons the pending attempts, so that their queued frames are not sent. */
  @Override
  public void close() {
    pendingAttempts.forEach(attempt -> attempt.reply().cancel(false));
  }
}
