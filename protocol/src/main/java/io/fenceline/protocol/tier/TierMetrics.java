package io.fenceline.protocol.tier;

import io.fenceline.core.Times;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import java.util.List;
import java.util.Map;

/** The metrics of a store from which other nodes learn about its bucket. */
public final class TierMetrics {
  /** For how long the store's moves have failed, or 0. Every store with a bucket reports it. */
  public static final String FAILING_SECONDS = "object_store_failing_seconds";

  /** The reads that found a moved blob missing or corrupt. */
  public static final String CORRUPT_BLOB_COUNT = "object_store_corrupt_blob_count";

  /** Ends before a task counts as stuck, so that its failure names the cause. */
  private static final long SPACE_TIMEOUT_NANOS = 15 * Times.SECOND;

  private TierMetrics() {}

  public static boolean hasBucket(Map<String, Long> metrics) {
    return metrics.containsKey(FAILING_SECONDS);
  }

  /**
   * Returns whether a write that has found the stores full for {@code elapsedNanos} should be tried
   * again, because they are moving blobs to the bucket. It never waits for a bucket that is
   * failing.
   */
  public static boolean canAwaitSpace(List<NodeStatus> stores, long elapsedNanos) {
    return elapsedNanos < SPACE_TIMEOUT_NANOS && stores.stream().anyMatch(TierMetrics::isMoving);
  }

  public static boolean isMoving(NodeStatus store) {
    return store.isUp() && store.metrics().getOrDefault(FAILING_SECONDS, 1L) == 0;
  }
}
