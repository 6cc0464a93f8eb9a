package io.fenceline.client.cluster;

import java.util.List;

/**
 * Whether the cluster would keep its data and its service without one node.
 *
 * @param reasons what must change first; empty if {@code isSafe}
 * @param isVerifying the copies of a store's blobs are still being read, so repeat the request
 */
public record StopSafety(boolean isSafe, List<String> reasons, boolean isVerifying) {}
