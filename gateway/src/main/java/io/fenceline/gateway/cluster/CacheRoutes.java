package io.fenceline.gateway.cluster;

import io.fenceline.client.cluster.CacheApi;
import io.fenceline.client.http.Empty;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.Futures;
import io.fenceline.gateway.flows.NodeUses;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.worker.WorkerProtocol.DropBarCache;

/** Serves {@link CacheApi}. */
public record CacheRoutes(NodeContext context, NodeUses nodeUses) implements RouteGroup {
  @Override
  public void registerRoutes(Router router) {
    router.add(CacheApi.DROP_CACHES, (_, _) -> dropCaches());
  }

  private Empty dropCaches() {
    nodeUses.clearCounts();
    context.getGroupClient().call(new ListNodes(NodeRole.WORKER)).stream()
        .filter(NodeStatus::isUp)
        .map(worker -> context.getTransport().send(worker.node().address(), new DropBarCache()))
        .toList()
        .forEach(Futures::await);
    return new Empty();
  }
}
