package io.fenceline.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.Directories;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.raft.state.ListMachine;
import io.fenceline.raft.state.LogTime;
import io.fenceline.transport.Address;
import io.fenceline.transport.ClusterSecret;
import io.fenceline.transport.NodeCredentials;
import io.fenceline.transport.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** One group of {@link ListMachine} replicas in this process, with real sockets and disks. */
final class RaftFixture implements AutoCloseable {
  private static final GroupDefinition<String, ListMachine> GROUP =
      new GroupDefinition<>(GroupId.CATALOG, String.class, ListMachine::new);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int SNAPSHOT_ENTRY_COUNT = 40;

  private record RunningNode(NodeContext context, RaftHost host) {}

  private final Path directory;
  private final NodeCredentials credentials =
      new NodeCredentials(
          new NodeId("test"), new ClusterSecret(ClusterSecret.generateText()), 1, null);
  private final ClusterConfig config;
  private final Map<Integer, RunningNode> nodes = new ConcurrentHashMap<>();
  private final Map<Integer, Long> clockShifts = new ConcurrentHashMap<>();
  private final List<String> acknowledgedValues = new ArrayList<>();

  RaftFixture(Path directory, int memberCount) {
    this.directory = directory;
    List<RpcServer> servers = Stream.generate(this::startServer).limit(memberCount).toList();
    List<ClusterConfig.Coordinator> coordinators =
        IntStream.range(0, memberCount)
            .mapToObj(index ->
                new ClusterConfig.Coordinator(
                    new NodeId("node-" + index),
                    new Address("127.0.0.1", servers.get(index).getPort())))
            .toList();
    config = new ClusterConfig(ClusterConfig.FORMAT_VERSION, coordinators, 1, 1);
    IntStream.range(0, memberCount).forEach(index -> startHost(index, servers.get(index), false));
    IntStream.range(0, memberCount).forEach(this::awaitAcknowledgedValues);
  }

  void startNode(int index, boolean trustsDisk) {
    RpcServer server =
        await()
            .ignoreExceptions()
            .until(() -> RpcServer.start(getAddress(index), credentials), Objects::nonNull);
    startHost(index, server, trustsDisk);
  }

  void stopNode(int index) {
    RunningNode node = nodes.remove(index);
    node.context().close();
    node.host().close();
  }

  /** Starts all nodes, and waits until each has the acknowledged values. */
  void startAllNodes() {
    IntStream.range(0, config.coordinators().size()).forEach(index -> startNode(index, false));
    nodes.keySet().forEach(this::awaitAcknowledgedValues);
  }

  void stopAllNodes() {
    List.copyOf(nodes.keySet()).forEach(this::stopNode);
  }

  /** Copies the data directories of the stopped nodes under {@code name}. */
  void saveDisks(String name) throws IOException {
    for (int index = 0; index < config.coordinators().size(); index++) {
      if (!nodes.containsKey(index)) {
        FileUtils.copyDirectory(
            getDataDirectory(index).toFile(), directory.resolve(name + index).toFile());
      }
    }
  }

  void restoreDisk(String name, int index) throws IOException {
    Directories.deleteRecursively(getDataDirectory(index));
    FileUtils.copyDirectory(
        directory.resolve(name + index).toFile(), getDataDirectory(index).toFile());
  }

  void shiftWallClock(int index, long nanos) {
    clockShifts.put(index, nanos);
  }

  Path getDataDirectory(int index) {
    return directory.resolve("node-" + index);
  }

  RaftGroup<String, ListMachine> getGroup(int index) {
    return nodes.get(index).host().getGroup(GROUP);
  }

  Optional<Integer> findLeader() {
    return nodes.keySet().stream().filter(index -> getGroup(index).isLeader()).findFirst();
  }

  int awaitLeader() {
    return findLeader()
        .orElseGet(() ->
            await().atMost(TIMEOUT).until(this::findLeader, Optional::isPresent).orElseThrow());
  }

  /** Waits until a replica has a complete snapshot, which it writes in the background. */
  void awaitSnapshot(int index) {
    Path snapshots = getDataDirectory(index).resolve("raft", "catalog.snapshots");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(snapshots).isDirectoryContaining("glob:**/snapshot_*"));
  }

  /** Returns once a replica's snapshot covers all its entries, so that it starts no other. */
  void takeSnapshot(int index) {
    await()
        .atMost(TIMEOUT)
        .until(() -> {
          var result = new CompletableFuture<Boolean>();
          getGroup(index).getMember().getNode().snapshot(status -> result.complete(status.isOk()));
          return Futures.await(result);
        });
  }

  void commitValues(int count) {
    IntStream.range(0, count).forEach(_ -> commitValue());
  }

  /** Commits one new value, repeating it after an unknown outcome. */
  LogTime commitValue() {
    String value = "value-" + acknowledgedValues.size();
    Object time =
        await()
            .atMost(TIMEOUT)
            .pollDelay(Duration.ZERO)
            .pollInSameThread()
            .ignoreExceptions()
            .until(() -> Futures.await(getGroup(awaitLeader()).propose(value)), Objects::nonNull);
    acknowledgedValues.add(value);
    return (LogTime) time;
  }

  /**
   * Waits until a replica's vote gate is open and it has applied exactly the acknowledged values.
   */
  void awaitAcknowledgedValues(int index) {
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .untilAsserted(() -> {
          assertThat(getGroup(index).getMember().isSettled()).isTrue();
          List<String> values = getGroup(index).readLocal((machine, _) -> machine.listValues());
          assertThat(values.stream().distinct().toList()).isEqualTo(acknowledgedValues);
        });
  }

  @Override
  public void close() {
    stopAllNodes();
  }

  Address getAddress(int index) {
    return config.coordinators().get(index).address();
  }

  /** Avoids ephemeral ports, which an outgoing connection can take while the node is stopped. */
  private RpcServer startServer() {
    return await()
        .pollDelay(Duration.ZERO)
        .ignoreExceptions()
        .until(
            () ->
                RpcServer.start(
                    new Address("127.0.0.1", ThreadLocalRandom.current().nextInt(11_000, 20_000)),
                    credentials),
            Objects::nonNull);
  }

  private void startHost(int index, RpcServer server, boolean trustsDisk) {
    NodeInfo info =
        NodeInfo.create(
            config.coordinators().get(index).nodeId(),
            NodeRole.COORDINATOR,
            getAddress(index),
            "local",
            getDataDirectory(index));
    var context = new NodeContext(config, info, credentials, server, createClock(index));
    nodes.put(
        index,
        new RunningNode(
            context,
            RaftHost.start(
                context, new RaftSettings(SNAPSHOT_ENTRY_COUNT, trustsDisk), List.of(GROUP))));
  }

  private TimeSource createClock(int index) {
    return new TimeSource() {
      @Override
      public long getWallNanos() {
        return SYSTEM.getWallNanos() + clockShifts.getOrDefault(index, 0L);
      }

      @Override
      public long getMonotonicNanos() {
        return SYSTEM.getMonotonicNanos() + index * Times.HOUR;
      }
    };
  }
}
