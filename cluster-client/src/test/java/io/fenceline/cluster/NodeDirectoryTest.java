package io.fenceline.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.MembershipProtocol.Leadership;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.transport.Address;
import io.fenceline.transport.Request;
import io.fenceline.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeDirectoryTest {
  private final List<ListNodes> requests = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Object> listing = new CompletableFuture<>();

  @Test
  void simultaneousFirstCallsShareOneSmallListing() throws InterruptedException {
    var coordinator = new ClusterConfig.Coordinator(new NodeId("first"), new Address("first", 1));
    var config = new ClusterConfig(ClusterConfig.FORMAT_VERSION, List.of(coordinator), 1, 1);
    var directory = new NodeDirectory(new GroupClient(new FakeTransport(), config));
    List<Thread> threads =
        Stream.generate(() -> Thread.startVirtualThread(() -> directory.getNodes(NodeRole.WORKER)))
            .limit(8)
            .toList();
    await()
        .until(
            () -> threads.stream().allMatch(thread -> thread.getState() == Thread.State.WAITING));

    listing.complete(List.of());
    for (Thread thread : threads) {
      thread.join();
    }

    assertThat(requests)
        .containsExactly(
            new ListNodes(
                NodeRole.WORKER,
                Set.of(
                    NodeContext.UPTIME_METRIC,
                    NodeContext.HOST_CORES_METRIC,
                    NodeContext.SLOW_HOST_METRIC)));
  }

  private final class FakeTransport implements Transport {
    @Override
    @SuppressWarnings("unchecked") // Each answer has its request's reply type.
    public <R> CompletableFuture<R> send(Address address, Request<R> request) {
      if (request instanceof ListNodes listNodes) {
        requests.add(listNodes);
        return (CompletableFuture<R>) listing;
      }
      return CompletableFuture.completedFuture(
          (R) new Leadership(List.of(GroupId.CATALOG), List.of(), Map.of(), List.of(), List.of()));
    }

    @Override
    public boolean isResponsive(Address address) {
      return true;
    }
  }
}
