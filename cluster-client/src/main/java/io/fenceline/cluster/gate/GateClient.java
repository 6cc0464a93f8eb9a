package io.fenceline.cluster.gate;

import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.RequestFence;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.AttemptEvent;
import io.fenceline.protocol.gate.GateBatch;
import io.fenceline.protocol.gate.GateCommand.CancelRun;
import io.fenceline.protocol.gate.GateCommand.RetryRun;
import io.fenceline.protocol.gate.GateCommand.StopStream;
import io.fenceline.protocol.gate.GateCommand.SubmitRun;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.GateQuery.GetGateStatistics;
import io.fenceline.protocol.gate.GateQuery.GetRun;
import io.fenceline.protocol.gate.GateQuery.GetRunSpec;
import io.fenceline.protocol.gate.GateQuery.ListEvents;
import io.fenceline.protocol.gate.GateQuery.ListPublications;
import io.fenceline.protocol.gate.GateQuery.ListRuns;
import io.fenceline.protocol.gate.GateQuery.ReadRun;
import io.fenceline.protocol.gate.GateQuery.RunPage;
import io.fenceline.protocol.gate.GateStatistics;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunPages;
import io.fenceline.protocol.gate.RunRequest;
import io.fenceline.protocol.gate.RunSpec;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.RunTrace;
import io.fenceline.protocol.gate.SchedulerRequest;
import io.fenceline.protocol.gate.SchedulerRequest.ClusterLoad;
import io.fenceline.protocol.gate.SchedulerRequest.GetClusterLoad;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Submits, controls and reads runs on all gate shards. Calls block. Thread-safe. */
public final class GateClient {
  private final GroupClient groupClient;
  private final int shardCount;
  private volatile Consumer<RunStatus> awaitedRunListener = _ -> {};

  public GateClient(NodeContext context) {
    this(context.getGroupClient(), context.getConfig().gateShardCount());
  }

  public GateClient(GroupClient groupClient, int shardCount) {
    this.groupClient = groupClient;
    this.shardCount = shardCount;
  }

  /** Returns the shard that holds a flow's runs and publications. */
  public static GroupId findShard(ContentHash flowId, int shardCount) {
    return GroupId.ofGateShard((int) Long.remainderUnsigned(flowId.toLong(), shardCount));
  }

  /**
   * Returns the id for a {@link RunSpec}. Equal arguments give the same id, and so the same run.
   */
  public RunId createRunId(ContentHash flowId, String owner, String idempotencyKey) {
    return RunId.derive(findShard(flowId, shardCount), flowId, owner, idempotencyKey);
  }

  public RunStatus submitRun(RunSpec spec) {
    return submitRun(spec, null);
  }

