package io.fenceline.gateway;

import io.fenceline.client.http.GatewayConnection;
import io.fenceline.client.http.Permission;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.gateway.access.Tokens;
import io.fenceline.gateway.http.Authenticator;
import io.fenceline.gateway.http.HttpServer;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RequestDispatcher;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.gateway.ingest.IngestRoutes;
import io.fenceline.rpc.cluster.NodeContext;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;

/**
 * A gateway: the cluster's HTTP API. It holds nothing durable, so any gateway can serve any
 * request.
 */
public final class GatewayNode implements AutoCloseable {
  private final List<RouteGroup> routeGroups = new ArrayList<>();
  private final HttpServer server;

  private GatewayNode(NodeContext context, GatewayOptions options) {
    ContentHash adminTokenHash = ContentHash.of(Tokens.readTokenFile(options.adminTokenFile()));
    Authenticator authenticator =
        token -> {
          if (!ContentHash.of(token).equals(adminTokenHash)) {
            throw new FencelineException(ErrorCode.UNAUTHENTICATED, "The token is not valid");
          }
          return new Principal("admin", EnumSet.allOf(Permission.class));
        };

    // Flows, runs and results

    // Data input
    routeGroups.add(new IngestRoutes(context));

    // Operators and models

    // Administration

    var router = new Router();
    router.add(GatewayConnection.PING, (_, request) -> request);
    routeGroups.forEach(group -> group.registerRoutes(router));
    server =
        new HttpServer(
            options.httpAddress(),
            context.getCredentials().tlsContext(),
            router,
            new RequestDispatcher(authenticator, context.getMetrics()));
  }

  public static GatewayNode start(NodeContext context, GatewayOptions options) {
    context.getCredentials().checkTlsRequirement(options.httpAddress());
    return new GatewayNode(context, options);
  }

  public int getHttpPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    server.close();
    routeGroups.forEach(RouteGroup::close);
  }
}
