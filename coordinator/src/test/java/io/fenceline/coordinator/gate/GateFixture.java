package io.fenceline.coordinator.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.coordinator.gate.WorkEvent.TaskChanged;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.Grant;
import io.fenceline.coordinator.gate.WorkProtocol.Revocation;
import io.fenceline.coordinator.gate.WorkProtocol.WatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.WorkCursor;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.blob.FencingProtocol.GetVerdicts;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.CostEstimate;
import io.fenceline.protocol.gate.FlowDescriptor;
import io.fenceline.protocol.gate.GateCommand.CommitOutput;
import io.fenceline.protocol.gate.GateCommand.CommitResult;
import io.fenceline.protocol.gate.GateCommand.SubmitRun;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.GateQuery.GetGateStatistics;
import io.fenceline.protocol.gate.GateQuery.GetRun;
import io.fenceline.protocol.gate.GateQuery.ListPublications;
import io.fenceline.protocol.gate.GateStatistics;
import io.fenceline.protocol.gate.InputState;
import io.fenceline.protocol.gate.OutputPart;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunMode;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.raft.state.InMemoryGroup;
import io.fenceline.transport.ClusterSecret;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One gate shard in memory, with a manual clock and stores that sign any blob. */
public final class GateFixture implements TimeSource {
  public static final NodeId WORKER_A = new NodeId("worker-a");
  public static final NodeId WORKER_B = new NodeId("worker-b");
  static final GroupId GROUP_ID = GroupId.ofGateShard(0);
  static final ContentHash FLOW_ID = ContentHash.of("flow");
  static final ContentHash SNAPSHOT_ID = ContentHash.of("snapshot");
  private static final ClusterSecret SECRET = new ClusterSecret("s".repeat(32));

  public final InMemoryGroup<GateEntry, GateMachine> group;
  public final GateShard shard;
  private long nowNanos;
  private long downtimeNanos;
  private int runCount;

  GateFixture() {
    this(GROUP_ID);
  }

  public GateFixture(GroupId groupId) {
    group =
        new InMemoryGroup<>(
            groupId,
            GateEntry.class,
            store -> new GateMachine(groupId, store, new ReceiptPolicy(SECRET, 2)),
            this);
    shard = new GateShard(group);
  }

  @Override
  public long getWallNanos() {
    return 1_800_000_000 * Times.SECOND + nowNanos + downtimeNanos;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  public void advanceTime(Duration duration) {
    nowNanos += duration.toNanos();
    shard.checkTimeouts();
  }

  /** Advances time as during a loss of quorum: no entry is logged. */
  void advanceTimeWithoutEntries(Duration duration) {
    nowNanos += duration.toNanos();
  }

  /** Advances only the wall clock, as while every replica is down. */
  void addDowntime(Duration duration) {
    downtimeNanos += duration.toNanos();
  }

  public <R> R call(GroupRequest<R> request) {
    return Futures.await(send(request));
  }

  @SuppressWarnings("unchecked")
  <R> CompletableFuture<R> send(GroupRequest<R> request) {
    return (CompletableFuture<R>) shard.handleRequest(request);
  }

  RunSpec createSpec(String owner, RunMode mode, WindowRange windows) {
    var flow = new FlowDescriptor(FLOW_ID, new byte[0], 1, FLOW_ID, new CostEstimate(0, 1, 0));
    RunId runId = RunId.derive(GROUP_ID, FLOW_ID, owner, "key-" + runCount++);
    return new RunSpec(
        runId, owner, flow, SNAPSHOT_ID, mode, windows, false, 0, new byte[0], null, null);
  }

  RunId submitRun(RunMode mode, long start, long end) {
    return call(new SubmitRun(createSpec("alice", mode, new WindowRange(start, end)))).runId();
  }

  public RunStatus getRun(RunId runId) {
    return call(new GetRun(runId, 0));
  }

  Lease grantRange(RunId runId, long start, long end, NodeId workerId) {
    return sendGrant(new Grant(runId, Grant.NEW_TASK, new WindowRange(start, end), workerId, 0))
        .orElseThrow();
  }

  /** Leases the oldest task that has no lease. */
  Lease grantWaitingTask(NodeId workerId) {
    Task task =
        listTasks().stream()
            .filter(candidate -> candidate.attempt() == null)
            .findFirst()
            .orElseThrow();
    return sendGrant(new Grant(task.runId(), task.taskId(), task.windows(), workerId, 0))
        .orElseThrow();
  }

  Optional<Lease> sendGrant(Grant grant) {
    List<Task> tasksBefore = listTasks();
    call(new DispatchWork(GROUP_ID, List.of(grant), List.of()));
    return listTasks().stream()
        .filter(task -> !tasksBefore.contains(task))
        .map(task -> task.attempt().lease())
        .findFirst();
  }

  void revokeLease(Lease lease) {
    revokeLease(lease, "test");
  }

  void revokeLease(Lease lease, String reason) {
    call(
        new DispatchWork(GROUP_ID, List.of(), List.of(new Revocation(lease.fenceToken(), reason))));
  }

  List<WorkEvent> readWorkSnapshot() {
    return call(new WatchWork(GROUP_ID, WorkCursor.NONE)).events();
  }

  List<Task> listTasks() {
    return readWorkSnapshot().stream()
        .filter(TaskChanged.class::isInstance)
        .map(event -> ((TaskChanged) event).task())
        .toList();
  }

  public CommitResult commitWindows(Lease lease, long start, long end) {
    return call(createCommit(lease, start, end, "windows " + start + " " + end));
  }

  List<Publication> listPublications() {
    return call(new ListPublications(GROUP_ID, FLOW_ID, WindowRange.ALL, GateQuery.MAX_PAGE_SIZE));
  }

  public GateStatistics getStatistics() {
    return call(new GetGateStatistics(group.getGroupId()));
  }

  Verdict getVerdict(BlobId blobId) {
    return call(new GetVerdicts(GROUP_ID, List.of(blobId))).getFirst();
  }

  /** The part number of the commit's blob is {@code start}. */
  public static CommitOutput createCommit(Lease lease, long start, long end, String content) {
    return createCommit(
        lease, new WindowRange(start, end), stageBlob(lease.getBlobId(start), content));
  }

  static CommitOutput createCommit(Lease lease, WindowRange windows, StagedBlob blob) {
    return new CommitOutput(
        lease, List.of(new OutputPart(windows, blob, new InputState(SNAPSHOT_ID, List.of()))));
  }

  static StagedBlob stageBlob(BlobId blobId, String content) {
    ContentHash hash = ContentHash.of(content);
    List<Receipt> receipts =
        Stream.of("store-1", "store-2", "store-3")
            .map(name ->
                Receipt.sign(SECRET, new NodeId(name), name, 0, blobId, hash, content.length()))
            .toList();
    return new StagedBlob(blobId, hash, content.length(), receipts);
  }

  void assertRejected(GroupRequest<?> request, ErrorCode expectedCode) {
    assertThatThrownBy(() -> call(request))
        .isInstanceOfSatisfying(
            FencelineException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(expectedCode));
  }
}
