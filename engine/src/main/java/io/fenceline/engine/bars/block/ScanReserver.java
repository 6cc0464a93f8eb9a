package io.fenceline.engine.bars.block;

/** Reserves the heap of a scan's blocks. */
@FunctionalInterface
public interface ScanReserver {
  /** Replaces the reservation, and may wait or throw. The scan holds no cells meanwhile. */
  void reserveBytes(long byteCount);

  /** As {@link #reserveBytes}, for a scan that is known to hold {@code peakByteCount} at once. */
  default void reserveWithPeak(long byteCount, long peakByteCount) {
    reserveBytes(peakByteCount);
  }

  /** Adds to the reservation if that is possible at once. */
  default boolean tryAddBytes(long byteCount) {
    return true;
  }
}
