package io.fenceline.node.launcher;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.node.config.NodeSpec;
import io.fenceline.node.config.Topology;
import io.fenceline.transport.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds free ports below the ephemeral range, where no outgoing connection can take the port of a
 * node that is down. Not thread-safe.
 */
final class PortAllocator {
  private static final int FIRST_PORT = 11_000;
  private static final int PORT_COUNT = 21_000;

  private final String host;
  private final Set<Integer> reservedPorts = new HashSet<>();
  private int offset = ThreadLocalRandom.current().nextInt(PORT_COUNT);

  PortAllocator(String host, Topology topology) {
    this.host = host;
    for (NodeSpec node : topology.nodes()) {
      reservedPorts.add(node.address().port());
      if (node.httpAddress() != null) {
        reservedPorts.add(node.httpAddress().port());
      }
    }
  }

  int allocatePort() {
    for (int attempt = 0; attempt < PORT_COUNT; attempt++) {
      int port = FIRST_PORT + (offset++ % PORT_COUNT);
      if (reservedPorts.add(port) && isFree(new Address(host, port))) {
        return port;
      }
    }
    throw new FencelineException(
        ErrorCode.UNAVAILABLE,
        "No port from %d to %d is free on %s"
            .formatted(FIRST_PORT, FIRST_PORT + PORT_COUNT - 1, host));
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
