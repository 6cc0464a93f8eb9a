package io.fenceline.flow.fragment;

import io.fenceline.core.ContentHash;

/**
 * One node's value at each window of {@code fragment}'s plan, with its revisions up to that plan's
 * output retention.
 *
 * @param id covers all that can change the bytes of a block, except its range and bucket
 * @param blockWindowCount the most windows of a block
 * @param bucketCount the number of sets of keys that are computed separately, a power of two
 */
public record Column(
    ContentHash id, Purpose purpose, Fragment fragment, int blockWindowCount, int bucketCount) {
  /** Why a node is computed separately, which decides the ranges of its blocks. */
  public enum Purpose {
    /** Other flows have it too. Its blocks are aligned, so that runs of any range share them. */
    SHARING,

    /** Its state would be too large. Its blocks end where its reader's range does. */
    SPLITTING,
    /**
     * It is much smaller than its bars, which then stay on the hosts of its buckets. Its blocks end
     * where its reader's range does.
     */
    REDUCING,

    /** It selects the keys that its reader needs, and which computes it for its own range. */
    MASKING
  }
}
