package io.fenceline.testing.fuzz;

import com.sun.management.ThreadMXBean;
import io.fenceline.core.FencelineException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs cases one at a time. A case must give a result or a user error, within the timeout and the
 * allocation limit; anything else is a finding. Not thread-safe.
 */
public final class Fuzzer implements AutoCloseable {
  /** Counts garbage too. No input exceeds a few hundred kilobytes. */
  private static final long MAX_ALLOCATED_BYTE_COUNT = 512L << 20;

  private static final int MAX_MESSAGE_LENGTH = 10_000;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Duration timeout;
  private ExecutorService executor = createExecutor();
  private volatile Thread caseThread = Thread.currentThread();
  private long acceptedCount;

  public Fuzzer(Duration timeout) {
    this.timeout = timeout;
  }

  /** Returns the finding, if any. The thread of a case that times out is abandoned. */
  public Optional<Throwable> runCase(FuzzCase fuzzCase) throws InterruptedException {
    try {
      boolean isAccepted =
          executor.submit(() -> runAction(fuzzCase)).get(timeout.toNanos(), TimeUnit.NANOSECONDS);
      acceptedCount += isAccepted ? 1 : 0;
      return Optional.empty();
    } catch (ExecutionException e) {
      return Optional.ofNullable(e.getCause());
    } catch (TimeoutException e) {
      var finding = new TimeoutException("The case still runs after " + timeout);
      finding.setStackTrace(caseThread.getStackTrace());
      executor.shutdownNow();
      executor = createExecutor();
      return Optional.of(finding);
    }
  }

  /** Returns the number of cases that gave a result. */
  public long getAcceptedCount() {
    return acceptedCount;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private boolean runAction(FuzzCase fuzzCase) {
    caseThread = Thread.currentThread();
    long startByteCount = THREADS.getCurrentThreadAllocatedBytes();
    FencelineException refusal = null;
    try {
      fuzzCase.action().run();
    } catch (FencelineException e) {
      if (!fuzzCase.isUserError().test(e)) {
        throw e;
      }
      refusal = e;
    }
    checkLimits(THREADS.getCurrentThreadAllocatedBytes() - startByteCount, refusal);
    return refusal == null;
  }

  private static void checkLimits(long allocatedByteCount, @Nullable FencelineException refusal) {
    if (allocatedByteCount > MAX_ALLOCATED_BYTE_COUNT) {
      throw new AssertionError("The case allocated " + allocatedByteCount + " bytes", refusal);
    }
    if (refusal != null && String.valueOf(refusal.getMessage()).length() > MAX_MESSAGE_LENGTH) {
      throw new AssertionError(
          "The message exceeds " + MAX_MESSAGE_LENGTH + " characters", refusal);
    }
  }

  private static ExecutorService createExecutor() {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
  }
}
