package io.fenceline.testing.faults.inject;

import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.Times;
import io.fenceline.node.launcher.NodeProcess;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.testing.faults.agent.AgentControl;
import io.fenceline.testing.faults.agent.NodeConditions;
import io.fenceline.testing.faults.agent.NodeConditions.Breakpoint;
import io.fenceline.testing.faults.agent.NodeConditions.Disk;
import io.fenceline.testing.faults.agent.Step;
import io.fenceline.testing.faults.inject.ProxyNetwork.Link;
import io.fenceline.worker.memory.HostDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Injects one fault at a time into the nodes of a role, and ends it. Not thread-safe. */
final class RoleFaults {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration RARE_STEP_TIMEOUT = Duration.ofSeconds(30);

  /** A fault that took effect. {@code step} is empty unless it occurred at a {@link Step}. */
  record Fault(FaultKind kind, NodeProcess node, String step) {}

  private final FaultCluster cluster;
  private final AgentControl agents;
  private final NodeRole role;
  private final List<NodeProcess> nodes;
  private final SplittableRandom random;
  private final List<FaultKind> remainingKinds = new ArrayList<>();
  private final List<Step> steps;
  private final List<Step> remainingSteps = new ArrayList<>();

  RoleFaults(FaultCluster cluster, NodeRole role, boolean hasBucket, SplittableRandom random) {
    steps = Step.listSteps(role, hasBucket);
    this.cluster = cluster;
    this.role = role;
    this.random = random;
    agents = cluster.getCluster().getAgentControl();
    nodes = cluster.getCluster().listNodes(role);
  }

  /** Returns after the node's recovery; empty if the fault had no effect. */
  Optional<Fault> injectNextFault() throws IOException {
    if (remainingKinds.isEmpty()) {
      Stream.of(FaultKind.values())
          .forEach(kind -> remainingKinds.addAll(Collections.nCopies(kind.getWeight(role), kind)));
      Collections.shuffle(remainingKinds, random);
    }
    FaultKind kind = remainingKinds.removeLast();
    Optional<Fault> fault = applyFault(kind, drawElement(nodes));
    fault.map(Fault::node).ifPresent(cluster::recoverNode);
    if (role == NodeRole.STORE && kind.destroysData()) {
      cluster.awaitRepair();
    }
    return fault;
  }

  private Optional<Fault> applyFault(FaultKind kind, NodeProcess node) throws IOException {
    switch (kind) {
      case KILL -> {
        node.kill();
        Futures.sleep(drawDuration().dividedBy(2));
      }
      case KILL_ROLE -> restartRole(node);
      case PAUSE -> pauseNodes(List.of(node), drawDuration());
      case PAUSE_ROLE ->
          pauseNodes(nodes, role == NodeRole.WORKER ? drawLongDuration() : drawDuration());
      case PARTITION, ONE_WAY_PARTITION, PARTIAL_PARTITION, LOST_REPLIES -> {
        return disruptNetwork(kind, node);
      }
      case REPEATED_ELECTIONS -> forceElections();
      case CLOCK_FORWARD -> shiftClocks(List.of(node), Times.SECOND << random.nextInt(26));
      case CLOCK_BACKWARD -> shiftClocks(List.of(node), -Times.SECOND << random.nextInt(26));
      case MAJORITY_CLOCK_JUMP ->
          shiftClocks(nodes, random.nextLong(-3 * Times.SECOND, 3 * Times.SECOND));
      case SLOW_DISK, STALLED_DISK, FULL_DISK, FAILING_DISK -> {
        return degradeDisk(kind, node);
      }
      case FLIPPED_BITS -> damageFiles(node, FileDamage.FLIPPED_BIT);
      case TRUNCATED_FILE -> damageFiles(node, FileDamage.TRUNCATION);
      case DELETED_FILE -> damageFiles(node, FileDamage.DELETION);
      case DAMAGED_BLOCKS -> {
        Path hostCache = cluster.getCluster().getLauncher().resolveHostCacheDirectory();
        if (!DiskDamage.damageBlocks(hostCache, random.split())) {
          return Optional.empty();
        }
      }
      case OLD_DISK -> restoreOldDisk(node);
      case KILL_ROLE_WITH_OLD_DISK -> {
        restoreOldDisk(node);
        restartRole(node);
      }
      case EMPTY_DISK -> {
        cluster.getCluster().wipeNode(node);
        if (role == NodeRole.WORKER) {
          HostDirectory.deleteDirectory(
              cluster.getCluster().getLauncher().resolveHostCacheDirectory());
        }
      }
      case CRASH_AT_STEP, PAUSE_AT_STEP, ZOMBIE_COMMIT -> {
        return interruptStep(kind);
      }
    }
    if (kind == FaultKind.KILL || kind.destroysData()) {
      node.kill();
    } else {
      requireRunning(node);
    }
    return Optional.of(new Fault(kind, node, ""));
  }

