package io.fenceline.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one query among concurrent callers.
 *
 * <p>Invariant: a caller gets the answer of a query that started after its call. At most one query
 * is in flight. Thread-safe.
 */
final class SharedQuery<R> {
  /** Keeps each read from trying to connect to a peer that is down. */
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);

  private final Supplier<CompletableFuture<R>> sender;
  private @Nullable CompletableFuture<R> nextAnswer;
  private boolean isInFlight;

  SharedQuery(Supplier<CompletableFuture<R>> sender) {
    this.sender = sender;
  }

  CompletableFuture<R> requestAnswer() {
    CompletableFuture<R> answer;
    synchronized (this) {
      if (nextAnswer == null) {
        nextAnswer = new CompletableFuture<>();
      }
      answer = nextAnswer;
      if (isInFlight) {
        return answer;
      }
      isInFlight = true;
    }
    startNextQuery();
    return answer;
  }

  private void startNextQuery() {
    CompletableFuture<R> answer;
    synchronized (this) {
      answer = nextAnswer;
      nextAnswer = null;
      isInFlight = answer != null;
    }
    if (answer == null) {
      return;
    }
    sender
        .get()
        .whenComplete((value, failure) -> {
          if (failure == null) {
            startNextQuery();
            answer.complete(value);
          } else {
            RETRY_EXECUTOR.execute(this::startNextQuery);
            answer.completeExceptionally(failure);
          }
        });
  }
}
