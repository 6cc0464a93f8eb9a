package io.fenceline.coordinator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BackupRestorerTest {
  @Test
  void writesToNoStoreWhoseDiskHasFailed() {
    List<NodeStatus> stores =
        List.of(createStore("slow", 3_000), createStore("failed", 10_000), createStore("idle", 0));

    assertThat(BackupRestorer.selectWritableStores(stores))
        .extracting(store -> store.nodeId().name())
        .containsExactly("slow", "idle");
  }

  private static NodeStatus createStore(String name, long stallMillis) {
    NodeInfo node =
        NodeInfo.create(
            new NodeId(name), NodeRole.STORE, new Address("localhost", 1), name, Path.of(name));
    return new NodeStatus(node, true, false, 0, Map.of(NodeStatus.DISK_STALL_METRIC, stallMillis));
  }
}