  private Optional<Fault> disruptNetwork(FaultKind kind, NodeProcess node) {
    Predicate<Link> outbound = link -> link.sender().equals(node.toString());
    Predicate<Link> inbound = link -> link.receiver().equals(node.toString());
    Predicate<Link> links =
        switch (kind) {
          case ONE_WAY_PARTITION -> random.nextBoolean() ? outbound : inbound;
          case PARTIAL_PARTITION -> outbound.or(inbound).and(drawPeers(node));
          default -> outbound.or(inbound);
        };
    boolean hadEffect =
        kind == FaultKind.LOST_REPLIES
            ? cluster.getNetwork().loseReplies(links, drawDuration())
            : cluster.getNetwork().blockLinks(links, drawDuration());
    requireRunning(node);
    return hadEffect ? Optional.of(new Fault(kind, node, "")) : Optional.empty();
  }

  static void requireRunning(NodeProcess node) {
    if (!node.isRunning()) {
      throw new IllegalStateException(node + " exited by itself; see its log");
    }
  }

  private Optional<Fault> interruptStep(FaultKind kind) throws IOException {
    String marker = agents.createTemporaryPath().toString();
    Breakpoint breakpoint =
        kind == FaultKind.ZOMBIE_COMMIT
            ? new Breakpoint(Step.WORKER_GATE_CALL, false, false, marker)
            : new Breakpoint(
                drawStep(), random.nextBoolean(), kind == FaultKind.CRASH_AT_STEP, marker);
    NodeProcess node = awaitBreakpoint(breakpoint).orElse(null);
    if (node == null) {
      return Optional.empty();
    }
    if (breakpoint.halts()) {
      node.kill();
    } else if (kind == FaultKind.ZOMBIE_COMMIT) {
      resumeBeforeSuccessor(node);
    } else {
      Futures.sleep(drawDuration().plusMillis(1_500));
      node.resume();
    }
    return Optional.of(new Fault(kind, node, breakpoint.step().formatName(breakpoint.isAfter())));
  }

  /** Returns the first node that reaches the breakpoint. */
  private Optional<NodeProcess> awaitBreakpoint(Breakpoint breakpoint) throws IOException {
    Path marker = Path.of(breakpoint.markerFile());
    setConditions(nodes, new NodeConditions(0, Disk.HEALTHY, breakpoint, false));
    FaultCluster.waitUntil(
        () -> Files.isSymbolicLink(marker),
        breakpoint.step().isRare() ? RARE_STEP_TIMEOUT : STEP_TIMEOUT);
    return breakpoint.lockMarker("timeout")
        ? Optional.empty()
        : Optional.of(cluster.getCluster().getNode(Files.readSymbolicLink(marker).toString()));
  }

  /** The zombie's windows are then the next ones, so only the token check can reject its commit. */
  private void resumeBeforeSuccessor(NodeProcess zombie) throws IOException {
    setConditions(nodes, new NodeConditions(0, Disk.HEALTHY, null, true));
    Futures.sleep(drawDuration().plusSeconds(3));
    zombie.resume();
    Futures.sleep(Duration.ofSeconds(1));
    setConditions(nodes, NodeConditions.HEALTHY);
  }

  private void restartRole(NodeProcess firstNode) {
    nodes.forEach(NodeProcess::kill);
    cluster.getCluster().getLauncher().startNodes(List.of(firstNode));
    Futures.sleep(drawDuration().plusSeconds(3));
    cluster.getCluster().getLauncher().startNodes(nodes);
    nodes.forEach(cluster::recoverNode);
  }

