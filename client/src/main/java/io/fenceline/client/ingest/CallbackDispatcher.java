package io.fenceline.client.ingest;

import io.fenceline.core.Futures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs a producer's callbacks outside its sender thread, so that they can wait for it. Thread-safe.
 */
final class CallbackDispatcher {
  private final ScopedValue<Boolean> callbackScope = ScopedValue.newInstance();
  private final Map<Object, CompletableFuture<?>> pendingDispatches = new ConcurrentHashMap<>();
  private final Executor orderedExecutor =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("producer-callbacks").factory());

  /**
   * Returns a future with the outcome of {@code source}. These complete in the order of their
   * sources, except those that a callback creates, because it may wait for them.
   */
  <T> CompletableFuture<T> forwardOutcome(CompletableFuture<T> source) {
    var result = new CompletableFuture<T>();
    CompletableFuture<?> dispatch =
        source.handleAsync(
            (value, failure) ->
                ScopedValue.where(callbackScope, true)
                    .call(() ->
                        failure == null
                            ? result.complete(value)
                            : result.completeExceptionally(failure)),
            callbackScope.isBound() ? Thread::startVirtualThread : orderedExecutor);
    var key = new Object();
    pendingDispatches.put(key, dispatch);
    var _ = dispatch.whenComplete((_, _) -> pendingDispatches.remove(key));
    return result;
  }

  /** Waits for all callbacks, unless one of them is the caller. */
  void awaitCallbacks() {
    if (!callbackScope.isBound()) {
      pendingDispatches.values().forEach(Futures::await);
    }
  }
}
