package io.fenceline.protocol.cluster;

import io.fenceline.core.GroupId;
import io.fenceline.transport.Address;
import io.fenceline.transport.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The messages by which nodes find each other. Coordinators serve all but {@link GetMetrics}. */
public final class MembershipProtocol {
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(2);

  private MembershipProtocol() {}

  /** Asks any coordinator which groups it leads. */
  public record GetLeadership() implements Request<Leadership> {}

  /**
   * The groups that a coordinator leads, and all the coordinators that it knows.
   *
   * @param followedLeaders the other groups' leaders that it reaches, and can relay requests to
   * @param awaitedAddresses while one of its groups has no leader, the members that do not answer
   * @param foreignAddresses the coordinators that it ignores, because they have another history
   */
  public record Leadership(
      List<GroupId> ledGroupIds,
      List<Address> coordinatorAddresses,
      Map<GroupId, Address> followedLeaders,
      List<Address> awaitedAddresses,
      List<Address> foreignAddresses) {}

  /** Waits until the groups that a coordinator leads differ from the known, and returns them. */
  public record WatchLeadership(List<GroupId> knownGroupIds) implements Request<List<GroupId>> {
    /** The time after which a coordinator answers without a change. */
    public static final Duration MAX_WAIT = Duration.ofSeconds(30);

    @Override
    public Duration getTimeout() {
      return MAX_WAIT.multipliedBy(2);
    }

    @Override
    public Duration getSilenceTimeout() {
      return getTimeout();
    }
  }

  /** Registers a node, or reports that it is still alive. */
  public record Heartbeat(NodeInfo node, Map<String, Long> metrics)
      implements GroupRequest<HeartbeatReply> {
    @Override
    public GroupId groupId() {
      return GroupId.CATALOG;
    }
  }

  /**
   * Tells a node whether an operator is draining it, where the coordinators are, and the cluster's
   * time.
   *
   * @param featureLevel the catalog's; 0 below {@link FeatureLevel#RELEASE_0_7}
   */
  public record HeartbeatReply(
      boolean isDraining, List<Address> coordinatorAddresses, long wallNanos, int featureLevel) {}

  /**
   * Lists the registered nodes of {@code role}, or of all roles if it is null.
   *
   * @param metricNames the metrics to include; null for all. Unless it is null, spares are omitted
   */
  public record ListNodes(@Nullable NodeRole role, @Nullable Set<String> metricNames)
      implements GroupRequest<List<NodeStatus>> {
    public ListNodes(@Nullable NodeRole role) {
      this(role, null);
    }

    @Override
    public GroupId groupId() {
      return GroupId.CATALOG;
    }
  }

  /**
   * A registered node. The registry is durable; liveness and metrics are the leader's soft state.
   *
   * @param silenceMillis the time since its last heartbeat or the leader's election, whichever is
   *     later
   */
  public record NodeStatus(
      NodeInfo node,
      boolean isUp,
      boolean isDraining,
      long silenceMillis,
      Map<String, Long> metrics) {
    /** 1 for a worker that gets no tasks, because others cover its host's cores. */
    public static final String SPARE_METRIC = "is_spare";

    /** The greatest feature level that a node's release has. */
    public static final String FEATURE_LEVEL_METRIC = "feature_level";

    /** The least feature level of the groups that a coordinator leads, or its own. */
    public static final String ACTIVE_LEVEL_METRIC = "active_feature_level";

    /** For how long a node's disk has stalled or failed, without completing a write. */
    public static final String DISK_STALL_METRIC = "disk_stall_millis";

    /** For how long a store's probe of its disk has been in progress. It moves no copy. */
    public static final String DISK_PROBE_METRIC = "disk_probe_millis";

    private static final long DISK_FAILURE_MILLIS = 10_000;

    public static boolean hasFailedDisk(Map<String, Long> metrics) {
      return metrics.getOrDefault(DISK_STALL_METRIC, 0L) >= DISK_FAILURE_MILLIS
          || metrics.getOrDefault(DISK_PROBE_METRIC, 0L) >= DISK_FAILURE_MILLIS;
    }

    /** Counts the failure domains of those {@code nodes} that are in service, and can write. */
    public static long countFailureDomains(List<NodeStatus> nodes) {
      return nodes.stream()
          .filter(status -> status.isInService() && !hasFailedDisk(status.metrics()))
          .map(status -> status.node().failureDomain())
          .distinct()
          .count();
    }

    public NodeStatus withMetrics(Map<String, Long> newMetrics) {
      return new NodeStatus(node, isUp, isDraining, silenceMillis, newMetrics);
    }

    public boolean isSpare() {
      return metrics.getOrDefault(SPARE_METRIC, 0L) == 1;
    }

    public boolean isInService() {
      return isUp && !isDraining;
    }
  }

  /** Asks any node for its current metrics. */
  public record GetMetrics() implements Request<Map<String, Long>> {}
}
