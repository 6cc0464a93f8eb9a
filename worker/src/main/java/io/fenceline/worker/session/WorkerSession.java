package io.fenceline.worker.session;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.RestoreBarrier;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.core.Futures;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.GateQuery.GetRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.SchedulerRequest;
import io.fenceline.protocol.gate.SchedulerRequest.AttemptProgress;
import io.fenceline.protocol.gate.SchedulerRequest.Directives;
import io.fenceline.protocol.gate.SchedulerRequest.LiveMemory;
import io.fenceline.protocol.gate.SchedulerRequest.PollDirectives;
import io.fenceline.protocol.gate.SchedulerRequest.ReportProgress;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.protocol.lease.Lease;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's connection to the scheduler: receives assignments, renews their leases, reports their
 * progress, and runs roll-up tasks itself.
 *
 * <p>Invariant: a lease starts at most one attempt, however often its assignment is delivered.
 * Thread-safe.
 */
public final class WorkerSession implements AutoCloseable {
  /** Adds the worker's pool to the sizes of its streams. */
  @FunctionalInterface
  public interface LiveMemoryReporter {
    /** Returns null if the scheduler must rely on the capacity and the estimates. */
    @Nullable LiveMemory describeMemory(Map<RunId, Long> streamBytes);
  }

  private static final int REMEMBERED_LEASE_COUNT = 4_096;
  private static final Duration POLL_RETRY_INTERVAL = Duration.ofMillis(200);

  private final NodeContext context;
  private final Supplier<WorkerCapacity> capacity;
  private final LiveMemoryReporter liveMemory;
  private final Consumer<TaskAttempt> executor;
  private final SessionServices services;
  private final LeaseKeeper leaseKeeper;
  private final StandbyStreams standbys;
  private final WarmUpTasks warmUps;
  private final EarlyTasks earlyTasks;
  private final Map<Lease, AttemptLease> attempts = new ConcurrentHashMap<>();

  /** The scheduler reads no stream's progress. */
  private final Set<AttemptLease> slotAttempts = ConcurrentHashMap.newKeySet();

  private final Set<Lease> catchingUpLeases = ConcurrentHashMap.newKeySet();

  private final List<PeriodicTask> loops = new CopyOnWriteArrayList<>();
  private final Semaphore workSignal = new Semaphore(0);
  private final AtomicLong startedAttemptCount = new AtomicLong();
  private volatile boolean isClosed;
  private volatile @Nullable Boolean isSpare;
  private final CompletableFuture<Boolean> activation = new CompletableFuture<>();

  // Confined to the polling thread.
  private final SequencedSet<Lease> startedLeases = new LinkedHashSet<>();
  private final RestoreBarrier restoreBarrier;
  private final RevertBarrier revertBarrier;

  private WorkerSession(
      NodeContext context,
      Supplier<WorkerCapacity> capacity,
      LiveMemoryReporter liveMemory,
      Consumer<TaskAttempt> executor) {
    this.liveMemory = liveMemory;
    this.context = context;
    this.capacity = capacity;
    this.executor = executor;
    services = SessionServices.create(context);
    standbys =
        new StandbyStreams(
            runId ->
                context.getGroupClient().send(new GetRun(runId, 0)).thenApply(RunStatus::cursor),
            executor,
            System::nanoTime);
    warmUps = new WarmUpTasks(capacity.get(), executor);
    earlyTasks = new EarlyTasks(executor, EarlyTasks.GRANT_TIMEOUT);
    restoreBarrier = new RestoreBarrier(context);
    revertBarrier = new RevertBarrier(new FlowClient(context)::propagateReverts);
    leaseKeeper = new LeaseKeeper(context.getGroupClient());
  }

  /**
   * Registers the worker in the background.
   *
   * @param executor starts each range or stream attempt on another thread, without blocking. A
   *     revoked attempt's slot can be assigned again before that attempt has stopped
   */
  public static WorkerSession start(
      NodeContext context,
      Supplier<WorkerCapacity> capacity,
      LiveMemoryReporter liveMemory,
      Consumer<TaskAttempt> executor) {
    var session = new WorkerSession(context, capacity, liveMemory, executor);
    context.getGroupClient().setIdleCheck(session::isIdleSpare);
    session.loops.add(
        PeriodicTask.start("directive-poll", POLL_RETRY_INTERVAL, session::pollDirectives));
    // Hashing and TLS can occupy all carriers of virtual threads for longer than a report timeout.
    session.loops.add(
        PeriodicTask.startOnPlatformThread(
            "progress-report", POLL_RETRY_INTERVAL, session::reportProgress));
    session.loops.add(
        PeriodicTask.start(
            "late-windows", LateWindowLog.INTERVAL, session.services.lateWindows()::writeSummary));
    return session;
  }

  /** Returns the number of attempts that have not ended. */
  public int getAttemptCount() {
    return attempts.size();
  }

  /**
   * Returns whether the scheduler leaves its host's tasks to other workers, once it has decided.
   */
  public Optional<Boolean> isSpare() {
    return Optional.ofNullable(isSpare);
  }

  public boolean isIdleSpare() {
    return isSpare().orElse(false) && attempts.isEmpty() && standbys.listRunIds().isEmpty();
  }

  /** Completes when the scheduler first makes this worker active, or gives it work as a spare. */
  public CompletableFuture<?> getActivation() {
    return activation;
  }

