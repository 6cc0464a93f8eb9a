package io.fenceline.worker.task;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.engine.JobRunner;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs jobs on the thread that owns it and on helper threads, each under a permit of the {@link
 * CorePool}.
 *
 * <p>Invariant: a helper takes a job only once it has a core, and a thread gives up its core while
 * it waits for helpers. So on a saturated host the owner runs all jobs, and waits for nothing.
 */
public final class CoreJobs implements JobRunner, AutoCloseable {
  /**
   * What the jobs compute for.
   *
   * @param use any thread may call it
   * @param waiter returns on the owner's thread once a future has succeeded, or throws
   * @param progressReporter any thread may call it
   * @param isCancelled any thread may call it
   */
  public record Owner(
      Supplier<CorePool.Use> use,
      Consumer<CompletableFuture<?>> waiter,
      Runnable progressReporter,
      BooleanSupplier isCancelled) {}

  /** How long an aborted job can go on waiting for a core. */
  private static final long ABORT_POLL_MILLIS = 50;

  private final CorePool cores;
  private final Owner owner;
  private final Executor threads;
  private final int threadCount;
  private final Semaphore idleHelpers;
  private final CorePool.Permit ownPermit;
  private final Map<Thread, Helper> helpers = new ConcurrentHashMap<>();

  /** The calling thread becomes the owner. Helpers run on {@code threads}. */
  public CoreJobs(CorePool cores, Owner owner, Executor threads, int threadCount) {
    this.cores = cores;
    this.owner = owner;
    this.threads = threads;
    this.threadCount = threadCount;
    idleHelpers = new Semaphore(threadCount - 1);
    ownPermit = cores.openPermit(owner.use, owner.waiter);
  }

  @Override
  public int getThreadCount() {
    return threadCount;
  }

  @Override
  public void runJobs(int jobCount, IntConsumer job) {
    runJobs(jobCount, job, idleHelpers);
  }

  /** Returns whether the host has a core for {@link #runWithExtraThread}. */
  public boolean canAddThread() {
    return cores.hasSpareCore(owner.use.get());
  }

  /** Runs {@code first} on this thread, and {@code second} on one beyond the thread count. */
  public void runWithExtraThread(Runnable first, Runnable second) {
    runJobs(2, index -> (index == 0 ? first : second).run(), new Semaphore(1));
  }

  private void runJobs(int jobCount, IntConsumer job, Semaphore helperPermits) {
    Helper caller = helpers.get(Thread.currentThread());
    var batch = new JobBatch(jobCount, job, () -> caller != null && caller.isAborted());
    int index = batch.takeJob();
    for (int count = 1; count < jobCount && helperPermits.tryAcquire(); count++) {
      threads.execute(() -> {
        try {
          new Helper(batch).run();
        } finally {
          helperPermits.release();
        }
      });
    }
    for (; index != JobBatch.NO_JOB; index = batch.takeJob()) {
      batch.runJob(index, () -> {});
    }
    awaitHelpers(batch, caller);
    batch.throwFailure();
  }

  @Override
  public void yieldCore() {
    if (owner.isCancelled.getAsBoolean()) {
      throw new FencelineException(ErrorCode.CANCELLED, "The attempt has ended");
    }
    yieldBeforeWindow();
  }

  /**
   * As {@link #yieldCore}, but it leaves a cancellation to the window's append, which first offers
   * the part in progress to the gate.
   */
  public void yieldBeforeWindow() {
    owner.progressReporter.run();
    Helper helper = helpers.get(Thread.currentThread());
    if (helper == null) {
      ownPermit.acquireCore();
    } else {
      helper.checkNotAborted();
      helper.permit.acquireCore();
    }
  }

  /** Gives up the calling thread's core until its next {@link #yieldCore}. */
  public void releaseCore() {
    Helper helper = helpers.get(Thread.currentThread());
    (helper == null ? ownPermit : helper.permit).close();
  }

  /** Gives up the owner's core until its next {@link #yieldCore}. */
  @Override
  public void close() {
    ownPermit.close();
  }

  /** Even a cancelled owner waits, because the jobs read blocks that it has pinned. */
  private void awaitHelpers(JobBatch batch, @Nullable Helper caller) {
    long attributedNanos = 0;
    if (!batch.completion.isDone()) {
      (caller == null ? ownPermit : caller.permit).close();
      attributedNanos -= Trace.readWorkNanos();
      try (var span = Trace.enterPhase(Phase.CORES)) {
        try {
          if (caller == null) {
            owner.waiter.accept(batch.completion);
          }
        } catch (RuntimeException | Error e) {
          batch.recordFailure(JobBatch.NO_JOB, e);
        }
        batch.completion.join();
        span.divideBy(batch.getLastHelperTimes());
      }
      attributedNanos += Trace.readWorkNanos();
    }
    Trace.addParallelWork(batch.getHelperWorkNanos() - attributedNanos);
  }

  /** One thread's help with a batch. */
  private final class Helper implements Runnable {
    private final JobBatch batch;
    private final CorePool.Permit permit = cores.openPermit(owner.use, this::awaitGrant);
    private volatile int index = JobBatch.NO_JOB;
    private long reportedNanos;

    Helper(JobBatch batch) {
      this.batch = batch;
    }

    @Override
    public void run() {
      helpers.put(Thread.currentThread(), this);
      try (var _ = Trace.start();
          permit) {
        while (!batch.exhaustion.isDone()) {
          permit.acquireCore();
          index = batch.takeJob();
          if (index != JobBatch.NO_JOB) {
            batch.runJob(index, this::reportTimes);
            index = JobBatch.NO_JOB;
          }
        }
      } catch (CancellationException _) {
        // Other threads took the last job while this one waited for a core.
      } finally {
        helpers.remove(Thread.currentThread());
      }
    }

    boolean isAborted() {
      return batch.isAborted(index);
    }

    void checkNotAborted() {
      if (isAborted()) {
        throw new CancellationException("An earlier job has failed");
      }
    }

    /** The permit reads the thread's times too, so they are not reset. */
    private void reportTimes() {
      long workNanos = Trace.readWorkNanos();
      batch.addHelperTimes(workNanos - reportedNanos, Trace.readTimes());
      reportedNanos = workNanos;
    }

    private void awaitGrant(CompletableFuture<?> grant) {
      if (index == JobBatch.NO_JOB) {
        CompletableFuture.anyOf(grant, batch.exhaustion).join();
        if (!grant.isDone()) {
          throw new CancellationException("No job is left");
        }
      }
      while (!grant.isDone()) {
        checkNotAborted();
        grant
            .thenApply(_ -> true)
            .completeOnTimeout(false, ABORT_POLL_MILLIS, TimeUnit.MILLISECONDS)
            .join();
      }
    }
  }
}
