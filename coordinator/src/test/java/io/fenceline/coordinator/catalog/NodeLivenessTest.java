package io.fenceline.coordinator.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fenceline.core.NodeId;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.MembershipProtocol.Heartbeat;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import io.fenceline.transport.Caller;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NodeLivenessTest {
  private final CatalogFixture catalog = new CatalogFixture();

  // Only an election uses the transport.
  private final NodeLiveness liveness = new NodeLiveness(catalog.group, null);

  @Test
  void workerIsDeadAfterAQuarterHourOfSilenceAndAStoreNever() {
    sendHeartbeat("store", NodeRole.STORE);
    sendHeartbeat("worker", NodeRole.WORKER);

    catalog.clock.advanceTime(14 * Times.MINUTE);
    assertThat(findDeadWorker()).isEmpty();

    catalog.clock.advanceTime(2 * Times.MINUTE);
    assertThat(findDeadWorker()).contains(new NodeId("worker"));

    sendHeartbeat("worker", NodeRole.WORKER);
    assertThat(findDeadWorker()).isEmpty();
  }

  @Test
  void drainedWorkerIsKeptForADay() {
    sendHeartbeat("worker", NodeRole.WORKER);
    catalog.group.propose(new CatalogEntry.SetDraining(new NodeId("worker"), true)).join();

    catalog.clock.advanceTime(23 * Times.HOUR);
    assertThat(findDeadWorker()).isEmpty();

    catalog.clock.advanceTime(2 * Times.HOUR);
    assertThat(findDeadWorker()).contains(new NodeId("worker"));
  }

  private void sendHeartbeat(String name, NodeRole role) {
    var node = new NodeInfo(new NodeId(name), role, new Address("mock", 1), "", "", 0, 0);
    var caller = new Caller(node.nodeId(), new CompletableFuture<>());
    liveness.receiveHeartbeat(new Heartbeat(node, Map.of()), caller).join();
  }

  private Optional<NodeId> findDeadWorker() {
    return catalog.group.readLocal(liveness::findDeadWorker);
  }
}
