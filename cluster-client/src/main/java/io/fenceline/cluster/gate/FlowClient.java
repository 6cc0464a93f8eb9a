package io.fenceline.cluster.gate;

import io.fenceline.cluster.GroupClient;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.RevertedGenerations;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.GateQuery.FlowState;
import io.fenceline.protocol.gate.GateQuery.RunningRun;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunFailure;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunState;
import io.fenceline.protocol.gate.RunStatus;
import io.fenceline.protocol.gate.StoredCheckpoint;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Follows flows across their runs, and controls supervised runs. Thread-safe. */
public final class FlowClient {
  private final GroupClient groupClient;
  private final int shardCount;

  public FlowClient(NodeContext context) {
    groupClient = context.getGroupClient();
    shardCount = context.getConfig().gateShardCount();
  }

  /** See {@link GateQuery.ReadFlow}. */
  public CompletableFuture<List<Publication>> readFlow(
      ContentHash flowId, WindowRange windows, Duration wait, boolean includesEvicted) {
    return groupClient.send(
        new GateQuery.ReadFlow(
            findShard(flowId), flowId, windows, wait.toMillis(), includesEvicted));
  }

  /** Keeps the bytes of {@code windows} from now on. */
  public void pinWindows(ContentHash flowId, WindowRange windows) {
    groupClient.call(new GateCommand.PinWindows(findShard(flowId), flowId, windows, null));
  }

  /**
   * As {@link #getFlowState}, for windows that another flow reads, and that are therefore pinned.
   * Of an unbounded range, it pins the published part. The stream that publishes more pins that.
   */
  public FlowState pinUpstreamWindows(ContentHash flowId, WindowRange windows) {
    FlowState state = getFlowState(flowId, windows);
    if (!state.canExpire()) {
      return state;
    }
    WindowRange pinned =
        windows.end() == WindowRange.UNBOUNDED_END && !state.gaps().isEmpty()
            ? new WindowRange(windows.start(), state.gaps().getLast().start())
            : windows;
    if (pinned.isEmpty() || !(pinned.equals(windows) || getFlowState(flowId, pinned).canExpire())) {
      return state;
    }
    pinWindows(flowId, pinned);
    return getFlowState(flowId, windows);
  }

  public FlowState getFlowState(ContentHash flowId, WindowRange windows) {
    return groupClient.call(new GateQuery.GetFlowState(findShard(flowId), flowId, windows));
  }

  /** Lists a flow's checkpoints in window order. */
  public List<StoredCheckpoint> listCheckpoints(ContentHash flowId) {
    return groupClient.call(new GateQuery.ListCheckpoints(findShard(flowId), flowId));
  }

  public Optional<RunStatus> findRun(RunId runId) {
    return Futures.await(startFindRun(runId));
  }

  /** As {@link #findRun}, without blocking. */
  public CompletableFuture<Optional<RunStatus>> startFindRun(RunId runId) {
    return groupClient
        .send(new GateQuery.GetRun(runId, 0))
        .thenApply(Optional::of)
        .exceptionally(failure -> {
          FencelineException cause = FencelineException.from(failure);
          if (cause.getErrorCode() == ErrorCode.NOT_FOUND) {
            return Optional.empty();
          }
          throw cause;
        });
  }

  /** A restore or forced recovery can lose a run and keep those that were started for it. */
  public boolean isRunning(RunId runId) {
    return findRun(runId).filter(run -> run.state() == RunState.RUNNING).isPresent();
  }

  /** Lists the supervised runs of all shards. */
  public List<RunningRun> listSupervisedRuns() {
    return callAllShards(GateQuery.ListSupervisedRuns::new).stream().flatMap(List::stream).toList();
  }

  /** Returns once every shard checks its commits against the reverts that preceded this call. */
  public void propagateReverts() {
    long minVersion = Collections.min(callAllShards(GateQuery.GetRevertVersion::new));
    RevertedGenerations generations =
        groupClient.call(new CatalogQuery.GetRevertedGenerations(minVersion));
    if (generations.version() > minVersion) {
      callAllShards(groupId -> new GateCommand.SetRevertedGenerations(groupId, generations));
    }
  }

  public void unblockRun(RunningRun run) {
    groupClient.call(new GateCommand.UnblockRun(run.status().runId(), run.retryCount()));
  }

  public void failRun(RunningRun run, RunFailure failure) {
    groupClient.call(new GateCommand.FailRun(run.status().runId(), run.retryCount(), failure));
  }

  /**
   * Stops a stream if the commit that replaced one of {@code datasetIds} stops its streams.
   *
   * @return the stream's status in that case, even if it had ended
   */
  public Optional<RunStatus> applyStreamStop(RunId runId, List<ContentHash> datasetIds) {
    return groupClient.call(new CatalogQuery.ListStreamStops(datasetIds)).stream()
        .findFirst()
        .map(user -> groupClient.call(new GateCommand.StopStream(runId, user)));
  }

  private <R> List<R> callAllShards(Function<GroupId, GroupRequest<R>> createRequest) {
    List<CompletableFuture<R>> replies =
        IntStream.range(0, shardCount)
            .mapToObj(index -> groupClient.send(createRequest.apply(GroupId.ofGateShard(index))))
            .toList();
    return replies.stream().map(Futures::await).toList();
  }

  private GroupId findShard(ContentHash flowId) {
    return GateClient.findShard(flowId, shardCount);
  }
}
