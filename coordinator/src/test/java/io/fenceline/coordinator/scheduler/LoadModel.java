package io.fenceline.coordinator.scheduler;

import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.lease.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A desk's runs on the production scheduler in simulated time, so that a policy's effect can be
 * measured without noise. Tasks need only CPU time, and short ones get it first.
 */
final class LoadModel {
  private static final Duration STEP = Duration.ofMillis(10);
  private static final int ARRIVAL_STEP_COUNT = 12_000;
  private static final int USER_COUNT = 50;
  private static final int CORE_COUNT = 16;

  /** The speed that a second thread adds to a core. */
  private static final double SECOND_THREAD_SPEED = 0.3;

  private static final double PROTOCOL_NANOS = 10e6;

  /**
   * Its runs need between half and twice {@code seconds}, which is {@code underestimate} times
   * their estimate.
   */
  enum RunClass {
    INTERACTIVE(3, 1, 0.8, 0.05, 3),
    SWEEP(1 / 60.0, 100, 1, 0.05, 0.5),
    RISK(0.2, 1, 8, 0.3, 1),
    MINUTE(0.2, 1, 15, 1.5, 0.3);

    final double burstsPerSecond;
    final int runsPerBurst;
    final double seconds;
    final double setupSeconds;
    final double underestimate;

    RunClass(
        double burstsPerSecond,
        int runsPerBurst,
        double seconds,
        double setupSeconds,
        double underestimate) {
      this.burstsPerSecond = burstsPerSecond;
      this.runsPerBurst = runsPerBurst;
      this.seconds = seconds;
      this.setupSeconds = setupSeconds;
      this.underestimate = underestimate;
    }
  }

  private record ModelRun(RunClass runClass, CostEstimate cost, long startStep) {}

  private final SchedulerFixture fixture = new SchedulerFixture();
  private final SplittableRandom random;
  private final Map<RunId, ModelRun> runs = new LinkedHashMap<>();
  private final Map<Lease, Double> doneNanosByLease = new HashMap<>();
  private final Map<RunClass, List<Double>> latenciesByClass = new EnumMap<>(RunClass.class);
  private long step;
  private double cpuNanos;

  /** Runs two minutes of arrivals at {@code rateFactor} times the classes' rates, to their end. */
  LoadModel(long seed, double rateFactor) {
    random = new SplittableRandom(seed);
    fixture.addWorkers(4, 8);
    fixture.measureTask = task -> SchedulerFixture.createWork((long) computeTaskNanos(task));
    for (; step < ARRIVAL_STEP_COUNT || !runs.isEmpty(); step++) {
      for (RunClass runClass : RunClass.values()) {
        if (step < ARRIVAL_STEP_COUNT
            && random.nextDouble()
                < rateFactor * runClass.burstsPerSecond * STEP.toMillis() / 1e3) {
          submitBurst(runClass);
        }
      }
      fixture.advanceTime(STEP);
      computeTasks();
    }
  }

  /** Returns the sorted latencies in seconds. */
  List<Double> listLatencies(RunClass runClass) {
    return latenciesByClass.getOrDefault(runClass, List.of()).stream().sorted().toList();
  }

  double getCpuSeconds() {
    return cpuNanos / Times.SECOND;
  }

  private void submitBurst(RunClass runClass) {
    String owner = "user-" + random.nextInt(USER_COUNT);
    var windows = new WindowRange(0, 1_000);
    double windowNanos =
        runClass.seconds
            * Math.pow(2, random.nextDouble(-1, 1))
            * Times.SECOND
            / windows.getWindowCount();
    var cost =
        new CostEstimate((long) (runClass.setupSeconds * Times.SECOND), (long) windowNanos, 0);
    var estimate =
        new CostEstimate(
            (long) (cost.setupNanos() / runClass.underestimate),
            (long) (windowNanos / runClass.underestimate),
            0);
    for (int index = 0; index < runClass.runsPerBurst; index++) {
      String input = runClass == RunClass.MINUTE ? "minutes" : "days";
      runs.put(
          fixture.submitRun(owner, RunMode.BATCH, windows, input, estimate),
          new ModelRun(runClass, cost, step));
    }
  }

  private void computeTasks() {
    List<Assignment> tasks = fixture.listAssignments();
    long shortCount = tasks.stream().filter(task -> !task.isLong()).count();
    double totalSpeed = computeTotalSpeed(tasks.size());
    double shortSpeed =
        Math.min(shortCount, 2 * CORE_COUNT) * totalSpeed / Math.min(tasks.size(), 2 * CORE_COUNT);
    for (Assignment task : tasks) {
      double speed =
          task.isLong()
              ? (totalSpeed - shortSpeed) / (tasks.size() - shortCount)
              : shortSpeed / shortCount;
      cpuNanos += speed * STEP.toNanos();
      double doneNanos = doneNanosByLease.merge(task.lease(), speed * STEP.toNanos(), Double::sum);
      if (runs.containsKey(task.run().runId())
          && doneNanos >= computeTaskNanos(task) + PROTOCOL_NANOS
          && fixture.renewLease(task.lease())) {
        finishTask(task);
      }
    }
  }

  private void finishTask(Assignment task) {
    RunId runId = task.run().runId();
    fixture.finishTask(task);
    if (fixture.getShard(runId.getGroupId()).getRun(runId).state() != RunState.RUNNING) {
      ModelRun run = runs.remove(runId);
      latenciesByClass
          .computeIfAbsent(run.runClass(), _ -> new ArrayList<>())
          .add((step + 1 - run.startStep()) * STEP.toMillis() / 1e3);
    }
  }

  private double computeTaskNanos(Assignment task) {
    return runs.get(task.run().runId()).cost().estimateTaskNanos(task.windows());
  }

  private static double computeTotalSpeed(int taskCount) {
    return Math.min(taskCount, CORE_COUNT)
        + SECOND_THREAD_SPEED * Math.clamp(taskCount - CORE_COUNT, 0, CORE_COUNT);
  }
}
