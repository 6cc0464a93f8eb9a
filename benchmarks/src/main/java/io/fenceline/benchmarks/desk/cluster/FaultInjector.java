package io.fenceline.benchmarks.desk.cluster;

import io.fenceline.client.FencelineClient;
import io.fenceline.client.cluster.ClusterStatus;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Injects a trial's faults into the nodes on this host. Each minute one worker is killed and
 * another is paused. Once, a gate leader and a store are killed. Every host selects the same nodes.
 */
record FaultInjector(
    LocalCluster nodes, FencelineClient client, TrialSchedule schedule, TrialClock clock) {
  private static final int DOWN_SECONDS = 30;
  private static final int PAUSE_SECONDS = 25;

  /** A prime, so that consecutive faults strike different workers, on different hosts. */
  private static final int WORKER_STRIDE = 7919;

  /** Each future completes when its node runs again. */
  List<CompletableFuture<Void>> scheduleFaults() {
    List<CompletableFuture<Void>> faults = new ArrayList<>();
    if (schedule.getFaults() == TrialSchedule.Faults.NONE) {
      return faults;
    }
    List<String> workerIds = listNodeIds(NodeRole.WORKER);
    for (int index = 0; ; index++) {
      int second = 60 * (index / 2) + (index % 2 == 0 ? 10 : 30);
      if (second >= schedule.getDurationSeconds()) {
        break;
      }
      String id = workerIds.get(index * WORKER_STRIDE % workerIds.size());
      Consumer<NodeProcess> fault = index % 2 == 0 ? this::killNode : this::pauseNode;
      faults.add(
          clock.scheduleTask(
              second,
              () ->
                  findNode(nodes, id)
                      .filter(NodeProcess::isRunning)
                      .map(this::replaceSpare)
                      .ifPresent(node -> {
                        awaitLease(node.getNodeId().name(), second + 3);
                        fault.accept(node);
                      })));
    }
    if (schedule.getFaults() == TrialSchedule.Faults.ALL) {
      double second = schedule.getDurationSeconds() / 4.0;
      String storeId = listNodeIds(NodeRole.STORE).getLast();
      faults.add(
          clock.scheduleTask(second, () -> findNode(nodes, storeId).ifPresent(this::killNode)));
      faults.add(clock.scheduleTask(second - 3, () -> killGateLeader(second)));
    }
    return faults;
  }

  /** Selects the leader early, so that no host sees its successor. */
  private void killGateLeader(double second) {
    Optional<NodeProcess> leader = findGateLeader(nodes, client);
    clock.waitUntil(second);
    leader.ifPresent(this::killNode);
  }

  /** Returns the leader of the scheduler's shard, if it runs on this host. */
  static Optional<NodeProcess> findGateLeader(LocalCluster nodes, FencelineClient client) {
    if (nodes.listNodes(NodeRole.COORDINATOR).isEmpty()) {
      return Optional.empty();
    }
    return client.getClusterStatus().nodes().stream()
        .filter(node -> node.ledGroups().contains("gate-0"))
        .findFirst()
        .flatMap(node -> findNode(nodes, node.id()));
  }

  /** A spare's fault would have no effect, so it strikes an active worker of the same host. */
  private NodeProcess replaceSpare(NodeProcess worker) {
    Set<String> activeIds =
        client.getClusterStatus().nodes().stream()
            .filter(node -> node.state() == ClusterStatus.State.UP)
            .filter(node -> node.metrics().getOrDefault(NodeStatus.SPARE_METRIC, 0L) == 0)
            .map(ClusterStatus.Node::id)
            .collect(Collectors.toSet());
    return Stream.concat(Stream.of(worker), nodes.listNodes(NodeRole.WORKER).stream())
        .filter(node -> activeIds.contains(node.getNodeId().name()))
        .findFirst()
        .orElse(worker);
  }

  private void awaitLease(String workerId, double deadlineSecond) {
    while (client.getClusterStatus().nodes().stream()
            .filter(node -> node.id().equals(workerId))
            .mapToLong(ClusterStatus.Node::leaseCount)
            .sum()
        == 0) {
      if (clock.getSecond() > deadlineSecond) {
        System.out.println(workerId + " holds no lease");
        return;
      }
      clock.waitUntil(clock.getSecond() + 0.1);
    }
  }

  /** Repeats the node's own command line, so that it keeps the release that started it. */
  private void killNode(NodeProcess node) {
    ProcessHandle.Info process = node.findProcess().orElseThrow().info();
    List<String> command = new ArrayList<>(List.of("setsid", process.command().orElseThrow()));
    command.addAll(List.of(process.arguments().orElseThrow()));
    node.kill();
    awaitEnd("Killed " + node, DOWN_SECONDS);
    if (!Files.exists(nodes.getDirectory().getRunDirectory())) {
      // HostFault.DESTROY has struck meanwhile.
      return;
    }
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    try {
      long pid =
          builder.redirectOutput(Redirect.appendTo(node.getLogFile().toFile())).start().pid();
      Files.writeString(nodes.getDirectory().getRunDirectory().resolve(node + ".pid"), pid + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void pauseNode(NodeProcess node) {
    node.pause();
    awaitEnd("Paused " + node, PAUSE_SECONDS);
    node.resume();
  }

  private void awaitEnd(String description, int seconds) {
    System.out.printf("%s at %.1f s%n", description, clock.getSecond());
    clock.waitUntil(clock.getSecond() + seconds);
  }

  private List<String> listNodeIds(NodeRole role) {
    return nodes.getDirectory().readTopology().listNodes(role).stream()
        .map(node -> node.nodeId().name())
        .toList();
  }

  private static Optional<NodeProcess> findNode(LocalCluster nodes, String id) {
    return nodes.listNodes().stream().filter(node -> node.getNodeId().name().equals(id)).findAny();
  }
}
