package io.fenceline.node.config;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.cluster.NodeRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The file in which an operator describes a cluster on several hosts.
 *
 * @param firstPort the first of the consecutive ports that each host's nodes use
 */
public record HostLayout(
    List<Host> hosts,
    @Nullable Integer firstPort,
    @Nullable Integer slots,
    @Nullable Integer workerHeapMegabytes) {
  private static final int DEFAULT_FIRST_PORT = 21_000;

  /** A host's name or IPv4 address, and its node counts. Its failure domain defaults to itself. */
  public record Host(
      String host,
      int coordinators,
      int stores,
      int gateways,
      int workers,
      @Nullable String failureDomain) {
    public Host {
      if (host == null || !host.matches("[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
        throw new FencelineException(
            ErrorCode.INVALID_ARGUMENT,
            "Invalid host '%s': expected a DNS name or an IPv4 address".formatted(host));
      }
    }
  }

  public HostLayout {
    if (hosts == null || hosts.stream().map(Host::host).distinct().count() != hosts.size()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, "hosts must be a list in which each host appears once");
    }
  }

  public static HostLayout read(Path file) {
    return ClusterDirectory.readJson(file, HostLayout.class);
  }

  public Topology toTopology() {
    int port = Objects.requireNonNullElse(firstPort, DEFAULT_FIRST_PORT);
    Limits.checkRange("first_port", port, 1, 63_000);
    Topology topology = Topology.createEmpty().withWorkerSettings(slots, workerHeapMegabytes);
    for (Host host : hosts) {
      var counts = new NodeCounts(host.coordinators, host.stores, host.gateways, host.workers);
      var nextPort = new AtomicInteger(port);
      String failureDomain = Objects.requireNonNullElse(host.failureDomain, host.host);
      for (NodeRole role : NodeRole.values()) {
        topology =
            topology.withNodes(
                role, counts.getCount(role), host.host, nextPort::getAndIncrement, failureDomain);
      }
    }
    Topology completed = topology;
    Topology.checkRoles(role -> completed.listNodes(role).size());
    return completed;
  }
}
