package io.fenceline.benchmarks.gate;

import static java.util.Objects.requireNonNull;

import io.fenceline.coordinator.gate.Task;
import io.fenceline.coordinator.gate.WorkEvent.TaskChanged;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.coordinator.gate.WorkProtocol.WatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.WorkCursor;
import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.rpc.blob.Receipt;
import io.fenceline.rpc.blob.StagedBlob;
import io.fenceline.rpc.cluster.NodeContext;
import io.fenceline.rpc.gate.CostEstimate;
import io.fenceline.rpc.gate.FlowDescriptor;
import io.fenceline.rpc.gate.GateClient;
import io.fenceline.rpc.gate.GateCommand.CommitOutput;
import io.fenceline.rpc.gate.GateCommand.SubmitRun;
import io.fenceline.rpc.gate.GateQuery.RunPage;
import io.fenceline.rpc.gate.InputState;
import io.fenceline.rpc.gate.OutputPart;
import io.fenceline.rpc.gate.RunId;
import io.fenceline.rpc.gate.RunMode;
import io.fenceline.rpc.gate.RunSpec;
import io.fenceline.rpc.gate.WindowRange;
import io.fenceline.rpc.lease.Lease;
import io.fenceline.rpc.lease.LeaseKeeper;
import io.fenceline.rpc.transport.ClusterSecret;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A live run whose commits carry three signed receipts, but for which nothing is computed or
 * stored.
 */
final class CommitStream {
  private static final int BLOB_BYTE_COUNT = 10_000;
  private static final int STREAMS_PER_WORKER = 20;
  private static final List<NodeId> STORE_IDS =
      Stream.of("store-a", "store-b", "store-c").map(NodeId::new).toList();

  private final NodeContext context;
  private final RunId runId;
  private final Lease lease;
  private long cursor;

  private CommitStream(NodeContext context, RunId runId, Lease lease) {
    this.context = context;
    this.runId = runId;
    this.lease = lease;
  }

  /**
   * Starts streams on the first {@code shardCount} shards, and leases them as a scheduler would.
   */
  static List<CommitStream> openStreams(
      NodeContext context, LeaseKeeper keeper, int shardCount, int streamCount) {
    var gate = new GateClient(context);
    Stream.iterate(ContentHash.ZERO, previous -> ContentHash.of(previous.toBytes()))
        .map(flowId -> createSpec(gate.createRunId(flowId, "benchmark", ""), flowId))
        .filter(spec -> spec.runId().getGroupId().getShardIndex() < shardCount)
        .limit(streamCount)
        .map(spec -> context.getGroupClient().send(new SubmitRun(spec)))
        .toList()
        .forEach(Futures::await);
    List<CommitStream> streams = new ArrayList<>();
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
        streams.add(new CommitStream(context, task.runId(), lease));
      }
    }
    return streams;
  }

  void commitWindow() {
    BlobId blobId = lease.getBlobId(cursor);
    ContentHash contentHash = hashWindow(cursor);
    ClusterSecret secret = context.getCredentials().secret();
    List<Receipt> receipts =
        STORE_IDS.stream()
            .map(storeId ->
                Receipt.sign(
                    secret, storeId, storeId.name(), 0, blobId, contentHash, BLOB_BYTE_COUNT))
            .toList();
    var part =
        new OutputPart(
            new WindowRange(cursor, cursor + 1),
            new StagedBlob(blobId, contentHash, BLOB_BYTE_COUNT, receipts),
            new InputState(hashWindow(-cursor - 1), List.of()));
    context.getGroupClient().call(new CommitOutput(lease, List.of(part)));
    cursor++;
  }

  /** Checks the gate's cursor, and the hashes of a sample of the windows. */
  void verifyPublications() {
    var gate = new GateClient(context);
    long start = ThreadLocalRandom.current().nextLong(cursor);
    RunPage page = gate.readRun(runId, WindowRange.startingAt(start), 20, Duration.ZERO);
    List<ContentHash> expectedHashes =
        LongStream.range(start, Math.min(cursor, start + 20)).mapToObj(this::hashWindow).toList();
    List<ContentHash> hashes =
        page.publications().stream().map(publication -> publication.blob().contentHash()).toList();
    if (page.cursor() != cursor || !hashes.equals(expectedHashes)) {
      throw new IllegalStateException(
          "Run %s committed %d windows, but the gate returned %s".formatted(runId, cursor, page));
    }
  }

  private ContentHash hashWindow(long windowIndex) {
    return ContentHash.of(runId + "/" + windowIndex);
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
        new byte[0]);
  }

  private static List<Task> listTasks(NodeContext context, GroupId groupId) {
    return context.getGroupClient().call(new WatchWork(groupId, WorkCursor.NONE)).events().stream()
        .flatMap(
            event -> event instanceof TaskChanged(Task task) ? Stream.of(task) : Stream.empty())
        .toList();
  }
}
