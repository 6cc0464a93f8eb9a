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
import io.fenceline.protocol.gate.SchedulerRequest.Directives;
import io.fenceline.protocol.gate.SchedulerRequest.PollDirectives;
import io.fenceline.protocol.gate.SchedulerRequest.ReportProgress;
import io.fenceline.protocol.gate.TaskKind;
import io.fenceline.protocol.gate.WorkerCapacity;
import io.fenceline.protocol.lease.Lease;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Finds the rate of one user's small runs that the scheduler allows on a large cluster. Shards and
 * workers are scripted, with fixed latencies. The simulated clock also advances by the scheduler's
 * measured CPU time, which excludes its encoding and its sockets.
 */
@Command(name = "SchedulerRateBenchmark", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class SchedulerRateBenchmark implements Runnable {
  private static final int SHARD_COUNT = 8;
  private static final int CORES_PER_HOST = 8;
  private static final int WORKERS_PER_HOST = 30;
  private static final int FLOW_COUNT = 4_000;
  private static final int MAX_OPEN_RUN_COUNT = 6_000;
  private static final long ROUND_TRIP_NANOS = 2 * Times.MILLISECOND;
  private static final long TICK_NANOS = 25 * Times.MILLISECOND;
  private static final int REPORT_SECONDS = 10;

  private record Message(long dueNanos, long sequence, Runnable action) {}

  @Option(names = "--hosts", description = "The hosts, of 8 cores and 30 workers each.")
  private int hostCount = 32;

  @Option(names = "--streams", description = "The live streams beside the runs.")
  private int streamCount = 3_100;

  @Option(names = "--rate", description = "The offered runs a second.")
  private int rate = 3_100;

  @Option(names = "--work-millis", description = "A task's CPU time.")
  private double workMillis = 2;

  @Option(names = "--log-millis", description = "The time in which a shard logs a command.")
  private long logMillis = 30;

  @Option(names = "--staging-millis", description = "The time in which a worker stages a result.")
  private long stagingMillis = 100;

  @Option(names = "--seconds", description = "The simulated time.")
  private int seconds = 40;

  private long nowNanos;
  private final Scheduler scheduler = new Scheduler(SHARD_COUNT, () -> nowNanos);
  private final Queue<Message> messages =
      new PriorityQueue<>(
          Comparator.comparingLong(Message::dueNanos).thenComparingLong(Message::sequence));
  private final List<Shard> shards = IntStream.range(0, SHARD_COUNT).mapToObj(Shard::new).toList();
  private final Map<NodeId, Worker> workers = new HashMap<>();
  private final Map<RunId, RunSpec> openRuns = new HashMap<>();
  private final int[] runCountsByFlow = new int[FLOW_COUNT];
  private final SplittableRandom random = new SplittableRandom(1);
  private long serialNumber;
  private long finishedCount;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SchedulerRateBenchmark()).execute(arguments));
  }

  @Override
  public void run() {
    shards.forEach(shard ->
        scheduler.applyUpdate(
            shard.groupId, new WorkUpdate(true, List.of(), new WorkCursor(1, 0))));
    for (int index = 0; index < hostCount * WORKERS_PER_HOST; index++) {
      var worker = new Worker(index);
      workers.put(worker.workerId, worker);
      worker.sendPoll(List.of());
      worker.sendReports();
    }
    repeatAction(TICK_NANOS, scheduler::detectFailures);
    runUntil(Times.SECOND);
    IntStream.range(0, streamCount).forEach(_ -> submitStream());
    runUntil(REPORT_SECONDS * Times.SECOND);
    repeatAction(Times.SECOND / rate, this::submitRun);
    for (int second = 0; second < seconds; second += REPORT_SECONDS) {
      finishedCount = 0;
      long cpuNanos = runUntil(nowNanos + REPORT_SECONDS * Times.SECOND);
      System.out.printf(
          "From %d s: %d runs a second, %d open; %.0f us a run, %.0f%% of the thread%n",
          second,
          finishedCount / REPORT_SECONDS,
          openRuns.size() - streamCount,
          cpuNanos / 1e3 / Math.max(1, finishedCount),
          100.0 * cpuNanos / (REPORT_SECONDS * Times.SECOND));
    }
  }

  /** Runs the scheduler's cycles, and returns their CPU time. */
  private long runUntil(long endNanos) {
    long cpuNanos = 0;
    while (nowNanos < endNanos) {
      nowNanos = Math.max(nowNanos, messages.element().dueNanos());
      long startNanos = getCpuNanos();
      while (messages.element().dueNanos() <= nowNanos) {
        messages.remove().action().run();
      }
      scheduler.deliverDirectives(
          workerId -> getWorker(workerId).isPolling,
          (workerId, directives) -> getWorker(workerId).receiveDirectives(directives));
      for (DispatchWork dispatch : scheduler.dispatchWork()) {
        scheduleAction(
            logMillis * Times.MILLISECOND, () -> getShard(dispatch.groupId()).grantTasks(dispatch));
      }
      long cycleNanos = getCpuNanos() - startNanos;
      cpuNanos += cycleNanos;
      nowNanos += cycleNanos;
    }
    return cpuNanos;
  }

  private void submitStream() {
    var cost = new CostEstimate(0, Times.MILLISECOND / 5, 4 << 20);
    submitSpec("stream-" + ++serialNumber, cost, RunMode.LIVE, WindowRange.startingAt(0));
  }

  private void submitRun() {
    if (openRuns.size() - streamCount < MAX_OPEN_RUN_COUNT) {
      int flowIndex = (int) Math.pow(FLOW_COUNT + 1, random.nextDouble()) - 1;
      int runIndex = runCountsByFlow[flowIndex]++;
      var cost = new CostEstimate(0, (long) (workMillis * Times.MILLISECOND / 4), 1 << 20);
      long start = runIndex % 350 * 4L;
      submitSpec(
          flowIndex + "/" + runIndex / 350, cost, RunMode.BATCH, new WindowRange(start, start + 4));
    }
  }

  private void submitSpec(String flowName, CostEstimate cost, RunMode mode, WindowRange windows) {
    ContentHash flowId = ContentHash.of(flowName);
    Shard shard = shards.get(Math.floorMod(flowName.hashCode(), SHARD_COUNT));
    RunId runId = RunId.derive(shard.groupId, flowId, "user", Long.toString(++serialNumber));
    var flow = new FlowDescriptor(flowId, new byte[0], 1, ContentHash.ZERO, cost);
    var spec =
        new RunSpec(runId, "user", flow, null, mode, windows, false, 0, new byte[0], null, null);
    openRuns.put(runId, spec);
    shard.addEvents(
        new WorkEvent.RunStarted(spec),
        spec.isStream()
            ? new WorkEvent.TaskChanged(
                new Task(++serialNumber, runId, TaskKind.STREAM, windows, null, null))
            : new WorkEvent.PendingChanged(runId, List.of(windows)));
  }

  private void scheduleAction(long delayNanos, Runnable action) {
    messages.add(new Message(nowNanos + delayNanos, ++serialNumber, action));
  }

  private void repeatAction(long intervalNanos, Runnable action) {
    repeatAction(nowNanos, intervalNanos, action);
  }

  private void repeatAction(long dueNanos, long intervalNanos, Runnable action) {
    scheduleAction(
        dueNanos - nowNanos,
        () -> {
          action.run();
          repeatAction(dueNanos + intervalNanos, intervalNanos, action);
        });
  }

  private Shard getShard(GroupId groupId) {
    return shards.get(groupId.getShardIndex());
  }

  private Worker getWorker(NodeId workerId) {
    return Objects.requireNonNull(workers.get(workerId));
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private final class Shard {
    final GroupId groupId;
    private final List<WorkEvent> events = new ArrayList<>();
    private long eventCount;
    private boolean isWatched = true;

    Shard(int index) {
      groupId = GroupId.ofGateShard(index);
    }

    void addEvents(WorkEvent... added) {
      events.addAll(List.of(added));
      eventCount += added.length;
      answerWatch();
    }

    /** One watch is in flight, and the next acknowledges its events. */
    private void answerWatch() {
      if (isWatched && !events.isEmpty()) {
        isWatched = false;
        WorkUpdate update = readUpdate();
        scheduleAction(ROUND_TRIP_NANOS / 2, () -> scheduler.applyUpdate(groupId, update));
        scheduleAction(
            ROUND_TRIP_NANOS,
            () -> {
              events.subList(0, update.events().size()).clear();
              isWatched = true;
              answerWatch();
            });
      }
    }

    /** A task's id is its fence token. */
    void grantTasks(DispatchWork dispatch) {
      List<WorkEvent> granted = new ArrayList<>();
      for (Grant grant : dispatch.grants()) {
        boolean isStream = Objects.requireNonNull(openRuns.get(grant.runId())).isStream();
        long taskId = isStream ? grant.taskId() : ++serialNumber;
        var lease = new Lease(groupId, "task", grant.workerId(), taskId);
        var attempt = new Task.Attempt(lease, 0, grant.windows(), false, nowNanos, null);
        TaskKind kind = isStream ? TaskKind.STREAM : TaskKind.RANGE;
        granted.add(
            new WorkEvent.TaskChanged(
                new Task(taskId, grant.runId(), kind, grant.windows(), attempt, null)));
        granted.add(new WorkEvent.PendingChanged(grant.runId(), List.of()));
      }
      addEvents(granted.toArray(WorkEvent[]::new));
      WorkUpdate update = readUpdate();
      scheduleAction(ROUND_TRIP_NANOS / 2, () -> scheduler.completeDispatch(groupId, update));
    }

    void commitTask(Assignment task) {
      long taskId = task.lease().fenceToken();
      openRuns.remove(task.run().runId());
      finishedCount++;
      addEvents(
          new WorkEvent.TaskMeasured(taskId, (long) (workMillis * Times.MILLISECOND)),
          new WorkEvent.TaskRemoved(taskId, true),
          new WorkEvent.RunEnded(task.run().runId()));
    }

    private WorkUpdate readUpdate() {
      return new WorkUpdate(false, List.copyOf(events), new WorkCursor(1, eventCount));
    }
  }

  private final class Worker {
    final NodeId workerId;
    boolean isPolling;
    private final WorkerCapacity capacity;
    private final Set<RunId> standbyRunIds = new HashSet<>();
    private @Nullable Boolean isSpare;

    Worker(int index) {
      workerId = new NodeId("worker-" + index);
      var host =
          new WorkerCapacity.Host(
              "host-" + index / WORKERS_PER_HOST, CORES_PER_HOST, CORES_PER_HOST, 2);
      capacity = new WorkerCapacity(CORES_PER_HOST, 3L << 30, Set.of(1), host, false, 0);
    }

    void sendPoll(List<Lease> receivedLeases) {
      var poll =
          new PollDirectives(
              workerId,
              0,
              1_000,
              capacity,
              false,
              receivedLeases,
              List.copyOf(standbyRunIds),
              isSpare,
              null);
      scheduleAction(
          ROUND_TRIP_NANOS,
          () -> {
            isPolling = true;
            scheduler.recordPoll(poll);
          });
    }

    /** A spare's report stands for the renewal of its poll. */
    void sendReports() {
      long intervalNanos =
          scheduler
              .recordProgress(
                  new ReportProgress(workerId, List.of(), List.copyOf(standbyRunIds), null))
              .nanos();
      scheduleAction(
          Boolean.TRUE.equals(isSpare) ? REPORT_SECONDS * Times.SECOND : intervalNanos,
          this::sendReports);
    }

    void receiveDirectives(Directives directives) {
      isPolling = false;
      isSpare = directives.isSpare() == null ? isSpare : directives.isSpare();
      directives.startedStandbys().forEach(stream -> standbyRunIds.add(stream.run().runId()));
      directives.stoppedStandbys().forEach(standbyRunIds::remove);
      for (Assignment task : directives.assignments()) {
        if (task.kind() == TaskKind.RANGE) {
          scheduleAction(
              (stagingMillis + logMillis) * Times.MILLISECOND,
              () -> getShard(task.lease().groupId()).commitTask(task));
        }
      }
      sendPoll(directives.assignments().stream().map(Assignment::lease).toList());
    }
  }
}
