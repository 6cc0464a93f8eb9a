package io.fenceline.coordinator.gate;

import io.fenceline.coordinator.gate.WorkProtocol.WorkCursor;
import io.fenceline.coordinator.gate.WorkProtocol.WorkUpdate;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.raft.state.LogTime;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The requests that wait for a change of a shard during one term of leadership.
 *
 * <p>A query waits only after a linearizable read, and is answered from committed state that is at
 * least as new, so its answer is linearizable too. Confined to the shard's group lock.
 */
final class LongPolls implements GateObserver {
  private static final long WATCH_WAIT_NANOS = Times.SECOND;
  private static final int MAX_WAITER_COUNT = 100_000;

  private record Waiter<Q>(Q request, long deadlineNanos, CompletableFuture<Object> reply) {}

  private final GateState state;
  private final WorkJournal journal;
  private final Map<ContentHash, List<Waiter<GateQuery>>> queriesByFlow = new LinkedHashMap<>();
  private final List<Waiter<WorkCursor>> watches = new ArrayList<>();
  private final Set<ContentHash> changedFlowIds = new LinkedHashSet<>();
  private final List<Run> endedRuns = new ArrayList<>();
  private int queryCount;

  LongPolls(GateState state, long journalId) {
    this.state = state;
    journal = new WorkJournal(state, journalId);
  }

  @Override
  public void onWorkEvent(WorkEvent event) {
    journal.appendEvent(event);
  }

  @Override
  public void onFlowChanged(ContentHash flowId) {
    changedFlowIds.add(flowId);
  }

  @Override
  public void onRunEnded(Run run) {
    endedRuns.add(run);
  }

  /** Returns the runs that have ended since the last call. */
  List<Run> takeEndedRuns() {
    List<Run> runs = List.copyOf(endedRuns);
    endedRuns.clear();
    return runs;
  }

  CompletableFuture<Object> answerQuery(GateQuery query, LogTime now) {
    Optional<ContentHash> awaitedFlowId = GateReader.findAwaitedFlow(state, query);
    if (awaitedFlowId.isEmpty()) {
      return CompletableFuture.completedFuture(GateReader.evaluateQuery(state, query));
    }
    if (queryCount >= MAX_WAITER_COUNT) {
      throw new FencelineException(
          ErrorCode.OVERLOADED, "The shard has %d waiting requests".formatted(queryCount));
    }
    var waiter =
        new Waiter<>(
            query, now.elapsedNanos() + GateReader.getWaitNanos(query), new CompletableFuture<>());
    queriesByFlow.computeIfAbsent(awaitedFlowId.get(), _ -> new ArrayList<>()).add(waiter);
    queryCount++;
    return waiter.reply();
  }

  CompletableFuture<Object> watchWork(WorkCursor cursor, LogTime now) {
    journal.acknowledgeEvents(cursor);
    var waiter =
        new Waiter<>(cursor, now.elapsedNanos() + WATCH_WAIT_NANOS, new CompletableFuture<>());
    watches.add(waiter);
    answerReadyRequests(now);
    return waiter.reply();
  }

  /** See {@link WorkJournal#announceRun}. */
  boolean announceRun(RunSpec spec, LogTime now) {
    boolean isAnnounced = journal.announceRun(spec);
    answerReadyRequests(now);
    return isAnnounced;
  }

  void settleAnnouncement(RunId runId, LogTime now) {
    journal.settleAnnouncement(runId);
    answerReadyRequests(now);
  }

  WorkUpdate readUnacknowledgedEvents(LogTime now) {
    answerReadyRequests(now);
    return journal.readUnacknowledgedEvents();
  }

  /** Answers the requests whose flows have changed. */
  void answerReadyRequests(LogTime now) {
    List<ContentHash> flowIds = List.copyOf(changedFlowIds);
    changedFlowIds.clear();
    flowIds.forEach(flowId -> state.runs.findFlow(flowId).ifPresent(journal::appendPendingWindows));
    for (Waiter<WorkCursor> watch : takeReadyWaiters(watches, journal::hasEventsAfter, now)) {
      watch.reply().complete(journal.readUpdate(watch.request()));
    }
    flowIds.forEach(flowId ->
        answerQueries(flowId, query -> GateReader.findAwaitedFlow(state, query).isEmpty(), now));
  }

  void answerExpiredRequests(LogTime now) {
    answerReadyRequests(now);
    List.copyOf(queriesByFlow.keySet()).forEach(flowId -> answerQueries(flowId, _ -> false, now));
  }

  /** Stops observing the shard, and fails every waiting request. */
  void close(FencelineException failure) {
    state.observer = GateObserver.NONE;
    Stream.concat(watches.stream(), queriesByFlow.values().stream().flatMap(List::stream))
        .forEach(waiter -> waiter.reply().completeExceptionally(failure));
  }

  private void answerQueries(ContentHash flowId, Predicate<GateQuery> isReady, LogTime now) {
    List<Waiter<GateQuery>> waiters = queriesByFlow.get(flowId);
    if (waiters == null) {
      return;
    }
    List<Waiter<GateQuery>> readyWaiters = takeReadyWaiters(waiters, isReady, now);
    queryCount -= readyWaiters.size();
    if (waiters.isEmpty()) {
      queriesByFlow.remove(flowId);
    }
    readyWaiters.forEach(
        waiter -> waiter.reply().complete(GateReader.evaluateQuery(state, waiter.request())));
  }

  private static <Q> List<Waiter<Q>> takeReadyWaiters(
      List<Waiter<Q>> waiters, Predicate<Q> isReady, LogTime now) {
    List<Waiter<Q>> readyWaiters = new ArrayList<>();
    waiters.removeIf(waiter ->
        (waiter.deadlineNanos() <= now.elapsedNanos() || isReady.test(waiter.request()))
            && readyWaiters.add(waiter));
    return readyWaiters;
  }
}
