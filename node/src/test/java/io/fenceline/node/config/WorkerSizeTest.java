package io.fenceline.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.cluster.NodeRole;
import org.junit.jupiter.api.Test;

class WorkerSizeTest {
  @Test
  void sharesTheMemoryThatOtherNodesLeave() {
    assertThat(computeSize(createTopology(2), 4, 16_384))
        .isEqualTo(new WorkerSize(4, 2_047, 1_365));
    assertThat(computeSize(createTopology(4), 8, 65_536))
        .isEqualTo(new WorkerSize(8, 5_569, 4_545));
  }

  @Test
  void hasMinimumSizeOnCrowdedHost() {
    assertThat(computeSize(createTopology(100), 1, 16_384)).isEqualTo(new WorkerSize(4, 950, 475));
  }

  @Test
  void keepsTheSettingsOfTheTopology() {
    assertThat(computeSize(createTopology(2).withWorkerSettings(3, 700), 16, 65_536))
        .isEqualTo(new WorkerSize(3, 700, 1_400));
  }

  private static WorkerSize computeSize(Topology topology, int coreCount, long hostMegabytes) {
    return WorkerSize.compute(
        topology, topology.listNodes(NodeRole.WORKER).getFirst(), coreCount, hostMegabytes);
  }

  private static Topology createTopology(int workerCount) {
    var counts = new NodeCounts(3, 3, 1, workerCount);
    Topology topology = Topology.createEmpty();
    for (NodeRole role : NodeRole.values()) {
      topology = topology.withNodes(role, counts.getCount(role), "host", () -> 1, null);
    }
    return topology;
  }
}
