package io.fenceline.client.cluster;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's nodes and counters.
 *
 * @param stagedBytes the bytes on all stores that no commit has named yet
 * @param staleTokenRejectionCount the commits, staged blobs and renewals rejected for a stale token
 * @param hashMismatchCount the recomputations that disagreed with a published window: an alarm
 * @param warnings what could not be determined, or needs an operator's attention
 * @param objectStore null if the cluster has none, or a group did not answer
 * @param backupAgeSeconds how much recent work the last backup lacks; null if none is known
 */
public record ClusterStatus(
    List<Node> nodes,
    long stagedBytes,
    long staleTokenRejectionCount,
    long commitCount,
    long publishedWindowCount,
    long hashMismatchCount,
    long activeRunCount,
    List<String> warnings,
    @Nullable ObjectStore objectStore,
    @Nullable Long backupAgeSeconds) {
  public ClusterStatus withWarnings(List<String> newWarnings) {
    return new ClusterStatus(
        nodes,
        stagedBytes,
        staleTokenRejectionCount,
        commitCount,
        publishedWindowCount,
        hashMismatchCount,
        activeRunCount,
        newWarnings,
        objectStore,
        backupAgeSeconds);
  }

  public ClusterStatus withBackupAgeSeconds(@Nullable Long seconds) {
    return new ClusterStatus(
        nodes,
        stagedBytes,
        staleTokenRejectionCount,
        commitCount,
        publishedWindowCount,
        hashMismatchCount,
        activeRunCount,
        warnings,
        objectStore,
        seconds);
  }

  /**
   * What has moved to the bucket.
   *
   * @param blobBytes the part of {@code objectBytes} that is still referenced
   */
  public record ObjectStore(long objectCount, long objectBytes, long blobBytes) {}

  /**
   * A registered node.
   *
   * @param isLeader whether it leads any Raft group
   * @param ledGroups the groups that it leads, such as {@code catalog} and {@code gate-0}
   */
  public record Node(
      String id,
      Role role,
      String address,
      long pid,
      State state,
      String dataDirectory,
      long leaseCount,
      boolean isLeader,
      List<String> ledGroups,
      String failureDomain,
      Map<String, Long> metrics) {}

  /** What a node does. */
  public enum Role {
    COORDINATOR,
    STORE,
    GATEWAY,
    WORKER
  }

  /** A node's liveness. A draining node is up, but takes no new work. */
  public enum State {
    UP,
    DRAINING,
    DOWN
  }
}
