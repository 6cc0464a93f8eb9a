package io.fenceline.coordinator.gate;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.coordinator.gate.WorkProtocol.DispatchWork;
import io.fenceline.coordinator.gate.WorkProtocol.WatchWork;
import io.fenceline.coordinator.lease.FencedGroup;
import io.fenceline.protocol.cluster.GroupRequest;
import io.fenceline.protocol.gate.GateBatch;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.GateQuery;
import io.fenceline.protocol.gate.RunTrace;
import io.fenceline.raft.state.ReplicatedGroup;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Routes a coordinator's gate requests to its replicas of the shards, and drives their timeouts.
 */
public final class GateService implements AutoCloseable {
  private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(100);

  private final List<GateShard> shards;
  private final PeriodicTask timeoutChecks;

  private GateService(List<GateShard> shards) {
    this.shards = shards;
    timeoutChecks =
        PeriodicTask.startOnPlatformThread(
            "gate-timeouts",
            TIMEOUT_CHECK_INTERVAL,
            () -> shards.forEach(GateShard::checkTimeouts));
  }

  /** Starts serving {@code groups}, which are in shard order. */
  public static GateService start(
      NodeContext context, List<? extends ReplicatedGroup<GateEntry, GateMachine>> groups) {
    var service = new GateService(groups.stream().map(GateShard::new).toList());
    for (Class<?> requestType :
        List.of(
            GateCommand.class,
            GateQuery.class,
            GateBatch.class,
            RunTrace.GetRunTrace.class,
            RunTrace.ReportDownload.class,
            WatchWork.class,
            DispatchWork.class)) {
      context
          .getRouter()
          .registerFamily(
              requestType, (request, _) -> service.routeRequest((GroupRequest<?>) request));
    }
    return service;
  }

  /** Returns the shards in order, for {@link FencedGroup#registerRoutes}. */
  public List<FencedGroup> getFencedGroups() {
    return List.copyOf(shards);
  }

  @Override
  public void close() {
    timeoutChecks.close();
  }

  private CompletableFuture<?> routeRequest(GroupRequest<?> request) {
    return shards.get(request.groupId().getShardIndex()).handleRequest(request);
  }
}
