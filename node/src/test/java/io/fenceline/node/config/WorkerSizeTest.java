package io.fenceline.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.protocol.cluster.NodeRole;
import org.junit.jupiter.api.Test;

class WorkerSizeTest {
  @Test
  void sharesTheMemoryThatOtherNodesLeave() {
    assertThat(computeSize(createTopology(2), 8, 16_384))
        .isEqualTo(new WorkerSize(4, 2_047, 1_365));
    assertThat(computeSize(createTopology(4), 32, 65_536))
        .isEqualTo(new WorkerSize(8, 5_569, 4_545));
  }

  @Test
  void hasMinimumSizeOnCrowdedHost() {
    assertThat(computeSize(createTopology(100), 8, 16_384)).isEqualTo(new WorkerSize(4, 950, 475));
  }

  @Test
  void dividesAHostAmongItsActiveWorkers() {
    Topology topology = createTopology(120);

    assertThat(HostWorkers.of(topology, topology.listNodes(NodeRole.WORKER).getFirst(), 32))
        .isEqualTo(new HostWorkers(120, 4, 5));
    assertThat(computeSize(topology, 32, 131_072)).isEqualTo(new WorkerSize(8, 8_192, 7_482));
  }

  @Test
  void keepsTheSettingsOfTheTopology() {
    assertThat(computeSize(createTopology(2).withWorkerSettings(3, 700), 32, 65_536))
        .isEqualTo(new WorkerSize(3, 700, 1_400));
  }

  private static WorkerSize computeSize(Topology topology, int hostCoreCount, long hostMegabytes) {
    NodeSpec worker = topology.listNodes(NodeRole.WORKER).getFirst();
    HostWorkers host = HostWorkers.of(topology, worker, hostCoreCount);
    return WorkerSize.compute(
        topology, worker, host, hostCoreCount / host.activeCount(), hostMegabytes);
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
