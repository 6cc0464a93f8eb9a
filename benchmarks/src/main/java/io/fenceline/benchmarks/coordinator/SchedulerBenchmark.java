package io.fenceline.benchmarks.coordinator;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.coordinator.gate.WorkEvent;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.coordinator.gate.WorkProtocol.WorkCursor;
import io.fenceline.coordinator.gate.WorkProtocol.WorkUpdate;
import io.fenceline.coordinator.scheduler.Scheduler;
import io.fenceline.core.ContentHash;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.Assignment;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.SchedulerRequest.PollDirectives;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.protocol.lease.Lease;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures the scheduler's CPU time for a run of one task, with a scripted shard and warm workers.
 * It dispatches after every message, which is the worst case. Failure detection is not included.
 */
@Command(name = "SchedulerBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class SchedulerBenchmark implements Runnable {
  private static final GroupId SHARD = GroupId.ofGateShard(0);
  private static final WorkerCapacity CAPACITY = new WorkerCapacity(3, 0, Set.of(1));
  private static final WindowRange WINDOWS = new WindowRange(0, 1);
  private static final FlowDescriptor FLOW =
      new FlowDescriptor(
          ContentHash.ZERO,
          new byte[0],
          1,
          ContentHash.ZERO,
          new CostEstimate(0, Times.MILLISECOND, 0));
  private static final int OWNER_COUNT = 300;
  private static final int ROUND_COUNT = 4;

  @Option(names = "--workers", description = "The workers, of 3 slots each.")
  private int workerCount = 1_000;

  @Option(names = "--runs", description = "The runs in progress; those beyond the slots wait.")
  private int activeRunCount = 300;

  private long nowNanos;
  private final Scheduler scheduler = new Scheduler(1, () -> nowNanos);
  private final Queue<Runnable> messages = new ArrayDeque<>();
  private final Queue<Assignment> assignments = new ArrayDeque<>();
  private long eventCount;
  private long serialNumber;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SchedulerBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    scheduler.applyUpdate(SHARD, new WorkUpdate(true, List.of(), new WorkCursor(1, 0)));
    for (int index = 0; index < workerCount; index++) {
      sendPoll(new NodeId("worker-" + index), List.of());
    }
    for (int index = 0; index < activeRunCount; index++) {
      submitRun();
    }
    for (int round = 1; round <= ROUND_COUNT; round++) {
      long startNanos = getCpuNanos();
      int runCount = 0;
      for (; getCpuNanos() - startNanos < Times.SECOND; runCount++) {
        finishRun(assignments.remove());
        submitRun();
      }
      System.out.printf(
          "Round %d: %.1f us a run%n", round, (getCpuNanos() - startNanos) / 1e3 / runCount);
    }
  }

  private void submitRun() {
    nowNanos += Times.MILLISECOND;
    String owner = "user-" + ++serialNumber % OWNER_COUNT;
    RunId runId = RunId.derive(SHARD, FLOW.flowId(), owner, Long.toString(serialNumber));
    var spec =
        new RunSpec(
            runId, owner, FLOW, null, RunMode.BATCH, WINDOWS, false, 0, new byte[0], null, null);
    sendEvents(
        new WorkEvent.RunStarted(spec), new WorkEvent.PendingChanged(runId, List.of(WINDOWS)));
  }

  private void finishRun(Assignment task) {
    sendEvents(
        new WorkEvent.TaskRemoved(task.lease().fenceToken(), true),
        new WorkEvent.RunEnded(task.run().runId()));
  }

  private void sendEvents(WorkEvent... events) {
    messages.add(() -> scheduler.applyUpdate(SHARD, createUpdate(List.of(events))));
    while (!messages.isEmpty()) {
      messages.remove().run();
      scheduler.deliverDirectives(
          _ -> true,
          (workerId, directives) -> {
            assignments.addAll(directives.assignments());
            sendPoll(workerId, directives.assignments().stream().map(Assignment::lease).toList());
          });
      scheduler.dispatchWork().forEach(dispatch -> messages.add(() -> grantTasks(dispatch)));
    }
  }

  private void sendPoll(NodeId workerId, List<Lease> receivedLeases) {
    var poll =
        new PollDirectives(
            workerId, 0, 1_000, CAPACITY, false, receivedLeases, List.of(), false, null);
    messages.add(() -> scheduler.recordPoll(poll));
  }

  /** A task's id is its fence token. */
  private void grantTasks(DispatchWork dispatch) {
    List<WorkEvent> events = new ArrayList<>();
    for (Grant grant : dispatch.grants()) {
      var lease = new Lease(SHARD, "task", grant.workerId(), eventCount + events.size());
      var attempt = new Task.Attempt(lease, 0, WINDOWS, false, nowNanos, null);
      var task =
          new Task(lease.fenceToken(), grant.runId(), TaskKind.RANGE, WINDOWS, attempt, null);
      events.add(new WorkEvent.TaskChanged(task));
      events.add(new WorkEvent.PendingChanged(grant.runId(), List.of()));
    }
    scheduler.completeDispatch(SHARD, createUpdate(events));
  }

  private WorkUpdate createUpdate(List<WorkEvent> events) {
    eventCount += events.size();
    return new WorkUpdate(false, events, new WorkCursor(1, eventCount));
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
