package io.fenceline.worker.task;

import io.fenceline.cluster.catalog.CalendarClient;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.engine.bars.live.HeapReserver;
import io.fenceline.engine.state.StateCursor;
import io.fenceline.flow.plan.Plan;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.worker.memory.MemoryPool;
import io.fenceline.worker.session.TaskAttempt;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * An attempt as its driver sees it: its plan, its output, and waits that end when it is revoked.
 * Confined to the thread that creates it.
 */
public final class TaskContext {
  private static final long PROGRESS_INTERVAL_NANOS = 200 * Times.MILLISECOND;
  private static final long MAX_STANDBY_DELAY_NANOS = 200 * Times.MILLISECOND;

  private final TaskAttempt attempt;
  private final TaskFlow flow;
  private final StateCursor states = new StateCursor();
  private final TaskOutput output;
  private final long firstWindow;
  private final MemoryPool.Reservation reservation;
  private final RevisionHeap revisionHeap;
  private final Thread thread = Thread.currentThread();

  private long awaitedWindow = Long.MIN_VALUE;
  private boolean isIdleStandby;
  private int reservedKeyCount = -1;
  private long stateByteCount;
  private long stepByteCount;

  public TaskContext(TaskAttempt attempt, TaskFlow flow, MemoryPool.Reservation reservation) {
    this.reservation = reservation;
    revisionHeap = new RevisionHeap(reservation.openSibling("Folding the revised cells"));
    this.attempt = attempt;
    this.flow = flow;
    output = new TaskOutput(attempt, flow, new CheckpointWriter(attempt, flow::getPlan, states));
    firstWindow = output.getNextWindow();
    attempt.onRevoked(() -> LockSupport.unpark(thread));
  }

  public Plan getPlan() {
    return flow.getPlan();
  }

  /** Moves to the newest calendars. It keeps the states, unless a change can have altered them. */
  public void reloadFlow() {
    Plan plan = getPlan();
    if (plan.hasStates()) {
      long window = states.getCheckpoint(plan).window();
      if (window < plan.getStartWindow()
          || !flow.isFixed(plan.getSchedule().getWindowEnd(window))) {
        states.reset();
      }
    }
    awaitedWindow = Long.MIN_VALUE;
    flow.reload();
  }

  /** Throws {@link TaskFlow.CalendarChangedException} if a stream's next window needs a reload. */
  public void pollCalendars() {
    if (flow.needsPolling()) {
      // An idle standby has no cursor, and must not keep the hosts of an old version running.
      long window =
          isIdleStandby
              ? getPlan().getSchedule().findLastSealedWindow(flow.getClock().getWallNanos()) + 1
              : awaitedWindow;
      flow.pollCalendars(Math.max(output.getNextWindow(), window));
    }
  }

  /** Throws {@link TaskFlow.CalendarChangedException} if a stream's calendars have changed. */
  public void requireCurrentCalendars() {
    if (flow.needsPolling()) {
      flow.requireCurrent();
    }
  }

  /** Returns the time after which a known change can have altered windows, or the maximum. */
  public long findCalendarAgreementTime() {
    return flow.findAgreementTime();
  }

  /**
   * Tells {@link #pollCalendars} that the stream publishes nothing before {@code window} is due.
   */
  public void setAwaitedWindow(long window) {
    awaitedWindow = window;
  }

  public RunSpec getRun() {
    return flow.getRun();
  }

  /** Tells whether it is a task of a long run or of a sweep. */
  public boolean isLong() {
    return attempt.getAssignment().isLong();
  }

  /** Tells whether it is long, but of a run that needs only a few CPU-seconds. */
  public boolean isMedium() {
    return attempt.getAssignment().isMedium();
  }

  /** Ranks it by its run's work, or by its own CPU time if the estimate was lower. */
  public CorePool.Use getCoreUse() {
    if (getRun().isStream()) {
      return CorePool.Use.SHORT;
    }
    if (isRecovering()) {
      return isLong() ? CorePool.Use.LONG_RETRY : CorePool.Use.SHORT;
    }
    return new CorePool.Use(Math.max(attempt.getAssignment().workNanos(), Trace.readWorkNanos()));
  }

