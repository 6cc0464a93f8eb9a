package io.fenceline.benchmarks.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.coordinator.gate.Task;
import io.fenceline.coordinator.gate.WorkEvent.TaskChanged;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.coordinator.gate.WorkProtocol.WatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.WorkCursor;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.GateCommand.SubmitRun;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.lease.Lease;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A live run whose lease a benchmark holds in place of a worker. */
public record LeasedStream(RunId runId, Lease lease) {
  private static final int STREAMS_PER_WORKER = 20;

  /**
   * Starts streams on the first {@code shardCount} shards, and leases them as a scheduler would.
   */
  public static List<LeasedStream> openStreams(
      NodeContext context, LeaseKeeper keeper, int shardCount, int streamCount) {
    var gate = new GateClient(context);
    Stream.iterate(ContentHash.ZERO, previous -> ContentHash.of(previous.toBytes()))
        .map(flowId -> createSpec(gate.createRunId(flowId, "benchmark", ""), flowId))
        .filter(spec -> spec.runId().getGroupId().getShardIndex() < shardCount)
        .limit(streamCount)
        .map(spec -> context.getGroupClient().send(new SubmitRun(spec)))
        .toList()
        .forEach(Futures::await);
    List<LeasedStream> streams = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
      GroupId groupId = GroupId.ofGateShard(shardIndex);
      List<Grant> grants =
          listTasks(context, groupId).stream()
              .map(task ->
                  new Grant(
                      task.runId(),
                      task.taskId(),
                      task.windows(),
                      new NodeId("worker-" + task.taskId() / STREAMS_PER_WORKER),
                      0))
              .toList();
      context.getGroupClient().call(new DispatchWork(groupId, grants, List.of()));
      for (Task task : listTasks(context, groupId)) {
        Lease lease = requireNonNull(task.attempt()).lease();
        keeper.keepLease(lease, () -> {});
        streams.add(new LeasedStream(task.runId(), lease));
      }
    }
    return streams;
  }

  private static RunSpec createSpec(RunId runId, ContentHash flowId) {
    var flow = new FlowDescriptor(flowId, new byte[1_000], 1, flowId, new CostEstimate(0, 0, 0));
    return new RunSpec(
        runId,
        "benchmark",
        flow,
        null,
        RunMode.LIVE,
        WindowRange.startingAt(0),
        false,
        0,
        new byte[0],
        null,
        null);
  }

  private static List<Task> listTasks(NodeContext context, GroupId groupId) {
    return context.getGroupClient().call(new WatchWork(groupId, WorkCursor.NONE)).events().stream()
        .flatMap(
            event -> event instanceof TaskChanged(Task task) ? Stream.of(task) : Stream.empty())
        .toList();
  }
}
