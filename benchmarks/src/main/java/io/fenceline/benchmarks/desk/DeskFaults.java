package io.fenceline.benchmarks.desk;

import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.core.Futures;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.testing.cluster.TestCluster;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.function.ObjDoubleConsumer;
import java.util.function.Predicate;

/**
 * Each minute kills the busiest worker and pauses another; once kills a gate leader and a store.
 */
record DeskFaults(TestCluster cluster, LoadClock clock, Map<Double, String> faultsBySecond) {
  private static final Duration WORKER_DOWNTIME = Duration.ofSeconds(5);

  /** Longer than a lease. */
  private static final Duration PAUSE = Duration.ofSeconds(15);

  private static final Duration STORAGE_DOWNTIME = Duration.ofSeconds(20);

  /** Passes each fault, with the second at which it is due, to {@code scheduler}. */
  void scheduleFaults(int durationSeconds, ObjDoubleConsumer<Runnable> scheduler) {
    for (int second = 0; second + 40 < durationSeconds; second += 60) {
      scheduler.accept(() -> killNode(findBusiestWorker(), WORKER_DOWNTIME), second + 15);
      scheduler.accept(() -> pauseNode(findBusiestWorker()), second + 40);
    }
    scheduler.accept(() -> killNode(findGateLeader(), STORAGE_DOWNTIME), durationSeconds / 2.0);
    scheduler.accept(
        () -> killNode(cluster.getNode("store-1"), STORAGE_DOWNTIME), durationSeconds / 2.0);
  }

  private NodeProcess findBusiestWorker() {
    return findNode(node -> node.role() == ClusterStatus.Role.WORKER);
  }

  private NodeProcess findGateLeader() {
    return findNode(node -> node.ledGroups().contains("gate-0"));
  }

  private NodeProcess findNode(Predicate<ClusterStatus.Node> filter) {
    return cluster.getNode(
        cluster.getClient().getClusterStatus().nodes().stream()
            .filter(filter)
            .max(Comparator.comparingLong(ClusterStatus.Node::leaseCount))
            .orElseThrow()
            .id());
  }

  private void killNode(NodeProcess node, Duration downtime) {
    faultsBySecond.put(clock.getSecond(), "kill " + node);
    node.kill();
    Futures.sleep(downtime);
    cluster.startNode(node);
  }

  private void pauseNode(NodeProcess node) {
    faultsBySecond.put(clock.getSecond(), "pause " + node);
    node.pause();
    Futures.sleep(PAUSE);
    node.resume();
  }
}
