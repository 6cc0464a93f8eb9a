package io.fenceline.gateway.flows;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.ContentHash;
import io.fenceline.flow.fragment.Fragment;
import io.fenceline.flow.fragment.SharingPolicy;
import io.fenceline.flow.plan.Node;
import io.fenceline.flow.plan.Plan;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the recent flows that have each expression, from which the shared columns of a run are
 * chosen. Each gateway counts its own submissions, and forgets an expression when workers have
 * probably evicted its blocks. Thread-safe.
 */
public final class NodeUses {
  private static final int MAX_ENTRY_COUNT = 200_000;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);

  private final Cache<Long, AtomicInteger> counts =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_ENTRY_COUNT)
          .expireAfterAccess(IDLE_TIMEOUT)
          .build();

  /** Counts the nodes that {@code plan} computes, unless it has been counted. */
  public void addFlow(Plan plan) {
    if (counts.asMap().putIfAbsent(plan.getFlowId().toLong(), new AtomicInteger()) == null) {
      for (int id = 0; id < plan.getNodes().size(); id++) {
        if (!(plan.getNodes().get(id) instanceof Node.Column)) {
          counts.get(getKey(plan, id), _ -> new AtomicInteger()).incrementAndGet();
        }
      }
    }
  }

  /** Returns the nodes that a batch run of {@code windowCount} windows should share. */
  public List<Integer> chooseSharedNodes(Plan plan, long keyCount, long windowCount) {
    int ownCount = counts.getIfPresent(plan.getFlowId().toLong()) == null ? 1 : 0;
    int[] useCounts = new int[plan.getNodes().size()];
    for (int id = 0; id < useCounts.length; id++) {
      AtomicInteger count = counts.getIfPresent(getKey(plan, id));
      useCounts[id] = ownCount + (count == null ? 0 : count.get());
    }
    return SharingPolicy.chooseSharedNodes(plan, keyCount, windowCount, useCounts);
  }

  /**
   * Estimates the CPU time of a window of the shared columns of {@code fragment}, each divided
   * among the flows that have it. No gateway knows whether workers have a column's blocks.
   */
  long estimateSharedWindowNanos(Fragment fragment) {
    return fragment.estimateSharedWindowCost(hash -> {
      AtomicInteger count = counts.getIfPresent(getKey(fragment.plan(), hash));
      return count == null ? 1 : Math.max(1, count.get());
    });
  }

  public void clearCounts() {
    counts.invalidateAll();
  }

  /** A collision costs only time. */
  private static long getKey(Plan plan, int nodeId) {
    return getKey(plan, plan.getNodeHash(nodeId));
  }

  private static long getKey(Plan plan, ContentHash nodeHash) {
    return nodeHash.toLong() + plan.getSchedule().getDelay();
  }
}
