package io.fenceline.coordinator.admin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FeatureLevelsTest {
  private static final Address ADDRESS = new Address("127.0.0.1", 1);

  @Test
  void acceptsNodesThatAreUpAndHaveTheLevel() {
    FeatureLevels.checkNodes(4, List.of(createStatus("a", true, 4)), List.of(ADDRESS));
  }

  @Test
  void namesEachNodeThatPreventsTheRaise() {
    List<NodeStatus> nodes =
        List.of(createStatus("old", true, 3), createStatus("stopped", false, 4));
    assertThatThrownBy(
            () -> FeatureLevels.checkNodes(4, nodes, List.of(new Address("127.0.0.1", 2))))
        .hasMessageContainingAll(
            "old has feature_level=3", "stopped is down", "127.0.0.1:2 is not registered");
  }

  private static NodeStatus createStatus(String name, boolean isUp, long level) {
    NodeInfo node =
        NodeInfo.create(new NodeId(name), NodeRole.COORDINATOR, ADDRESS, name, Path.of(name));
    return new NodeStatus(node, isUp, false, 0, Map.of(NodeStatus.FEATURE_LEVEL_METRIC, level));
  }
}
