package io.fenceline.gateway.runs;

import io.fenceline.client.runs.RunApi;
import io.fenceline.cluster.PeriodicTask;
import io.fenceline.cluster.gate.GateClient;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.gate.GateCommand;
import io.fenceline.protocol.gate.Publication;
import io.fenceline.protocol.gate.RunId;
import io.fenceline.protocol.gate.RunStatus;
import java.time.Duration;

/** Pins results, and evicts expired ones in the background. */
public final class RetentionRoutes implements RouteGroup {
  private static final Duration EVICTION_INTERVAL = Duration.ofSeconds(5);

  private final ClusterClients cluster;
  private final DatasetGuard guard;
  private final PinAdmission pins;
  private final PeriodicTask evictions;

  public RetentionRoutes(
      ClusterClients cluster, FlowRegistry registry, DatasetGuard guard, StorageUsage usage) {
    this.cluster = cluster;
    this.guard = guard;
    pins = new PinAdmission(cluster, usage);
    evictions =
        PeriodicTask.start(
            "result-eviction",
            EVICTION_INTERVAL,
            new ResultEvictor(cluster, registry)::evictExpiredRuns);
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(RunApi.PIN_RESULTS, this::pinResults);
  }

  @Override
  public void close() {
    evictions.close();
  }

  private RunApi.PinResult pinResults(HttpCall call, RunApi.RunReference request) {
    GateClient gate = cluster.gate();
    RunStatus run = gate.getRun(RunId.parse(request.runId()));
    call.getPrincipal().checkOwnerOrAdmin(run.owner(), "Run " + run.runId());
    guard.checkResultReader(call, () -> gate.getRunSpec(run.runId()));
    Previews.checkNotPreview(run);
    pins.admitRun(run);
    return pinWindows(run);
  }

  private RunApi.PinResult pinWindows(RunStatus run) {
    GateClient gate = cluster.gate();
    cluster
        .node()
        .getGroupClient()
        .call(
            new GateCommand.PinWindows(
                run.runId().getGroupId(), run.flowId(), run.windows(), run.runId()));
    var restorer = new ResultRestorer(cluster);
    return new RunApi.PinResult(
        gate.streamPublications(run.flowId(), run.windows())
            .filter(Publication::isEvicted)
            .flatMap(evicted -> restorer.splitByRun(run.flowId(), evicted).stream())
            .map(evicted -> restorer.startRestoration(evicted).runId().text())
            .toList());
  }
}