  /** Returns empty if the node wrote nothing meanwhile. */
  private Optional<Fault> degradeDisk(FaultKind kind, NodeProcess node) throws IOException {
    Disk disk =
        switch (kind) {
          case SLOW_DISK -> Disk.SLOW;
          case STALLED_DISK -> Disk.STALLED;
          case FULL_DISK -> Disk.FULL;
          default -> Disk.FAILING;
        };
    Path marker = agents.getDiskFaultMarker(node.getNodeId());
    Files.deleteIfExists(marker);
    agents.setConditions(node.getNodeId(), NodeConditions.ofDisk(disk));
    if (role == NodeRole.WORKER) {
      // A worker writes only while it fills its cache.
      node.kill();
      cluster.recoverNode(node);
    }
    boolean hasWritten = FaultCluster.waitUntil(() -> Files.exists(marker), STEP_TIMEOUT);
    Futures.sleep(drawDuration());
    agents.setConditions(node.getNodeId(), NodeConditions.HEALTHY);
    if (disk == Disk.FULL && role == NodeRole.COORDINATOR) {
      node.kill();
    } else {
      requireRunning(node);
    }
    return hasWritten ? Optional.of(new Fault(kind, node, "")) : Optional.empty();
  }

  /** The restart that follows verifies the whole disk, which otherwise takes up to an hour. */
  private void damageFiles(NodeProcess node, FileDamage damage) throws IOException {
    DiskDamage.damageFiles(node.getDataDirectory(), damage, random.split());
    if (role == NodeRole.WORKER) {
      Path hostCache = cluster.getCluster().getLauncher().resolveHostCacheDirectory();
      DiskDamage.damageFiles(hostCache, damage, random.split());
    }
    Futures.sleep(drawDuration());
  }

  private void restoreOldDisk(NodeProcess node) throws IOException {
    Path copy = agents.createTemporaryPath();
    node.pause();
    try {
      DiskDamage.copyDirectory(node.getDataDirectory(), copy);
    } finally {
      node.resume();
    }
    Futures.sleep(drawDuration());
    cluster.getCluster().wipeNode(node);
    Files.move(copy, node.getDataDirectory());
  }

  private void forceElections() {
    GroupId groupId = drawElement(cluster.getCluster().getContext().getConfig().listGroupIds());
    for (int index = 0; index < 3; index++) {
      pauseNodes(List.of(cluster.getCluster().awaitLeader(groupId)), Duration.ofSeconds(2));
      Futures.sleep(Duration.ofMillis(200));
    }
  }

  private static void pauseNodes(List<NodeProcess> targets, Duration duration) {
    targets.forEach(NodeProcess::pause);
    Futures.sleep(duration);
    targets.forEach(NodeProcess::resume);
  }

  private void shiftClocks(List<NodeProcess> targets, long offsetNanos) {
    setConditions(targets, NodeConditions.ofClockOffset(offsetNanos));
    Futures.sleep(drawDuration());
    setConditions(targets, NodeConditions.HEALTHY);
  }

  private void setConditions(List<NodeProcess> targets, NodeConditions conditions) {
    for (NodeProcess node : targets) {
      agents.setConditions(node.getNodeId(), conditions);
    }
  }

  /** Returns each of the role's steps once before it repeats one. */
  private Step drawStep() {
    if (remainingSteps.isEmpty()) {
      remainingSteps.addAll(steps);
      Collections.shuffle(remainingSteps, random);
    }
    return remainingSteps.removeLast();
  }

  private Predicate<Link> drawPeers(NodeProcess node) {
    List<String> peers =
        cluster.getCluster().listNodes().stream()
            .map(NodeProcess::toString)
            .filter(name -> !name.equals(node.toString()) && random.nextBoolean())
            .toList();
    return link -> peers.contains(link.sender()) || peers.contains(link.receiver());
  }

  private Duration drawDuration() {
    return random.nextInt(16) == 0
        ? drawLongDuration()
        : Duration.ofMillis(random.nextInt(500, 3_500));
  }

  /** Returns a duration that exceeds a lease. */
  private Duration drawLongDuration() {
    return Duration.ofMillis(random.nextInt(10_500, 13_000));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
