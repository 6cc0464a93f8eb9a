package io.fenceline.worker.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.Futures;
import io.fenceline.core.trace.PhaseTimes;
import io.fenceline.core.trace.Trace;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoreJobsTest {
  private static final int THREAD_COUNT = 4;

  private final ExecutorService threads = Executors.newCachedThreadPool();

  /** Long runs get one core. */
  private final CorePool cores =
      new CorePool(
          1, HostCores.createPrivate(1, 0), () -> 0, () -> PhaseTimes.EMPTY, _ -> {}, () -> true);

  private final AtomicBoolean isCancelled = new AtomicBoolean();

  @AfterEach
  void awaitHelpers() {
    threads.close();
  }

  @Test
  void addsAThreadForEachSplitJob() {
    var allStarted = new Phaser(2 * THREAD_COUNT);

    try (CoreJobs jobs = openJobs(CorePool.Use.SHORT, Futures::await)) {
      jobs.runJobs(
          THREAD_COUNT,
          _ ->
              jobs.runWithExtraThread(
                  allStarted::arriveAndAwaitAdvance, allStarted::arriveAndAwaitAdvance));
    }

    assertThat(allStarted.getPhase()).isOne();
  }

  @Test
  void anotherRunGetsTheCoreThatAWaitingThreadHasReleased() {
    List<CompletableFuture<?>> grants = new ArrayList<>();
    try (CoreJobs jobs = openJobs(CorePool.Use.MEDIUM, Futures::await);
        CorePool.Permit other = cores.openPermit(() -> CorePool.Use.LONG, grants::add)) {
      jobs.yieldCore();
      other.acquireCore();
      assertThat(grants.getFirst()).isNotDone();

      jobs.releaseCore();

      assertThat(grants.getFirst()).isCompleted();
    }
  }

  @Test
  void runsEachNestedJobOnceOnSeveralThreads() {
    var runCounts = new AtomicIntegerArray(100);
    var allStarted = new Phaser(THREAD_COUNT);

    try (CoreJobs jobs = openJobs(CorePool.Use.SHORT, Futures::await)) {
      jobs.runJobs(
          10,
          outer -> {
            if (outer < THREAD_COUNT) {
              allStarted.arriveAndAwaitAdvance();
            }
            jobs.runJobs(10, inner -> runCounts.incrementAndGet(10 * outer + inner));
          });
    }

    assertThat(IntStream.range(0, 100).map(runCounts::get)).containsOnly(1);
  }

  @Test
  void ownerRunsAllJobsIfNoOtherCoreIsFree() {
    Set<Thread> usedThreads = ConcurrentHashMap.newKeySet();

    try (CoreJobs jobs = openJobs(CorePool.Use.LONG, Futures::await)) {
      jobs.yieldCore();
      jobs.runJobs(8, _ -> usedThreads.add(Thread.currentThread()));
    }

    assertThat(usedThreads).containsExactly(Thread.currentThread());
  }

  @Test
  void throwsTheFirstJobsFailureAndAbortsLaterJobs() {
    var allStarted = new Phaser(THREAD_COUNT);
    var abortion = new CompletableFuture<Boolean>();

    try (CoreJobs jobs = openJobs(CorePool.Use.SHORT, Futures::await)) {
      assertThatThrownBy(() ->
              jobs.runJobs(
                  100,
                  index -> {
                    assertThat(index).isLessThan(THREAD_COUNT);
                    allStarted.arriveAndAwaitAdvance();
                    if (index == 3) {
                      yieldUntilAborted(jobs, () -> abortion.complete(true));
                    } else if (index < 2) {
                      abortion.join();
                      jobs.yieldCore();
                    }
                    if (index > 0) {
                      throw new IllegalStateException("job " + index);
                    }
                  }))
          .hasMessage("job 1");
    }
  }

  @Test
  void cancelledOwnerReturnsOnlyAfterItsHelpers() {
    var allStarted = new Phaser(2);
    var hasHelperEnded = new AtomicBoolean();
    var cancellation = new IllegalStateException("revoked");

    try (CoreJobs jobs =
        openJobs(
            CorePool.Use.SHORT,
            _ -> {
              throw cancellation;
            })) {
      assertThatThrownBy(() ->
              jobs.runJobs(
                  2,
                  index -> {
                    allStarted.arriveAndAwaitAdvance();
                    if (index == 1) {
                      yieldUntilAborted(jobs, () -> hasHelperEnded.set(true));
                    }
                  }))
          .isSameAs(cancellation);
    }

    assertThat(hasHelperEnded).isTrue();
  }

  @Test
  void cancellationEndsJobsThatNeverWaitForACore() {
    var allStarted = new Phaser(THREAD_COUNT);

    try (CoreJobs jobs = openJobs(CorePool.Use.SHORT, Futures::await)) {
      assertThatThrownBy(() ->
              jobs.runJobs(
                  THREAD_COUNT,
                  _ -> {
                    allStarted.arriveAndAwaitAdvance();
                    isCancelled.set(true);
                    jobs.yieldCore();
                  }))
          .hasMessageContaining("The attempt has ended");
    }
  }

  @Test
  void countsTheWorkOfHelpers() {
    var allStarted = new Phaser(THREAD_COUNT);
    var workNanos = new AtomicLong();

    try (var _ = Trace.start();
        CoreJobs jobs = openJobs(CorePool.Use.SHORT, Futures::await)) {
      jobs.runJobs(
          THREAD_COUNT,
          _ -> {
            allStarted.arriveAndAwaitAdvance();
            while (Trace.readWorkNanos() < 20_000_000) {
              Thread.onSpinWait();
            }
            workNanos.addAndGet(Trace.readWorkNanos());
          });

      assertThat(Trace.readWorkNanos()).isGreaterThan(workNanos.get() * 9 / 10);
    }
  }

  private CoreJobs openJobs(CorePool.Use use, Consumer<CompletableFuture<?>> waiter) {
    return new CoreJobs(
        cores,
        new CoreJobs.Owner(() -> use, waiter, () -> {}, isCancelled::get),
        threads,
        THREAD_COUNT);
  }

  private static void yieldUntilAborted(CoreJobs jobs, Runnable onAbort) {
    try {
      while (true) {
        jobs.yieldCore();
      }
    } finally {
      onAbort.run();
    }
  }
}
