package io.fenceline.gateway;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.gate.FlowClient;
import io.fenceline.core.schedule.WindowRange;
import io.fenceline.gateway.access.AuditLog;
import io.fenceline.gateway.access.AuditRoutes;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.access.StorageUsage;
import io.fenceline.gateway.access.Tokens;
import io.fenceline.gateway.access.UserRoutes;
import io.fenceline.gateway.admin.NodeRoutes;
import io.fenceline.gateway.cluster.CacheRoutes;
import io.fenceline.gateway.console.ConsoleRoutes;
import io.fenceline.gateway.datasets.DatasetRoutes;
import io.fenceline.gateway.datasets.LiveStreams;
import io.fenceline.gateway.datasets.RecordFileRoutes;
import io.fenceline.gateway.datasets.RecordRoutes;
import io.fenceline.gateway.datasets.RecordScanner;
import io.fenceline.gateway.extensions.ModelFeatures;
import io.fenceline.gateway.extensions.PluginRegistry;
import io.fenceline.gateway.flows.AliasRoutes;
import io.fenceline.gateway.flows.CalendarRegistry;
import io.fenceline.gateway.flows.CalendarRoutes;
import io.fenceline.gateway.flows.FlowBinder;
import io.fenceline.gateway.flows.FlowRegistry;
import io.fenceline.gateway.flows.FlowRoutes;
import io.fenceline.gateway.flows.StoredFlows;
import io.fenceline.gateway.http.HttpServer;
import io.fenceline.gateway.http.RequestDispatcher;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.gateway.ingest.IngestRoutes;
import io.fenceline.gateway.parquet.ParquetUrls;
import io.fenceline.gateway.results.ResultRoutes;
import io.fenceline.gateway.runs.InputTimes;
import io.fenceline.gateway.runs.PinAdmission;
import io.fenceline.gateway.runs.Previews;
import io.fenceline.gateway.runs.RetentionRoutes;
import io.fenceline.gateway.runs.RunRoutes;
import io.fenceline.gateway.sinks.SinkRoutes;
import io.fenceline.gateway.status.StatusRoutes;
import java.util.ArrayList;
import java.util.List;

/**
 * A gateway: the cluster's HTTP API. It holds nothing durable, so any gateway can serve any
 * request.
 */
public final class GatewayNode implements AutoCloseable {
  private final List<RouteGroup> routeGroups = new ArrayList<>();
  private final HttpServer server;

  private GatewayNode(NodeContext context, GatewayOptions options) {
    ClusterClients cluster = ClusterClients.create(context);
    var users =
        new UserRoutes(
            cluster,
            Tokens.readTokenFile(options.adminTokenFile()),
            new PluginRegistry(cluster.catalog())::ownsPlugin);
    routeGroups.add(users);
    routeGroups.add(new StatusRoutes(cluster));

    routeGroups.add(new ConsoleRoutes());
    routeGroups.add(new NodeRoutes(context));
    var guard = new DatasetGuard(cluster.catalog());
    var audit = new AuditLog(cluster.catalog(), context.getGroupClient());
    var usage = new StorageUsage(cluster, users::findQuota);
    routeGroups.add(usage);
    routeGroups.add(new AuditRoutes(cluster.catalog()));
    var inputTimes = new InputTimes(new RecordScanner(cluster));
    var streams = new LiveStreams(cluster.gate(), new FlowClient(context), audit);
    routeGroups.add(
        new DatasetRoutes(
            cluster,
            guard,
            audit,
            streams,
            users::checkUserExists,
            inputTimes::prepareSnapshot,
            new ModelFeatures(cluster.catalog(), cluster.blobs())::linkAttachments));
    var urls = new ParquetUrls(users.getUrlSigner(), context.getTimeSource());
    routeGroups.add(new RecordFileRoutes(cluster, guard, urls));
    addAnalystRoutes(context, cluster, guard, inputTimes, usage, urls);

    routeGroups.add(new IngestRoutes(context, guard, streams, usage, new RecordScanner(cluster)));

    var router = new Router(guard, audit);
    routeGroups.forEach(group -> group.registerRoutes(router));
    server =
        new HttpServer(
            options.httpAddress(),
            context.getCredentials().tlsContext(),
            router,
            new RequestDispatcher(
                users.getAuthenticator(),
                users.getUrlSigner(),
                context.getMetrics(),
                cluster.memory(),
                context.getTimeSource(),
                context::isDraining));
  }

  private void addAnalystRoutes(
      NodeContext context,
      ClusterClients cluster,
      DatasetGuard guard,
      InputTimes inputTimes,
      StorageUsage usage,
      ParquetUrls urls) {
    var calendars = new CalendarRegistry(cluster.catalog(), cluster.calendars());
    var plugins = new PluginRegistry(cluster.catalog());
    var flowRegistry = new FlowRegistry(cluster);
    var binder =
        new FlowBinder(
            context,
            calendars,
            plugins::findJar,
            new ModelFeatures(cluster.catalog(), cluster.blobs()),
            new StoredFlows(cluster, flowRegistry));
    routeGroups.add(new CacheRoutes(context, binder.getNodeUses()));
    var scanner = new RecordScanner(cluster);
    routeGroups.add(new CalendarRoutes(cluster, calendars));
    routeGroups.add(plugins);

    routeGroups.add(new RecordRoutes(cluster.catalog(), scanner));
    var pins = new PinAdmission(cluster, usage);
    routeGroups.add(
        new AliasRoutes(
            cluster,
            flowRegistry,
            binder.getStoredFlows(),
            flowId -> pins.admitWindows(flowId, WindowRange.ALL, null)));
    routeGroups.add(
        new FlowRoutes(
            cluster.catalog(), new FlowClient(context), binder, flowRegistry, guard, inputTimes));
    var previews = new Previews(cluster, binder.getStoredFlows());
    routeGroups.add(
        new RunRoutes(
            cluster, binder, calendars, flowRegistry, guard, inputTimes, usage, previews));
    var results =
        new ResultRoutes(cluster, calendars, flowRegistry, scanner, guard, previews, urls);
    routeGroups.add(results);
    routeGroups.add(new RetentionRoutes(cluster, flowRegistry, guard, usage));
    routeGroups.add(new SinkRoutes(cluster, results.getSubscriptions()));
  }

  public static GatewayNode start(NodeContext context, GatewayOptions options) {
    context.getCredentials().checkTlsRequirement(options.httpAddress());
    GatewayWarmUp.startThread();
    return new GatewayNode(context, options);
  }

  @Override
  public void close() {
    server.close();
    routeGroups.forEach(RouteGroup::close);
  }
}
