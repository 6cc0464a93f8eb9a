package io.fenceline.node.launcher;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.node.config.Topology;
import io.fenceline.transport.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds free ports outside the ephemeral range, where no outgoing connection can take the port of a
 * node that is down. Not thread-safe.
 *
 * <p>It binds each port's number in UDP until its node can have started, or this process has ended,
 * so that no other allocator on the host chooses it. The coordinators then {@link #reservePorts
 * hold} it.
 */
public final class PortAllocator {
  private static final int FIRST_PORT = 11_000;
  private static final int PORT_COUNT = 21_000;
  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");

  /** The garbage collector closes a socket that has no reference. */
  private static final List<DatagramSocket> RESERVED_SOCKETS = new CopyOnWriteArrayList<>();

  private final String host;
  private final Set<Integer> reservedPorts = new HashSet<>();
  private final Iterator<Integer> candidatePorts;

  PortAllocator(String host, Topology topology) {
    this(host, topology, EPHEMERAL_RANGE_FILE, ThreadLocalRandom.current().nextInt(PORT_COUNT));
  }

  /** Begins at {@code offset} from the first port, and tries ephemeral ports last. */
  PortAllocator(String host, Topology topology, Path ephemeralRangeFile, int offset) {
    this.host = host;
    IntPredicate isEphemeral = readEphemeralRange(ephemeralRangeFile);
    candidatePorts =
        IntStream.range(offset, offset + PORT_COUNT)
            .mapToObj(index -> FIRST_PORT + index % PORT_COUNT)
            .sorted(Comparator.comparing(isEphemeral::test))
            .iterator();
    listAddresses(topology).forEach(address -> reservedPorts.add(address.port()));
  }

  /**
   * Keeps allocators from choosing the loopback ports of {@code topology} until this process ends,
   * also while their nodes are down.
   */
  public static void reservePorts(Topology topology) {
    for (Address address : listAddresses(topology)) {
      if (address.host().equals(LocalCluster.LOOPBACK_HOST)) {
        bindUdpPort(address, true).ifPresent(RESERVED_SOCKETS::add);
      }
    }
  }

  int allocatePort() {
    while (candidatePorts.hasNext()) {
      var address = new Address(host, candidatePorts.next());
      if (!reservedPorts.contains(address.port()) && claimPort(address) && isFree(address)) {
        return address.port();
      }
    }
    throw new FencelineException(
        ErrorCode.UNAVAILABLE,
        "No port from %d to %d is free on %s"
            .formatted(FIRST_PORT, FIRST_PORT + PORT_COUNT - 1, host));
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

  private static List<Address> listAddresses(Topology topology) {
    return topology.nodes().stream()
        .flatMap(
            node -> Stream.concat(Stream.of(node.address()), Stream.ofNullable(node.httpAddress())))
        .toList();
  }

  private static boolean claimPort(Address address) {
    Optional<DatagramSocket> claim = bindUdpPort(address, false);
    claim.ifPresent(socket ->
        CompletableFuture.delayedExecutor(
                ReadinessProbe.READY_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .execute(socket::close));
    return claim.isPresent();
  }

  /** Returns empty if the port has a holder, unless {@code isShared} and this method bound it. */
  private static Optional<DatagramSocket> bindUdpPort(Address address, boolean isShared) {
    DatagramSocket socket = null;
    try {
      socket = new DatagramSocket(null);
      socket.setReuseAddress(isShared);
      socket.bind(address.toSocketAddress());
      socket.setReuseAddress(true);
      return Optional.of(socket);
    } catch (IOException e) {
      if (socket != null) {
        socket.close();
      }
      return Optional.empty();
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
