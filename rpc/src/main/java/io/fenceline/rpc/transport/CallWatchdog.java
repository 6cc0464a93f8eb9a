package io.fenceline.rpc.transport;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Fails one call at its timeout, or earlier if the peer is silent and leaves a ping unanswered. */
final class CallWatchdog {
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("rpc-timer").daemon().factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private final Peer peer;
  private final String requestName;
  private final CompletableFuture<?> reply;
  private final long startNanos = System.nanoTime();
  private final long timeoutNanos;
  private final long pingIntervalNanos;
  private volatile @Nullable Future<?> nextCheck;

  private CallWatchdog(Peer peer, Request<?> request, CompletableFuture<?> reply) {
    this.peer = peer;
    this.reply = reply;
    requestName = request.getClass().getSimpleName();
    timeoutNanos = request.getTimeout().toNanos();
    pingIntervalNanos =
        request instanceof Ping ? timeoutNanos : request.getSilenceTimeout().toNanos() / 2;
  }

  static void watchCall(Peer peer, Request<?> request, CompletableFuture<?> reply) {
    var watchdog = new CallWatchdog(peer, request, reply);
    watchdog.scheduleCheck(0);
    reply.whenComplete((_, _) -> watchdog.cancelCheck());
  }

  private void checkCall() {
    if (reply.isDone()) {
      return;
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    if (elapsedNanos >= timeoutNanos || peer.getPingDelayNanos() >= pingIntervalNanos) {
      var failure =
          new FencelineException(
              ErrorCode.TIMEOUT,
              "No reply to %s from %s within %d ms"
                  .formatted(requestName, peer.getAddress(), elapsedNanos / Times.MILLISECOND));
      Thread.startVirtualThread(() -> reply.completeExceptionally(failure));
      return;
    }
    if (peer.getSilenceNanos() >= pingIntervalNanos / 2) {
      peer.sendPing();
    }
    scheduleCheck(elapsedNanos);
  }

  private void scheduleCheck(long elapsedNanos) {
    nextCheck =
        TIMER.schedule(
            this::checkCall,
            Math.min(pingIntervalNanos, timeoutNanos - elapsedNanos),
            TimeUnit.NANOSECONDS);
  }

  private void cancelCheck() {
    Future<?> check = nextCheck;
    if (check != null) {
      check.cancel(false);
    }
  }
}
