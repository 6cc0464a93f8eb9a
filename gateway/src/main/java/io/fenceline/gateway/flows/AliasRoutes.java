package io.fenceline.gateway.flows;

import static io.fenceline.gateway.http.Arguments.checkArgument;

import io.fenceline.client.flows.AliasApi;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Times;
import io.fenceline.core.schedule.Schedule;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.flow.plan.Plan;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.flows.FlowAliases.Move;
import io.fenceline.gateway.flows.FlowAliases.PendingMove;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.gate.GateQuery.FlowState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sets, moves and lists the aliases of flows. */
public final class AliasRoutes implements RouteGroup {
  private final ClusterClients cluster;
  private final FlowClient flows;
  private final FlowRegistry registry;
  private final StoredFlows storedFlows;
  private final Consumer<ContentHash> pinAdmission;

  /** {@code pinAdmission} gets the id of a flow that an alias would keep, and can refuse it. */
  public AliasRoutes(
      ClusterClients cluster,
      FlowRegistry registry,
      StoredFlows storedFlows,
      Consumer<ContentHash> pinAdmission) {
    this.pinAdmission = pinAdmission;
    this.cluster = cluster;
    this.registry = registry;
    this.storedFlows = storedFlows;
    flows = new FlowClient(cluster.node());
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(AliasApi.SET_ALIAS, (call, request) -> setAlias(call.getPrincipal(), request));
    router.add(AliasApi.LIST_ALIASES, (call, request) -> listAliases(call.getPrincipal(), request));
  }

  private AliasApi.SetAliasResult setAlias(Principal user, AliasApi.SetAliasRequest request) {
    FlowReference target = FlowReference.parseOrRefuse(request.flow(), user.name());
    user.checkOwnerOrAdmin(target.flow().owner(), "Flow " + target);
    checkArgument(
        FlowReference.isAlias(request.alias()),
        "Invalid alias '%.80s': expected a letter followed by up to 63 letters, digits, _ or -, and not 'latest'"
            .formatted(request.alias()));
    long version = registry.getVersion(target).version();
    Plan plan = getPlan(target.withVersion(version));
    pinAdmission.accept(plan.getFlowId());
    Move move =
        registry
            .getAliases()
            .moveAlias(
                target.flow(),
                request.alias(),
                last -> planMove(user, target.withVersion(version), plan, request.from(), last));
    flows.pinWindows(plan.getFlowId(), WindowRange.ALL);
    AliasApi.AliasMove description = describeMove(request.alias(), move, plan.getSchedule());
    FlowState state =
        flows.getFlowState(plan.getFlowId(), WindowRange.startingAt(move.firstWindow()));
    return new AliasApi.SetAliasResult(
        description,
        state.isStalled(move.firstWindow())
            ? List.of(
                "No run is publishing the window of %s that ends at %s, which subscribers of the alias need. Run the flow from there"
                    .formatted(target.withVersion(version), description.firstWindowEnd()))
            : List.of());
  }

  private PendingMove planMove(
      Principal user,
      FlowReference target,
      Plan plan,
      @Nullable Instant from,
      Optional<Move> last) {
    long version = Long.parseLong(target.selector());
    Plan current = last.map(move -> getPlan(target.withVersion(move.version()))).orElse(plan);
    Schedule schedule = plan.getSchedule();
    checkArgument(
        current.getOutputNames().equals(plan.getOutputNames())
            && current.isSummary() == plan.isSummary()
            && describeSchedule(current.getSchedule()).equals(describeSchedule(schedule)),
        "%s needs the calendar, bar, window, delay and columns %s of the alias's current version; use another alias"
            .formatted(target, current.getOutputNames()));
    long minWindow = last.map(Move::firstWindow).orElse(schedule.getFirstWindow());
    long firstWindow =
        from == null
            ? Math.max(minWindow, findNextWindow(current))
            : schedule.findWindowAtOrBefore(Times.toNanos(from)) + 1;
    if (last.isPresent()
        && last.get().version() == version
        && (from == null || firstWindow == minWindow)) {
      return new PendingMove(last.get(), null, schedule.getLastWindow());
    }
    checkArgument(
        firstWindow >= minWindow,
        "from=%s precedes the alias's last move, and its history does not change".formatted(from));
    checkArgument(
        firstWindow <= schedule.getLastWindow(), "The move lies beyond the flow's last window");
    return new PendingMove(
        new Move(version, firstWindow, cluster.getWallNanos(), user.name()),
        from == null ? current.getFlowId() : null,
        schedule.getLastWindow());
  }

  /** Returns the window after the last published one, or else the first that a run will publish. */
  private long findNextWindow(Plan plan) {
    FlowState state = flows.getFlowState(plan.getFlowId(), WindowRange.ALL);
    long window = state.gaps().getLast().start();
    return window > WindowRange.ALL.start()
        ? window
        : state.runs().stream()
            .mapToLong(run -> run.status().windows().start())
            .min()
            .orElseGet(() -> plan.getSchedule().findWindowAtOrBefore(cluster.getWallNanos()) + 1);
  }

  private AliasApi.AliasHistory listAliases(Principal user, AliasApi.ListAliasesRequest request) {
    FlowReference flow = FlowReference.parseOrRefuse(request.flow() + "@latest", user.name());
    var _ = registry.getVersion(flow);
    var moves = new ArrayList<AliasApi.AliasMove>();
    for (FlowAliases.History history : registry.getAliases().listHistories(flow.flow())) {
      Schedule schedule =
          getPlan(flow.withVersion(history.moves().getLast().version())).getSchedule();
      history.moves().forEach(move -> moves.add(describeMove(history.alias(), move, schedule)));
    }
    return new AliasApi.AliasHistory(moves);
  }

  private Plan getPlan(FlowReference version) {
    return storedFlows.getFlow(registry.getVersion(version).runId()).plan();
  }

  private static List<Object> describeSchedule(Schedule schedule) {
    return List.of(
        schedule.getCalendar() == null ? ContentHash.ZERO : schedule.getCalendar().getId(),
        schedule.getBarStep(),
        // The weeks of all language versions have the same indexes.
        schedule.getWindowStep() < 0 ? -schedule.getWindowDuration() : schedule.getWindowStep(),
        schedule.getDelay());
  }

  private static AliasApi.AliasMove describeMove(String alias, Move move, Schedule schedule) {
    return new AliasApi.AliasMove(
        alias,
        move.version(),
        Times.toInstant(schedule.getWindowEnd(move.firstWindow())),
        Times.toInstant(move.setTime()),
        move.user());
  }
}