  /** Returns the most ranges of its windows that should be evaluated at once. */
  public int getSliceCount() {
    return attempt.getAssignment().sliceCount();
  }

  /** Returns the most threads that should evaluate its windows. */
  public int getThreadCount() {
    return attempt.getAssignment().threadCount();
  }

  /** Returns the cursor that all evaluators of the task share. */
  public StateCursor getStates() {
    return states;
  }

  public TaskOutput getOutput() {
    return output;
  }

  /** Returns whether the previous attempt of its task ended without progress. */
  public boolean isRetry() {
    return attempt.getAssignment().attemptIndex() > 0;
  }

  /** Returns whether it is a retry without a finished window, which the gate gives a deadline. */
  public boolean isRecovering() {
    return isRetry() && output.getNextWindow() == firstWindow;
  }

  public void addInputTime(long nanos) {
    attempt.addInputTime(nanos);
  }

  public void recordStages() {
    attempt.recordStages();
  }

  /** Tells whether its lease has ended, as it does when its run is cancelled. Thread-safe. */
  public boolean isRevoked() {
    return attempt.isRevoked();
  }

  /** Any thread may call it. */
  public void addProgress(long byteCount) {
    attempt.addProgress(byteCount);
  }

  /**
   * Waits for the memory of an evaluator of {@code evaluatedPlan}. Call it again before each step
   * that can have new keys, and {@link #releaseState} before evaluating another plan.
   */
  public void reserveState(Plan evaluatedPlan, int keyCount, long stringByteCount) {
    if (keyCount > reservedKeyCount) {
      // Rows that grow get an eighth more slots than there are keys.
      int slotCount =
          reservedKeyCount < 0
              ? keyCount
              : Math.max(keyCount, reservedKeyCount + reservedKeyCount / 8);
      // The spare slots alone must not exceed what the scheduler has counted.
      long maxByteCount =
          Math.max(
              evaluatedPlan.estimateMemoryBytes(keyCount), getRun().flow().cost().memoryBytes());
      long byteCount = evaluatedPlan.estimateMemoryBytes(slotCount);
      stateByteCount =
          Math.max(stateByteCount, Math.min(byteCount, maxByteCount) + stringByteCount);
      awaitReservation();
      reservedKeyCount = byteCount <= maxByteCount ? slotCount : keyCount;
    }
  }

  /** Waits for the memory of an evaluator of the task's whole plan. */
  public void reserveState(int keyCount) {
    reserveState(getPlan(), keyCount, 0);
  }

  /** Sets the memory of the steps that the evaluator has yet to read, and waits if it grows. */
  public void reserveSteps(long byteCount) {
    long growth = byteCount - stepByteCount;
    stepByteCount = byteCount;
    if (growth > 0) {
      awaitReservation();
    } else if (growth < 0) {
      reservation.shrinkTo(stateByteCount + stepByteCount);
      recordStreamMemory();
    }
  }

  /**
   * Returns the reserver of its own aggregator's revisions, which {@link #releaseState} empties.
   */
  public HeapReserver getRevisionHeap() {
    return revisionHeap;
  }

  /** Returns the most that it should reserve for further threads. */
  public long getAffordableByteCount() {
    return reservation.getAffordableByteCount();
  }

  /** Reserves the memory of a further thread, without waiting. Any thread may call it. */
  public Optional<MemoryPool.Reservation> tryReserveMore(long byteCount) {
    return reservation.tryReserveMore(byteCount);
  }

  private void recordStreamMemory() {
    if (getRun().isStream()) {
      attempt.recordStreamMemory(stateByteCount + stepByteCount);
    }
  }

