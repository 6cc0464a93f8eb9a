package io.fenceline.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.protocol.admin.AdminProtocol.ListVoters;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.MembershipProtocol.GetLeadership;
import io.fenceline.protocol.cluster.MembershipProtocol.Leadership;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import io.fenceline.transport.ClusterSecret;
import io.fenceline.transport.NodeCredentials;
import io.fenceline.transport.RequestRouter;
import io.fenceline.transport.RpcServer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StopCheckTest {
  private final ClusterSecret secret = new ClusterSecret(ClusterSecret.generateText());
  @TempDir private Path directory;

  @Test
  void coordinatorWithStalledDiskIsNoReadyVoter() {
    try (NodeContext leader = openCoordinator("leader");
        NodeContext stalled = openCoordinator("stalled");
        NodeContext stopped = openCoordinator("stopped")) {
      List<NodeInfo> nodes =
          List.of(leader.getNodeInfo(), stalled.getNodeInfo(), stopped.getNodeInfo());
      RequestRouter router = leader.getRouter();
      router.register(
          GetLeadership.class,
          _ ->
              new Leadership(
                  leader.getConfig().listGroupIds(), List.of(), Map.of(), List.of(), List.of()));
      router.register(ListVoters.class, _ -> nodes.stream().map(NodeInfo::address).toList());
      router.register(
          ListNodes.class,
          _ -> nodes.stream().map(node -> new NodeStatus(node, true, false, 0, Map.of())).toList());
      var stallMillis = new AtomicLong(3_000);
      stalled.getMetrics().registerGauge(NodeStatus.DISK_STALL_METRIC, stallMillis::get);
      var check = new StopCheck(leader);

      assertThat(check.checkNode(stopped.getNodeInfo()).isSafe()).isTrue();
      stallMillis.set(10_000);
      assertThat(check.checkNode(stopped.getNodeInfo()).reasons())
          .contains("The disk of stalled has failed");
      assertThat(check.checkNode(stalled.getNodeInfo()).isSafe()).isTrue();
    }
  }

  private NodeContext openCoordinator(String name) {
    var nodeId = new NodeId(name);
    var credentials = new NodeCredentials(nodeId, secret, 1, null);
    RpcServer server = RpcServer.start(new Address("localhost", 0), credentials);
    var address = new Address("localhost", server.getPort());
    var context =
        new NodeContext(
            new ClusterConfig(
                ClusterConfig.FORMAT_VERSION,
                List.of(new ClusterConfig.Coordinator(nodeId, address)),
                1,
                1),
            NodeInfo.create(nodeId, NodeRole.COORDINATOR, address, name, directory),
            credentials,
            server,
            TimeSource.SYSTEM);
    context.getMetrics().registerGauge("recovering_group_count", () -> 0);
    return context;
  }
}
