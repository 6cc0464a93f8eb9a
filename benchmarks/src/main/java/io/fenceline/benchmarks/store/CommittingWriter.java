package io.fenceline.benchmarks.store;

import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Recorder;

/** Stages and commits one window of a stream at fixed intervals, open-loop, on its own thread. */
final class CommittingWriter {
  static final int BLOB_BYTE_COUNT = 10_000;
  private static final long COMMIT_INTERVAL_NANOS = Times.SECOND / 5;

  private final StreamWriter writer;
  private final AtomicLong dueNanos =
      new AtomicLong(
          System.nanoTime() + ThreadLocalRandom.current().nextLong(COMMIT_INTERVAL_NANOS));
  private final CompletableFuture<Void> completion;
  private volatile boolean isStopped;

  /** Starts writing, and records the nanoseconds from each window's due time to its commit. */
  CommittingWriter(StreamWriter writer, Recorder latencies) {
    this.writer = writer;
    completion =
        CompletableFuture.runAsync(() -> commitWindows(latencies), Thread::startVirtualThread);
  }

  long getCommitCount() {
    return writer.getCommitCount();
  }

  /** Waits until the writer has committed the windows that are due by now. */
  void awaitBacklog() {
    long nowNanos = System.nanoTime();
    while (dueNanos.get() < nowNanos && !completion.isDone()) {
      Futures.sleep(Duration.ofMillis(10));
    }
  }

  /** Stops writing, and compares every published window with what was written. */
  void stopAndVerify() {
    isStopped = true;
    Futures.await(completion);
    writer.verifyPublications();
  }

  private void commitWindows(Recorder latencies) {
    for (; !isStopped; dueNanos.addAndGet(COMMIT_INTERVAL_NANOS)) {
      Futures.sleep(Duration.ofNanos(dueNanos.get() - System.nanoTime()));
      writer.commitWindow(BLOB_BYTE_COUNT);
      latencies.recordValue(System.nanoTime() - dueNanos.get());
    }
  }
}
