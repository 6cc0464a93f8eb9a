package io.fenceline.node.config;

import io.fenceline.protocol.cluster.NodeRole;

/** The number of nodes of each role on one host. */
public record NodeCounts(int coordinators, int stores, int gateways, int workers) {
  public NodeCounts {
    Limits.checkRange("coordinators", coordinators, 0, 9);
    Limits.checkRange("stores", stores, 0, 200);
    Limits.checkRange("gateways", gateways, 0, 50);
    Limits.checkRange("workers", workers, 0, 2_000);
  }

  /** Returns a fault-tolerant cluster with one worker for every 8 cores of this machine. */
  public static NodeCounts getLocalDefault() {
    return new NodeCounts(3, 3, 1, Math.max(2, Runtime.getRuntime().availableProcessors() / 8));
  }

  public int getCount(NodeRole role) {
    return switch (role) {
      case COORDINATOR -> coordinators;
      case STORE -> stores;
      case GATEWAY -> gateways;
      case WORKER -> workers;
    };
  }
}
