package io.fenceline.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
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
    final Request<?> request;
    final CompletableFuture<?> reply;
    final long startNanos = System.nanoTime();
    final long timeoutNanos;
    final long pingIntervalNanos;
    long checkNanos;

    Call(Request<?> request, CompletableFuture<?> reply) {
      this.reply = reply;
      this.request = request;
      timeoutNanos = request.getTimeout().toNanos();
      pingIntervalNanos =
          request instanceof Ping
              ? timeoutNanos
              : FailureDetection.FACTOR * request.getSilenceTimeout().toNanos() / 2;
      planCheck(0);
    }

    void planCheck(long elapsedNanos) {
      checkNanos = startNanos + Math.min(elapsedNanos + pingIntervalNanos, timeoutNanos);
    }
  }

  private record Check(long dueNanos, Future<?> task) {}

  private final Peer peer;
  private final Set<Call> calls = ConcurrentHashMap.newKeySet();

  /** A check clears this before it reads {@link #calls}, so it sees each call that relied on it. */
  private volatile @Nullable Check nextCheck;

  CallWatchdog(Peer peer) {
    this.peer = peer;
  }

  void watchCall(Request<?> request, CompletableFuture<?> reply) {
    var call = new Call(request, reply);
    calls.add(call);
    reply.whenComplete((_, _) -> calls.remove(call));
    scheduleCheck(call.checkNanos);
  }

  void abandonCalls(Predicate<Request<?>> filter) {
    calls.stream().filter(call -> filter.test(call.request)).forEach(this::failCall);
  }

  private void failCall(Call call) {
    var failure =
        new FencelineException(
            ErrorCode.TIMEOUT,
            "No reply to %s from %s within %d ms"
                .formatted(
                    call.request.getClass().getSimpleName(),
                    peer.getAddress(),
                    (System.nanoTime() - call.startNanos) / Times.MILLISECOND));
    calls.remove(call);
    Thread.startVirtualThread(() -> call.reply.completeExceptionally(failure));
  }

  /** Takes no lock in the usual case, in which an earlier check is scheduled. */
  private void scheduleCheck(long dueNanos) {
    if (hasCheckBy(dueNanos)) {
      return;
    }
    synchronized (this) {
      if (hasCheckBy(dueNanos)) {
        return;
      }
      if (nextCheck != null) {
        nextCheck.task().cancel(false);
      }
      long minDelayNanos = MIN_CHECK_DELAY_NANOS + calls.size() * CHECK_DELAY_NANOS_PER_CALL;
      long delayNanos = Math.max(dueNanos - System.nanoTime(), minDelayNanos);
      nextCheck =
          new Check(dueNanos, TIMER.schedule(this::checkCalls, delayNanos, TimeUnit.NANOSECONDS));
    }
  }

  private boolean hasCheckBy(long dueNanos) {
    Check check = nextCheck;
    return check != null && dueNanos - check.dueNanos() >= 0;
  }

  private void checkCalls() {
    synchronized (this) {
      nextCheck = null;
    }
    long nowNanos = System.nanoTime();
    for (Call call : calls) {
      if (nowNanos - call.checkNanos >= 0) {
        checkCall(call, nowNanos - call.startNanos);
      } else {
        scheduleCheck(call.checkNanos);
      }
    }
  }

  private void checkCall(Call call, long elapsedNanos) {
    boolean isSilent =
        peer.getPingDelayNanos() >= call.pingIntervalNanos
            && (!call.request.toleratesRecentDelays() || peer.isFailed());
    if (elapsedNanos >= call.timeoutNanos || isSilent) {
      failCall(call);
      return;
    }
    if (peer.getSilenceNanos() >= call.pingIntervalNanos / 2) {
      peer.sendPing();
    }
    call.planCheck(System.nanoTime() - call.startNanos);
    scheduleCheck(call.checkNanos);
  }
}
