package io.fenceline.coordinator.raft;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one leadership confirmation among concurrent linearizable reads.
 *
 * <p>Invariant: a read runs after a confirmation that started after the read was scheduled. At most
 * one confirmation is in flight. Thread-safe.
 */
final class ReadBatcher {
  private final Supplier<CompletableFuture<Long>> confirmer;
  private @Nullable CompletableFuture<Long> nextConfirmation;
  private boolean isConfirming;

  ReadBatcher(Supplier<CompletableFuture<Long>> confirmer) {
    this.confirmer = confirmer;
  }

  <R> CompletableFuture<R> scheduleRead(Supplier<R> read) {
    CompletableFuture<R> result;
    synchronized (this) {
      if (nextConfirmation == null) {
        nextConfirmation = new CompletableFuture<>();
      }
      result = nextConfirmation.thenApply(_ -> read.get());
      if (isConfirming) {
        return result;
      }
      isConfirming = true;
    }
    startNextConfirmation();
    return result;
  }

  private void startNextConfirmation() {
    CompletableFuture<Long> confirmation;
    synchronized (this) {
      confirmation = nextConfirmation;
      nextConfirmation = null;
      isConfirming = confirmation != null;
    }
    if (confirmation == null) {
      return;
    }
    // Reads wait for the group's lock, so they must leave JRaft's replication threads.
    confirmer
        .get()
        .whenCompleteAsync(
            (readIndex, failure) -> {
              startNextConfirmation();
              if (failure == null) {
                confirmation.complete(readIndex);
              } else {
                confirmation.completeExceptionally(failure);
              }
            },
            Thread::startVirtualThread);
  }
}
