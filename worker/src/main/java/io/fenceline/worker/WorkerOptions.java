package io.fenceline.worker;

/**
 * A worker's settings.
 *
 * @param slotCount the number of batch and replay tasks that it runs at once
 * @param segmentCacheByteCount the most disk space that its copies of input segments take
 */
public record WorkerOptions(int slotCount, long segmentCacheByteCount) {
  public static final long DEFAULT_SEGMENT_CACHE_BYTE_COUNT = 16L << 30;
}