  private void awaitReservation() {
    try (var _ = Trace.enterPhase(Phase.MEMORY)) {
      recordStreamMemory();
      CompletableFuture<?> grant = reservation.requestGrowth(stateByteCount + stepByteCount);
      attempt.recordMemoryRequest(grant);
      awaitWork(grant, () -> System.nanoTime() / Times.MILLISECOND);
    }
  }

  public void releaseState() {
    reservation.close();
    revisionHeap.releaseMemory();
    stateByteCount = 0;
    stepByteCount = 0;
    reservedKeyCount = -1;
  }

  /** Commits a stream's windows, and tells the gate that it waits only for its next as-of time. */
  public void commitBeforeIdling() {
    output.commitWindows();
    var schedule = getPlan().getSchedule();
    long nextWindow = output.getNextWindow();
    attempt.reportCaughtUp(
        nextWindow > schedule.getLastWindow() ? Long.MAX_VALUE : schedule.getAsOfTime(nextWindow));
  }

  /** Idles until the cluster's clock, which can be corrected meanwhile, reaches {@code time}. */
  public void idleUntilTime(long time) {
    long now;
    while ((now = flow.getClock().getWallNanos()) < time) {
      idleUntil(
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, Math.min(time - now, Times.SECOND), TimeUnit.NANOSECONDS));
    }
  }

  /** Commits a stream's windows, and sleeps until {@code nextStep} is complete. */
  public void idleUntil(CompletableFuture<?> nextStep) {
    commitBeforeIdling();
    nextStep.whenComplete((_, _) -> LockSupport.unpark(thread));
    try (var _ = Trace.enterPhase(Phase.INPUTS)) {
      while (!nextStep.isDone()) {
        parkThread(Long.MAX_VALUE);
      }
    }
    long delayNanos =
        Math.min(MAX_STANDBY_DELAY_NANOS, getPlan().getSchedule().getBarDuration() / 2);
    attempt.yieldToLeaseHolders(delayNanos);
  }

  /** Tells the gate that an input has delivered nothing during a whole poll. */
  public void reportLateInput() {
    attempt.reportLateInput();
  }

  public boolean isStandby() {
    return !attempt.getLeaseStart().isDone();
  }

  /**
   * Holds a standby's memory and computes nothing until it has the lease. Its output then continues
   * at the run's cursor.
   */
  public void idleUntilPromotion() {
    await(reservation.requestGrowth(getRun().flow().cost().getStandbyMemoryBytes()));
    isIdleStandby = true;
    try {
      idleUntil(attempt.getLeaseStart());
    } finally {
      isIdleStandby = false;
    }
    output.rewindTo(attempt.getLeaseStart().join());
  }

  /** Waits for an input. */
  public <T> T await(CompletableFuture<T> future) {
    try (var _ = Trace.enterPhase(Phase.INPUTS)) {
      return awaitWork(future, () -> 0);
    }
  }

  /** Waits for work that is shared with other tasks, and reports the growth of its progress. */
  public <T> T awaitWork(CompletableFuture<T> future, LongSupplier sharedProgress) {
    if (!future.isDone()) {
      future.whenComplete((_, _) -> LockSupport.unpark(thread));
      parkThread(PROGRESS_INTERVAL_NANOS);
    }
    while (!future.isDone()) {
      long startProgress = sharedProgress.getAsLong();
      parkThread(PROGRESS_INTERVAL_NANOS);
      addProgress(sharedProgress.getAsLong() - startProgress);
    }
    return Futures.await(future);
  }

  /** Sleeps until {@link System#nanoTime} reaches {@code deadlineNanos}. */
  public void sleepUntil(long deadlineNanos) {
    while (deadlineNanos - System.nanoTime() > 0) {
      parkThread(deadlineNanos - System.nanoTime());
    }
  }

  private void parkThread(long timeoutNanos) {
    output.checkNotCancelled();
    pollCalendars();
    LockSupport.parkNanos(
        flow.needsPolling()
            ? Math.min(timeoutNanos, CalendarClient.MAX_AGE.toNanos())
            : timeoutNanos);
  }
}
