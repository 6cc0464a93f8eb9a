package io.fenceline.engine.bars.block;

import java.util.Arrays;

/** Searches ascending times through a table of buckets, mostly without a branch. Immutable. */
final class TimeIndex {
  private static final int BUCKETS_PER_TIME = 16;

  /** The times, and then {@link Long#MAX_VALUE}. */
  private final long[] times;

  private final long firstTime;
  private final long lastTime;
  private final int bucketShift;

  /** The index of the first time that is in each bucket or after it. */
  private final int[] firstIndexes;

  TimeIndex(long[] ascendingTimes) {
    int count = ascendingTimes.length;
    times = Arrays.copyOf(ascendingTimes, count + 1);
    times[count] = Long.MAX_VALUE;
    firstTime = times[0];
    lastTime = times[count - 1];
    long minBucketWidth =
        Long.divideUnsigned(lastTime - firstTime, (long) BUCKETS_PER_TIME * count);
    bucketShift = Long.SIZE - Long.numberOfLeadingZeros(minBucketWidth);
    firstIndexes = new int[getBucket(lastTime) + 1];
    int nextBucket = 0;
    for (int index = 0; index < count; index++) {
      int endBucket = getBucket(times[index]) + 1;
      Arrays.fill(firstIndexes, nextBucket, endBucket, index);
      nextBucket = endBucket;
    }
  }

  /** Returns the number of times before {@code time}. */
  int countTimesBefore(long time) {
    int index = firstIndexes[getBucket(Math.min(Math.max(time, firstTime), lastTime))];
    // Most buckets hold at most one time, so the loop rarely runs.
    index += times[index] < time ? 1 : 0;
    while (times[index] < time) {
      index++;
    }
    return index;
  }

  private int getBucket(long time) {
    return (int) ((time - firstTime) >>> bucketShift);
  }
}
