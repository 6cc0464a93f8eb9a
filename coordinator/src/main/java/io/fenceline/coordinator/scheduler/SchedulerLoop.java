package io.fenceline.coordinator.scheduler;

import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.WatchWork;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.protocol.gate.SchedulerRequest;
import io.fenceline.protocol.gate.SchedulerRequest.ClusterLoad;
import io.fenceline.protocol.gate.SchedulerRequest.Directives;
import io.fenceline.protocol.gate.SchedulerRequest.GetClusterLoad;
import io.fenceline.protocol.gate.SchedulerRequest.ListWaitReasons;
import io.fenceline.protocol.gate.SchedulerRequest.PollDirectives;
import io.fenceline.protocol.gate.SchedulerRequest.ReportProgress;
import io.fenceline.transport.Caller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects one {@link Scheduler} to the network for one term of leadership. One thread owns all
 * state: each cycle drains a queue of actions, and then dispatches once for all of them.
 */
final class SchedulerLoop implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SchedulerLoop.class);
  private static final long TICK_NANOS = 25 * Times.MILLISECOND;
  private static final long MAX_CLOCK_STEP_NANOS = 2 * TICK_NANOS;
  private static final Duration DISPATCH_RETRY_TIMEOUT = Duration.ofMillis(200);

  private record Poll(CompletableFuture<Object> reply, long deadlineNanos) {}

  private final GroupClient groupClient;
  private final TimeSource timeSource;
  private final Scheduler scheduler;
  private final AdvisoryRequests advisoryRequests;
  private final Outbox outbox = new Outbox();
  private final BlockingQueue<Runnable> actions = new LinkedBlockingQueue<>();
  private final Map<Long, CompletableFuture<?>> pendingReplies = new ConcurrentHashMap<>();
  private final AtomicLong nextReplyId = new AtomicLong();
  private final SequencedMap<NodeId, Poll> pollsByDeadline = new LinkedHashMap<>();
  private final Map<NodeId, Caller> connections = new HashMap<>();
  private volatile boolean isClosed;
  private volatile long queuedMillis;

  /** Stands still while this process is paused, so that its pause is not taken for the workers'. */
  private long observedNanos;

  /** Every submission asks for the load, so it is computed at most once a tick. */
  private @Nullable ClusterLoad cachedLoad;

  SchedulerLoop(NodeContext context) {
    groupClient = context.getGroupClient();
    timeSource = context.getTimeSource();
    advisoryRequests = new AdvisoryRequests(timeSource::getMonotonicNanos);
    int shardCount = context.getConfig().gateShardCount();
    scheduler = new Scheduler(shardCount, () -> observedNanos);
    Thread.ofPlatform().daemon().name("scheduler").start(this::runCycles);
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      GroupId groupId = GroupId.ofGateShard(shardIndex);
      actions.add(() -> watchShard(groupId));
    }
  }

  CompletableFuture<Object> handleRequest(SchedulerRequest<?> request, Caller caller) {
    var reply = new CompletableFuture<>();
    long replyId = nextReplyId.getAndIncrement();
    pendingReplies.put(replyId, reply);
    reply.whenComplete((_, _) -> pendingReplies.remove(replyId));
    if (isClosed) {
      reply.completeExceptionally(SchedulerService.createNotLeaderException());
    } else {
      actions.add(() -> applyRequest(request, caller, reply));
    }
    return reply;
  }

  /** Returns {@link Scheduler#estimateQueuedMillis}, as of at most a second ago. */
  long getQueuedMillis() {
    return queuedMillis;
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    isClosed = true;
    pendingReplies
        .values()
        .forEach(reply -> reply.completeExceptionally(SchedulerService.createNotLeaderException()));
  }

  private void runCycles() {
    long previousNanos = timeSource.getMonotonicNanos();
    long nextTickNanos = 0;
    long nextEstimateNanos = 0;
    List<Runnable> batch = new ArrayList<>();
    try {
      while (!isClosed) {
        Optional.ofNullable(actions.poll(TICK_NANOS, TimeUnit.NANOSECONDS)).ifPresent(batch::add);
        actions.drainTo(batch);
        long nowNanos = timeSource.getMonotonicNanos();
        observedNanos += Math.min(nowNanos - previousNanos, MAX_CLOCK_STEP_NANOS);
        previousNanos = nowNanos;
        batch.forEach(Runnable::run);
        batch.clear();
        if (observedNanos >= nextTickNanos) {
          nextTickNanos = observedNanos + TICK_NANOS;
          scheduler.detectFailures();
          expirePolls();
          cachedLoad = null;
        }
        scheduler.dispatchWork().forEach(this::sendDispatch);
        scheduler.deliverDirectives(pollsByDeadline::containsKey, this::answerPoll);
        outbox.sendMessages(/* isBusy= */ !actions.isEmpty());
        advisoryRequests.answerRequests();
        if (observedNanos >= nextEstimateNanos) {
          nextEstimateNanos = observedNanos + Times.SECOND;
          queuedMillis = scheduler.estimateQueuedMillis();
        }
      }
    } catch (InterruptedException | RuntimeException | Error e) {
      LOGGER.error("The scheduler failed, and will rebuild its state", e);
      close();
    }
  }

  private void applyRequest(
      SchedulerRequest<?> request, Caller caller, CompletableFuture<Object> reply) {
    switch (request) {
      case PollDirectives poll -> {
        answerPoll(poll.workerId(), Directives.NONE);
        pollsByDeadline.put(
            poll.workerId(), new Poll(reply, observedNanos + SchedulerRequest.POLL_WAIT.toNanos()));
        scheduler.recordPoll(poll);
        watchConnection(poll.workerId(), caller);
      }
      case ReportProgress report -> sendReply(reply, scheduler.recordProgress(report));
      case ListWaitReasons(var runIds) ->
          advisoryRequests.addRequest(
              () -> reply.complete(scheduler.listWaitReasons(runIds)),
              () -> reply.complete(Map.of()));
      case GetClusterLoad _ -> {
        cachedLoad = cachedLoad == null ? scheduler.getLoad() : cachedLoad;
        sendReply(reply, cachedLoad);
      }
    }
  }

  private void watchConnection(NodeId workerId, Caller caller) {
    if (!caller.equals(connections.put(workerId, caller))) {
      caller.closeReason().thenRun(() -> actions.add(() -> recordDisconnect(workerId, caller)));
    }
  }

  private void recordDisconnect(NodeId workerId, Caller caller) {
    if (connections.remove(workerId, caller)) {
      answerPoll(workerId, Directives.NONE);
      scheduler.recordDisconnect(workerId);
    }
  }

  private void expirePolls() {
    for (var oldest = pollsByDeadline.firstEntry();
        oldest != null && oldest.getValue().deadlineNanos() <= observedNanos;
        oldest = pollsByDeadline.firstEntry()) {
      answerPoll(oldest.getKey(), Directives.NONE);
    }
  }

  private void answerPoll(NodeId workerId, Directives directives) {
    Poll poll = pollsByDeadline.remove(workerId);
    if (poll != null) {
      sendReply(poll.reply(), directives);
    }
  }

  private void sendReply(CompletableFuture<Object> reply, Object value) {
    outbox.addMessage(() -> reply.complete(value));
  }

  private void watchShard(GroupId groupId) {
    WatchWork watch = scheduler.createWatch(groupId);
    outbox.addMessage(() -> sendWatch(watch));
  }

  private void sendWatch(WatchWork watch) {
    GroupId groupId = watch.groupId();
    groupClient
        .send(watch)
        .thenAccept(update -> actions.add(() -> scheduler.applyUpdate(groupId, update)))
        .exceptionallyAsync(
            failure -> {
              LOGGER.warn(
                  "Watching {} failed: {}", groupId, FencelineException.from(failure).getMessage());
              Futures.sleep(DISPATCH_RETRY_TIMEOUT);
              return null;
            },
            Thread::startVirtualThread)
        .thenRun(() -> actions.add(() -> watchShard(groupId)));
  }

  private void sendDispatch(DispatchWork dispatch) {
    if (!dispatch.revocations().isEmpty()) {
      LOGGER.info(
          "Revoking {} leases of {}: {}",
          dispatch.revocations().size(),
          dispatch.groupId(),
          dispatch.revocations().getFirst().reason());
    }
    CompletableFuture.supplyAsync(
            () -> groupClient.call(dispatch, DISPATCH_RETRY_TIMEOUT), Thread::startVirtualThread)
        .whenComplete((update, _) ->
            actions.add(() -> scheduler.completeDispatch(dispatch.groupId(), update)));
  }
}
