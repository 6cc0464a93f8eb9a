package io.fenceline.core;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Blocking waits that throw {@link FencelineException}; an interrupt becomes {@code CANCELLED}. */
public final class Futures {
  private Futures() {}

  /** Runs {@code action}, which mostly waits, on a new virtual thread. */
  public static <T> Future<T> startAsync(Supplier<T> action) {
    return CompletableFuture.supplyAsync(action, Thread::startVirtualThread);
  }

  public static <T> T await(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw FencelineException.from(e);
    } catch (InterruptedException e) {
      throw toCancellation(e);
    }
  }

  public static void sleep(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      throw toCancellation(e);
    }
  }

  /** Restores the thread's interrupt flag and returns the exception to throw. */
  public static FencelineException toCancellation(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new FencelineException(ErrorCode.CANCELLED, "The thread was interrupted", cause);
  }
}
