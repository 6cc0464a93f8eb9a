package io.fenceline.rpc.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fails each call to one peer at its timeout, or earlier if the peer is silent and leaves a ping
 * unanswered. The calls share one timer task, so a call that is answered in time wakes no thread.
 * Thread-safe.
 */
final class CallWatchdog {
  private static final long MIN_CHECK_DELAY_NANOS = 10 * Times.MILLISECOND;

  /** Keeps the scans of very many calls to a small share of the timer thread. */
  private static final long CHECK_DELAY_NANOS_PER_CALL = 2_000;

  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("rpc-timer").daemon().factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private static final class Call {
    final Class<?> requestType;
    final CompletableFuture<?> reply;
    final long startNanos = System.nanoTime();
    final long timeoutNanos;
    final long pingIntervalNanos;
    long checkNanos;

    Call(Request<?> request, CompletableFuture<?> reply) {
      this.reply = reply;
      requestType = request.getClass();
      timeoutNanos = request.getTimeout().toNanos();
      pingIntervalNanos =
          request instanceof Ping ? timeoutNanos : request.getSilenceTimeout().toNanos() / 2;
      planCheck(0);
    }

    void planCheck(long elapsedNanos) {
      checkNanos = startNanos + Math.min(elapsedNanos + pingIntervalNanos, timeoutNanos);
    }
  }

  private final Peer peer;
  private final Set<Call> calls = new HashSet<>();
  private @Nullable Future<?> nextCheck;
  private long nextCheckNanos;

  CallWatchdog(Peer peer) {
    this.peer = peer;
  }

  void watchCall(Request<?> request, CompletableFuture<?> reply) {
    var call = new Call(request, reply);
    synchronized (this) {
      calls.add(call);
      scheduleCheck(call.checkNanos);
    }
    reply.whenComplete((_, _) -> removeCall(call));
  }

  private synchronized void removeCall(Call call) {
    calls.remove(call);
  }

  private synchronized void scheduleCheck(long checkNanos) {
    if (nextCheck != null) {
      if (checkNanos - nextCheckNanos >= 0) {
        return;
      }
      nextCheck.cancel(false);
    }
    long minDelayNanos = MIN_CHECK_DELAY_NANOS + calls.size() * CHECK_DELAY_NANOS_PER_CALL;
    long delayNanos = Math.max(checkNanos - System.nanoTime(), minDelayNanos);
    nextCheckNanos = checkNanos;
    nextCheck = TIMER.schedule(this::checkCalls, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void checkCalls() {
    List<Call> currentCalls;
    synchronized (this) {
      nextCheck = null;
      currentCalls = List.copyOf(calls);
    }
    long nowNanos = System.nanoTime();
    for (Call call : currentCalls) {
      if (nowNanos - call.checkNanos >= 0) {
        checkCall(call, nowNanos - call.startNanos);
      } else {
        scheduleCheck(call.checkNanos);
      }
    }
  }

  private void checkCall(Call call, long elapsedNanos) {
    if (elapsedNanos >= call.timeoutNanos || peer.getPingDelayNanos() >= call.pingIntervalNanos) {
      var failure =
          new FencelineException(
              ErrorCode.TIMEOUT,
              "No reply to %s from %s within %d ms"
                  .formatted(
                      call.requestType.getSimpleName(),
                      peer.getAddress(),
                      elapsedNanos / Times.MILLISECOND));
      removeCall(call);
      Thread.startVirtualThread(() -> call.reply.completeExceptionally(failure));
      return;
    }
    if (peer.getSilenceNanos() >= call.pingIntervalNanos / 2) {
      peer.sendPing();
    }
    call.planCheck(System.nanoTime() - call.startNanos);
    scheduleCheck(call.checkNanos);
  }
}
