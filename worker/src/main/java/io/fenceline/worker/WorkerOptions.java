package io.fenceline.worker;

/**
 * A worker's settings.
 *
 * @param slotCount the number of batch and replay tasks that it runs at once
 * @param segmentCacheByteCount the most disk space that its copies of input segments take
 * @param hostWorkerCount the workers on its host, this one included
 */
public record WorkerOptions(int slotCount, long segmentCacheByteCount, int hostWorkerCount) {
  public static final long DEFAULT_SEGMENT_CACHE_BYTE_COUNT = 16L << 30;

  /** Shares a third of the disk among few workers, and leaves the rest to stores and gateways. */
  long computeDiskByteLimit(long usableByteCount) {
    return Math.min(segmentCacheByteCount, usableByteCount / Math.min(8, 3 * hostWorkerCount));
  }
}
