package io.fenceline.gateway.flows;

import io.fenceline.client.flows.FlowApi;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.flow.plan.Input;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.gateway.runs.InputChecker;
import io.fenceline.gateway.runs.InputTimes;
import io.fenceline.protocol.gate.RunMode;
import java.time.Duration;
import java.util.Objects;

/** Checks flows, and lists their names and versions. */
public final class FlowRoutes implements RouteGroup {
  private final CatalogClient catalog;
  private final FlowClient flows;
  private final FlowBinder binder;
  private final FlowRegistry registry;
  private final DatasetGuard guard;
  private final InputTimes inputTimes;

  public FlowRoutes(
      CatalogClient catalog,
      FlowClient flows,
      FlowBinder binder,
      FlowRegistry registry,
      DatasetGuard guard,
      InputTimes inputTimes) {
    this.inputTimes = inputTimes;
    this.guard = guard;
    this.catalog = catalog;
    this.flows = flows;
    this.binder = binder;
    this.registry = registry;
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(FlowApi.CHECK_FLOW, (call, request) -> checkFlow(call.getPrincipal(), request));
    router.add(
        FlowApi.LIST_FLOWS,
        (_, request) -> new FlowApi.FlowList(registry.listFlows(request.owner())));
    router.add(FlowApi.LIST_VERSIONS, (_, request) -> listVersions(request));
  }

  private FlowApi.FlowSummary checkFlow(Principal user, FlowApi.CheckRequest request) {
    BoundFlow flow =
        binder.compileFlow(
            user.name(),
            request.flow(),
            request.params(),
            new CurrentDatasets(catalog),
            guard.createReadCheck(user));
    new InputChecker(flow, inputTimes, flows).checkLookAhead(/* isRecompute= */ false);
    Plan plan = flow.plan();
    Schedule schedule = plan.getSchedule();
    long keyCount = flow.keyCount();
    PlannedFlow planned =
        flow.planRun(
            RunMode.BATCH,
            false,
            binder.getNodeUses().chooseSharedNodes(plan, keyCount, Integer.MAX_VALUE));
    return new FlowApi.FlowSummary(
        plan.getName(),
        plan.getFlowId(),
        plan.getInputs().stream().map(Input::getLabel).toList(),
        plan.getParameters(),
        plan.getOutputNames(),
        Duration.ofNanos(schedule.getBarDuration()),
        Duration.ofNanos(schedule.getWindowDuration()),
        Duration.ofNanos(schedule.getDelay()),
        plan.getLookbackBars(),
        keyCount,
        planned.fragment().estimateMemoryBytes(),
        planned.describeSharedColumns());
  }

  private FlowApi.FlowVersionList listVersions(FlowApi.ListVersionsRequest request) {
    return new FlowApi.FlowVersionList(
        registry.listVersions(
            new FlowApi.NamedFlow(request.owner(), request.name()),
            Objects.requireNonNullElse(request.before(), Long.MAX_VALUE),
            Arguments.resolveLimit(request.limit())));
  }
}
