package io.fenceline.engine.bars.live;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Guards the views and scans of a {@link LiveAggregator}. A join divides its work into short
 * slices. At most one slice competes for the lock, so an advance waits for at most one, however
 * many streams join. Thread-safe.
 */
final class AggregatorLock {
  /** The keys that one slice visits. */
  static final int SLICE_KEY_COUNT = 64;

  private final Lock stateLock = new ReentrantLock(true);
  private final Lock sliceLock = new ReentrantLock(true);
  private @Nullable Throwable updateFailure;

  /** Runs {@code update} before the waiting slices. If it fails, all later slices fail. */
  void runUpdate(Runnable update) {
    stateLock.lock();
    try {
      update.run();
    } catch (RuntimeException | Error e) {
      updateFailure = e;
      throw e;
    } finally {
      stateLock.unlock();
    }
  }

  <T> T callSlice(Supplier<T> slice) {
    return callLocked(
        sliceLock,
        () ->
            callLocked(
                stateLock,
                () -> {
                  if (updateFailure != null) {
                    throw new FencelineException(
                        ErrorCode.UNAVAILABLE,
                        "The live aggregator has failed: " + updateFailure,
                        updateFailure);
                  }
                  return slice.get();
                }));
  }

  void runSlice(Runnable slice) {
    callSlice(() -> {
      slice.run();
      return true;
    });
  }

  private static <T> T callLocked(Lock lock, Supplier<T> action) {
    lock.lock();
    try {
      return action.get();
    } finally {
      lock.unlock();
    }
  }
}
