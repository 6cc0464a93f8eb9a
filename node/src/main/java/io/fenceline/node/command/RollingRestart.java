package io.fenceline.node.command;

import io.fenceline.client.cluster.StopSafety;
import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.gateway.admin.StopCheck;
import io.fenceline.node.launcher.LocalCluster;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.admin.AdminProtocol.DrainNode;
import io.fenceline.protocol.admin.AdminProtocol.ListVoters;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Restarts a host's nodes with this release, one at a time, while the cluster serves. */
public final class RollingRestart {
  private static final List<NodeRole> ROLE_ORDER =
      List.of(NodeRole.COORDINATOR, NodeRole.STORE, NodeRole.WORKER, NodeRole.GATEWAY);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** The tasks that a worker still has after this time are repeated elsewhere. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);

  private final LocalCluster cluster;
  private final NodeContext context;
  private final StopCheck stopCheck;
  private final Duration pause;
  private final Consumer<String> progress;

  /**
   * @param pause after each node but a store, in which it warms up and takes its groups or standbys
   *     back
   */
  public RollingRestart(
      LocalCluster cluster, NodeContext context, Duration pause, Consumer<String> progress) {
    this.pause = pause;
    this.cluster = cluster;
    this.context = context;
    this.progress = progress;
    stopCheck = new StopCheck(context);
  }

  /** Waits for as long as a coordinator or store is not safe to stop. Skips stopped nodes. */
  public void restartNodes() {
    if (context.getGroupClient().call(new ListVoters(GroupId.CATALOG)).size() < 3
        || context.getConfig().copyCount() < 2) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "A rolling restart needs 3 coordinators and 2 copies of each blob. Use 'cluster down' and 'cluster up'");
    }
    ROLE_ORDER.stream()
        .flatMap(role -> cluster.listNodes(role).stream())
        .filter(NodeProcess::isRunning)
        .forEach(this::restartNode);
  }

  private void restartNode(NodeProcess node) {
    NodeStatus status = getStatus(node);
    NodeRole role = node.getSpec().role();
    if (role == NodeRole.COORDINATOR || role == NodeRole.STORE) {
      awaitSafety(status.node());
    }
    boolean drains =
        (role == NodeRole.WORKER || role == NodeRole.GATEWAY)
            && !status.isDraining()
            && stopCheck.checkNode(status.node()).isSafe();
    try {
      if (drains) {
        drainNode(status.node());
      }
      progress.accept("Restarting %s...".formatted(node));
      cluster.stopNodes(List.of(node));
      cluster.startNodes(List.of(node));
      cluster.awaitReady(List.of(node));
    } finally {
      if (drains) {
        context.getGroupClient().call(new DrainNode(node.getNodeId(), false, null));
      }
    }
    if (role == NodeRole.COORDINATOR || drains) {
      Futures.sleep(pause);
    }
  }

  private void awaitSafety(NodeInfo node) {
    List<String> reportedReasons = List.of();
    while (true) {
      StopSafety safety = stopCheck.checkRestart(node);
      if (safety.isSafe()) {
        return;
      }
      if (!safety.reasons().equals(reportedReasons)) {
        reportedReasons = safety.reasons();
        progress.accept(
            "Waiting to stop %s: %s".formatted(node.nodeId(), String.join("; ", reportedReasons)));
      }
      Futures.sleep(POLL_INTERVAL);
    }
  }

  private void drainNode(NodeInfo node) {
    progress.accept("Draining %s...".formatted(node.nodeId()));
    context.getGroupClient().call(new DrainNode(node.nodeId(), true, null));
    long startNanos = System.nanoTime();
    while (!stopCheck.isDrained(node) && System.nanoTime() - startNanos < DRAIN_TIMEOUT.toNanos()) {
      Futures.sleep(POLL_INTERVAL);
    }
  }

  private NodeStatus getStatus(NodeProcess node) {
    cluster.awaitReady(List.of(node));
    return context.getGroupClient().call(new ListNodes(node.getSpec().role())).stream()
        .filter(status -> status.node().nodeId().equals(node.getNodeId()))
        .findFirst()
        .orElseThrow();
  }
}