  /** Returns the number of attempts that it has been assigned. */
  public long getStartedAttemptCount() {
    return startedAttemptCount.get();
  }

  /** Revokes all attempts locally. The scheduler reassigns them when the connection closes. */
  @Override
  public void close() {
    isClosed = true;
    workSignal.release();
    loops.forEach(PeriodicTask::close);
    leaseKeeper.close();
    standbys.listRunIds().forEach(standbys::stopStandby);
    attempts.values().forEach(AttemptLease::markRevoked);
  }

  private void pollDirectives() {
    // A run that resumed before its blobs are restored would fail.
    if (!restoreBarrier.isOpen()) {
      return;
    }
    revertBarrier.propagateOnce();
    NodeInfo node = context.getNodeInfo();
    Directives directives = Directives.NONE;
    while (!isClosed) {
      directives.assignments().forEach(this::startAttempt);
      directives.earlyTasks().forEach(earlyTasks::startTask);
      directives.stoppedStandbys().forEach(standbys::stopStandby);
      directives.startedStandbys().forEach(standbys::startStandby);
      standbys.removeFailedStandbys();
      directives.warmUpTasks().forEach(warmUps::offerTask);
      if (directives.isSpare() != null) {
        isSpare = directives.isSpare();
      }
      if (!directives.assignments().isEmpty() || (isSpare != null && !isIdleSpare())) {
        activation.complete(true);
      }
      workSignal.release();
      if (!directives.endedLeases().isEmpty()) {
        leaseKeeper.renewLeases(Set.copyOf(directives.endedLeases())::contains);
      }
      List<Lease> receivedLeases =
          directives.assignments().stream().map(Assignment::lease).toList();
      var poll =
          new PollDirectives(
              node.nodeId(),
              node.incarnation(),
              startedAttemptCount.get() - attempts.size() + warmUps.getEndedTaskCount(),
              capacity.get(),
              context.isDraining(),
              receivedLeases,
              standbys.listRunIds(),
              isSpare,
              describeLiveMemory());
      directives = context.getGroupClient().call(poll);
    }
  }

  private @Nullable LiveMemory describeLiveMemory() {
    return liveMemory.describeMemory(services.streamSizes().listSizes());
  }

  private void startAttempt(Assignment assignment) {
    Lease lease = assignment.lease();
    revertBarrier.propagateIfEpochIsNew(lease);
    if (!rememberLease(lease)) {
      return;
    }
    var attemptLease = new AttemptLease(lease, context.getGroupClient());
    startedAttemptCount.incrementAndGet();
    attempts.put(lease, attemptLease);
    attemptLease.onEnded(leaseKeeper.keepLease(lease, attemptLease::markRevoked)::close);
    attemptLease.onEnded(() -> attempts.remove(lease));
    if (assignment.kind() != TaskKind.STREAM) {
      slotAttempts.add(attemptLease);
      attemptLease.onEnded(() -> slotAttempts.remove(attemptLease));
    } else if (assignment.run().mode() == RunMode.LIVE) {
      catchingUpLeases.add(lease);
      attemptLease.onCaughtUp(() -> catchingUpLeases.remove(lease));
    }
    try {
      if (assignment.kind() == TaskKind.ROLL_UP) {
        Thread.ofPlatform()
            .daemon()
            .priority(Thread.MIN_PRIORITY)
            .name("roll-up")
            .start(new RollUpAttempt(assignment, attemptLease, services));
      } else {
        var attempt = new LeasedAttempt(assignment, attemptLease, services);
        if (!standbys.promoteStandby(attempt) && !earlyTasks.promoteTask(attempt)) {
          executor.accept(attempt);
        }
      }
    } catch (RuntimeException e) {
      attemptLease.reportFailure(e);
    }
  }

  /** Returns false for a repeat. The oldest lease is forgotten only if its attempt has ended. */
  private boolean rememberLease(Lease lease) {
    if (startedLeases.size() >= REMEMBERED_LEASE_COUNT + attempts.size()) {
      Lease oldestLease = startedLeases.removeFirst();
      while (attempts.containsKey(oldestLease)) {
        startedLeases.add(oldestLease);
        oldestLease = startedLeases.removeFirst();
      }
    }
    return startedLeases.add(lease);
  }

  private void reportProgress() {
    long intervalNanos = SchedulerRequest.ReportInterval.MIN_NANOS;
    while (!isClosed) {
      workSignal.drainPermits();
      List<AttemptProgress> progress =
          Stream.concat(
                  slotAttempts.stream().map(AttemptLease::getProgress),
                  catchingUpLeases.stream().map(lease -> new AttemptProgress(lease, 0, 0, false)))
              .toList();
      if (!attempts.isEmpty() || !standbys.listRunIds().isEmpty()) {
        var report =
            new ReportProgress(
                context.getNodeId(), progress, standbys.listReadyRunIds(), describeLiveMemory());
        long startNanos = System.nanoTime();
        intervalNanos = context.getGroupClient().call(report).nanos();
        Futures.sleep(Duration.ofNanos(startNanos + intervalNanos - System.nanoTime()));
      } else if (!isClosed) {
        workSignal.acquireUninterruptibly();
        Futures.sleep(Duration.ofNanos(intervalNanos));
      }
    }
  }
}
