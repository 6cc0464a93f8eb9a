package io.fenceline.testing.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fenceline.node.command.RollingRestart;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol.Heartbeat;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.cluster.SteadyLoad;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(400)
class RollingRestartIT {
  @Test
  void restartsEveryNodeWithoutFailingARunOrStream() {
    try (TestCluster cluster =
            TestCluster.builder()
                .coordinators(3)
                .stores(3)
                .gateShards(1)
                .workers(2)
                .gateways(2)
                .start();
        var load = new SteadyLoad(cluster.getClient(), 2)) {
      List<Long> pids = listPids(cluster);
      new RollingRestart(cluster.getLauncher(), cluster.getContext(), Duration.ZERO, _ -> {})
          .restartNodes();
      assertThat(listPids(cluster)).doesNotContainAnyElementsOf(pids);
      assertThat(cluster.getContext().getGroupClient().call(new ListNodes(null)))
          .allMatch(NodeStatus::isInService);
      cluster.runCli("cluster", "upgrade", "--dir", cluster.getDirectory().path()).requireOutput();
      load.takeSummary();
      await().atMost(Duration.ofMinutes(1)).until(() -> load.takeSummary().windowCount() > 0);
      cluster.runCli("results", "verify", load.getFirstStreamId()).requireOutput();

      NodeInfo worker =
          cluster
              .getContext()
              .getGroupClient()
              .call(new ListNodes(NodeRole.WORKER))
              .getFirst()
              .node();
      for (long level : List.of(FeatureLevel.CURRENT - 1L, FeatureLevel.CURRENT + 2L)) {
        var heartbeat = new Heartbeat(worker, Map.of(NodeStatus.FEATURE_LEVEL_METRIC, level));
        assertThatThrownBy(() -> cluster.getContext().getGroupClient().call(heartbeat))
            .hasMessageContaining("has feature_level=" + level);
      }
      cluster.getNode("worker-1").kill();
      await()
          .untilAsserted(() ->
              assertThat(
                      cluster
                          .runCli("cluster", "upgrade", "--dir", cluster.getDirectory().path())
                          .stderr())
                  .contains("worker-1 is down"));
    }
  }

  @Test
  void restartsTwoStoresAndAWorkerThatPausesWhileItDrains() {
    try (TestCluster cluster =
        TestCluster.builder().coordinators(3).stores(2).gateShards(1).workers(2).start()) {
      List<Long> pids = listPids(cluster);
      NodeProcess worker = cluster.getNode("worker-1");
      Consumer<String> pauseAtDrain =
          message -> {
            if (message.startsWith("Draining worker-1")) {
              worker.pause();
              CompletableFuture.delayedExecutor(4, TimeUnit.SECONDS).execute(worker::resume);
            }
          };
      new RollingRestart(cluster.getLauncher(), cluster.getContext(), Duration.ZERO, pauseAtDrain)
          .restartNodes();
      assertThat(listPids(cluster)).doesNotContainAnyElementsOf(pids);
    }
  }

  private static List<Long> listPids(TestCluster cluster) {
    return cluster.listNodes().stream()
        .map(node -> node.findProcess().orElseThrow().pid())
        .toList();
  }
}
