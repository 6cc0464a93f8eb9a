package io.fenceline.flow.fragment;

import io.fenceline.core.ContentHash;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One node's value at each window of {@code fragment}'s plan, with its revisions up to that plan's
 * output retention.
 *
 * @param id covers all that can change the bytes of a block, except its range and bucket
 * @param blockWindowCount the most windows of a block
 * @param bucketCount the number of sets of keys that are computed separately, a power of two
 * @param jointParts how a {@link Purpose#JOINT} column is evaluated; null for the others
 */
public record Column(
    ContentHash id,
    Purpose purpose,
    Fragment fragment,
    int blockWindowCount,
    int bucketCount,
    @Nullable JointParts jointParts) {
  public Column(
      ContentHash id, Purpose purpose, Fragment fragment, int blockWindowCount, int bucketCount) {
    this(id, purpose, fragment, blockWindowCount, bucketCount, null);
  }

  /** Returns this column with another fragment of the same plan, and other sizes. */
  public Column withLayout(Fragment newFragment, int newBlockWindowCount, int newBucketCount) {
    return new Column(id, purpose, newFragment, newBlockWindowCount, newBucketCount, jointParts);
  }

  /** Estimates the CPU nanoseconds of a joint column's block of {@code windowCount} windows. */
  public long estimateJointCost(long windowCount) {
    long keyCount = fragment.keyCount();
    long nanos =
        Objects.requireNonNull(jointParts)
            .sumEstimates(plan ->
                plan.estimateWarmUpCost(keyCount)
                    + windowCount * plan.estimateWindowCost(keyCount));
    return (long) (nanos * fragment.selectedFraction());
  }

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
    MASKING,

    /**
     * It holds the outputs of several runs of a sweep, each under its node's hash as the key. Its
     * blocks cover exactly the windows of those runs.
     */
    JOINT
  }
}