  /** {@code requestTime} is when a user's request for the run reached the gateway. */
  public RunStatus submitRun(RunSpec spec, @Nullable Long requestTime) {
    long byteCount = (long) spec.flow().definition().length + spec.metadata().length;
    if (byteCount > RunSpec.MAX_OPAQUE_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The flow's definition and metadata have %d bytes; the limit is %d"
              .formatted(byteCount, RunSpec.MAX_OPAQUE_BYTE_COUNT));
    }
    return callShard(new SubmitRun(spec, requestTime));
  }

  /** Cancels a running run; for any other, only returns its status. */
  public RunStatus cancelRun(RunId runId) {
    return callShard(new CancelRun(runId));
  }

  /** Lists all running runs, or those of {@code owner}, newest first. */
  public List<RunStatus> listRunningRuns(@Nullable String owner) {
    return streamRuns(owner, RunState.RUNNING).toList();
  }

  /** Sends {@link GateQuery.ListOwnerRuns} to every shard. */
  public List<GateQuery.OwnerRun> listOwnerRuns(String owner, Set<RunId> knownRunIds) {
    return callAllShards(groupId ->
            new GateQuery.ListOwnerRuns(
                groupId,
                owner,
                knownRunIds.stream().filter(runId -> runId.getGroupId().equals(groupId)).toList()))
        .flatMap(List::stream)
        .toList();
  }

  /** Streams the runs, newest first. Null is any owner or state. */
  public Stream<RunStatus> streamRuns(@Nullable String owner, @Nullable RunState state) {
    return streamRunPages(
        beforeTime -> listRuns(owner, state, beforeTime, GateQuery.MAX_PAGE_SIZE));
  }

  /** Streams an owner's runs of one flow. It reads all of that owner's runs in the flow's shard. */
  public Stream<RunStatus> streamFlowRuns(String owner, ContentHash flowId) {
    GroupId groupId = findShard(flowId, shardCount);
    return streamRunPages(beforeTime ->
            groupClient.call(
                new ListRuns(groupId, owner, null, beforeTime, GateQuery.MAX_PAGE_SIZE)))
        .filter(run -> run.flowId().equals(flowId));
  }

  private static Stream<RunStatus> streamRunPages(LongFunction<List<RunStatus>> listRunsBefore) {
    return Stream.iterate(
            listRunsBefore.apply(Long.MAX_VALUE),
            page -> !page.isEmpty(),
            page ->
                page.size() < GateQuery.MAX_PAGE_SIZE
                    ? List.of()
                    : listRunsBefore.apply(page.getLast().submitTime()))
        .flatMap(List::stream);
  }

  /** Ends a running stream at its cursor; for an ended one, only returns its status. */
  public RunStatus stopStream(RunId runId, String user) {
    return callShard(new StopStream(runId, user));
  }

  /** Resumes a failed or cancelled run; for any other, only returns its status. */
  public RunStatus retryRun(RunId runId) {
    return callShard(new RetryRun(runId));
  }

  public RunStatus getRun(RunId runId) {
    return awaitRun(runId, Duration.ZERO);
  }

  /** Returns as soon as the run has ended, or after {@code wait} (at most 30 seconds). */
  public RunStatus awaitRun(RunId runId, Duration wait) {
    RunStatus run = callShard(new GetRun(runId, wait.toMillis()));
    if (wait.isPositive()) {
      awaitedRunListener.accept(run);
    }
    return run;
  }

  /** {@code listener} gets the outcome of each wait for a run, and must not block. */
  public void setAwaitedRunListener(Consumer<RunStatus> listener) {
    awaitedRunListener = listener;
  }

  public RunTrace getRunTrace(RunId runId) {
    return callShard(new RunTrace.GetRunTrace(runId));
  }

  /** Never blocks or fails. */
  public void reportDownload(RunId runId, long nanos) {
    var _ = groupClient.send(new RunTrace.ReportDownload(runId, nanos));
  }

  public RunSpec getRunSpec(RunId runId) {
    return callShard(new GetRunSpec(runId));
  }

  /**
   * Lists the newest runs submitted before {@code beforeTime}. A null filter matches all. A page
   * exceeds {@code limit} by the runs with its last submit time, which the next page would skip.
   */
  public List<RunStatus> listRuns(
      @Nullable String owner, @Nullable RunState state, long beforeTime, int limit) {
    List<RunStatus> runs =
        callAllShards(groupId -> new ListRuns(groupId, owner, state, beforeTime, limit))
            .flatMap(List::stream)
            .toList();
    return RunPages.selectNewest(runs, Math.min(limit, GateQuery.MAX_PAGE_SIZE));
  }

  /** Lists the streams that failed after {@code afterTime}, and were not retried. */
  public List<RunStatus> listFailedStreams(long afterTime) {
    return callAllShards(groupId -> new GateQuery.ListFailedStreams(groupId, afterTime))
        .flatMap(List::stream)
        .toList();
  }

  /** Returns one page of a run's results, waiting up to {@code wait} for its first window. */
  public RunPage readRun(RunId runId, WindowRange windows, int limit, Duration wait) {
    return callShard(new ReadRun(runId, windows, limit, wait.toMillis()));
  }

  /**
   * Waits up to {@code wait} until any of one shard's {@code reads} has an answer, and returns all.
   */
  public List<GateBatch.ReadyPage> readRuns(List<ReadRun> reads, Duration wait) {
    return groupClient.call(
        new GateBatch.ReadRuns(reads.getFirst().groupId(), reads, wait.toMillis()));
  }

  /** Streams a flow's publications in window order, clipped to {@code windows}, page by page. */
  public Stream<Publication> streamPublications(ContentHash flowId, WindowRange windows) {
    GroupId groupId = findShard(flowId, shardCount);
    return streamPages(
        windows.start(),
        start ->
            new ListPublications(
                groupId, flowId, new WindowRange(start, windows.end()), GateQuery.MAX_PAGE_SIZE),
        publication -> publication.windows().end());
  }

  /** Returns the retained history of a run's attempts, oldest first. */
  public List<AttemptEvent> listEvents(RunId runId) {
    requireKnownShard(runId);
    return streamEvents(runId.getGroupId(), runId, 0).toList();
  }

  /** Streams a shard's retained events after {@code afterSequence}, of one run or of all. */
  public Stream<AttemptEvent> streamEvents(
      GroupId groupId, @Nullable RunId runId, long afterSequence) {
    return streamPages(
        afterSequence,
        sequence -> new ListEvents(groupId, runId, sequence, GateQuery.MAX_PAGE_SIZE),
        AttemptEvent::sequence);
  }

  /** Returns the sum over all shards. */
  public GateStatistics getStatistics() {
    return callAllShards(GetGateStatistics::new).reduce(GateStatistics::merge).orElseThrow();
  }

  /** Returns why each of {@code runs} waits for a worker, or nothing if no scheduler answers. */
  public Map<RunId, String> listWaitReasons(List<RunStatus> runs) {
    List<RunId> runIds =
        runs.stream().filter(run -> run.state() == RunState.RUNNING).map(RunStatus::runId).toList();
    try {
      return runIds.isEmpty()
          ? Map.of()
          : groupClient.call(new SchedulerRequest.ListWaitReasons(runIds), Duration.ZERO);
    } catch (FencelineException _) {
      return Map.of();
    }
  }

  /** Returns the scheduler's view of the cluster: one cheap call, which can lag the shards. */
  public ClusterLoad getClusterLoad() {
    return groupClient.call(new GetClusterLoad());
  }

  private <T> Stream<T> streamPages(
      long firstPosition,
      LongFunction<GroupRequest<List<T>>> createRequest,
      ToLongFunction<T> getNextPosition) {
    UnaryOperator<List<T>> fetchNextPage =
        page ->
            page.size() < GateQuery.MAX_PAGE_SIZE
                ? List.of()
                : groupClient.call(
                    createRequest.apply(getNextPosition.applyAsLong(page.getLast())));
    List<T> firstPage = groupClient.call(createRequest.apply(firstPosition));
    return Stream.iterate(firstPage, page -> !page.isEmpty(), fetchNextPage).flatMap(List::stream);
  }

  private <R> R callShard(RunRequest<R> request) {
    requireKnownShard(request.runId());
    return RequestFence.callGroup(groupClient, request);
  }

  private void requireKnownShard(RunId runId) {
    if (runId.getGroupId().getShardIndex() >= shardCount) {
      throw runId.createNotFoundException();
    }
  }

  private <R> Stream<R> callAllShards(Function<GroupId, GroupRequest<R>> createRequest) {
    List<CompletableFuture<R>> replies =
        IntStream.range(0, shardCount)
            .mapToObj(index -> groupClient.send(createRequest.apply(GroupId.ofGateShard(index))))
            .toList();
    return replies.stream().map(Futures::await);
  }
}
