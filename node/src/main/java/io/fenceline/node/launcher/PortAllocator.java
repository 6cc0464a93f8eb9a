package io.fenceline.node.launcher;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.Topology;
import io.fenceline.transport.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds free ports outside the ephemeral range, where no outgoing connection can take the port of a
 * node that is down. Not thread-safe.
 *
 * <p>It binds each port's number in UDP until its node can have started, or this process has ended,
 * so that no other allocator on the host chooses it.
 */
final class PortAllocator {
  private static final int FIRST_PORT = 11_000;
  private static final int PORT_COUNT = 21_000;
  private static final long NANOS_PER_PORT = 50 * Times.MILLISECOND;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  private final String host;
  private final Set<Integer> reservedPorts = new HashSet<>();
  private final Iterator<Integer> candidatePorts;

  PortAllocator(String host, Topology topology) {
    this(host, topology, EPHEMERAL_RANGE_FILE, TimeSource.SYSTEM.getWallNanos());
  }

  /**
   * Begins at a port that advances with {@code wallNanos}, so that it avoids the ports of recent
   * clusters' restarting nodes. It uses ephemeral ports only if there are no others.
   */
  PortAllocator(String host, Topology topology, Path ephemeralRangeFile, long wallNanos) {
    this.host = host;
    Map<Boolean, List<Integer>> portsByIsEphemeral =
        IntStream.range(FIRST_PORT, FIRST_PORT + PORT_COUNT)
            .boxed()
            .collect(Collectors.partitioningBy(readEphemeralRange(ephemeralRangeFile)::test));
    candidatePorts =
        Stream.of(false, true)
            .map(isEphemeral -> portsByIsEphemeral.getOrDefault(isEphemeral, List.of()))
            .flatMap(ports -> rotatePorts(ports, wallNanos / NANOS_PER_PORT))
            .toList()
            .iterator();
    for (NodeSpec node : topology.nodes()) {
      reservedPorts.add(node.address().port());
      if (node.httpAddress() != null) {
        reservedPorts.add(node.httpAddress().port());
      }
    }
  }

  int allocatePort() {
    while (candidatePorts.hasNext()) {
      var address = new Address(host, candidatePorts.next());
      if (!reservedPorts.contains(address.port()) && reservePort(address) && isFree(address)) {
        return address.port();
      }
    }
    throw new FencelineException(
        ErrorCode.UNAVAILABLE,
        "No port from %d to %d is free on %s"
            .formatted(FIRST_PORT, FIRST_PORT + PORT_COUNT - 1, host));
  }

  private static Stream<Integer> rotatePorts(List<Integer> ports, long offset) {
    return IntStream.range(0, ports.size())
        .mapToObj(index -> ports.get(Math.floorMod(offset + index, ports.size())));
  }

  /** Systems without this file begin their range at 32768 or later by default. */
  private static IntPredicate readEphemeralRange(Path file) {
    try {
      String[] bounds = Files.readAllLines(file).getFirst().strip().split("\\s+", 2);
      int firstPort = Integer.parseInt(bounds[0]);
      int lastPort = Integer.parseInt(bounds[1]);
      return port -> firstPort <= port && port <= lastPort;
    } catch (IOException e) {
      return _ -> false;
    }
  }

  private static boolean reservePort(Address address) {
    try {
      var socket = new DatagramSocket(address.toSocketAddress());
      CompletableFuture.delayedExecutor(ReadinessProbe.READY_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .execute(socket::close);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isFree(Address address) {
    try (var socket = new ServerSocket()) {
      // Without address reuse, a port whose node has just been killed still counts as taken.
      socket.setReuseAddress(false);
      socket.bind(address.toSocketAddress());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
