package io.fenceline.store.disk;

/**
 * How the content bytes of a pack are used.
 *
 * @param orphanByteCount the part of {@code deadByteCount} that was never known to be committed
 * @param idleNanos the time since a blob was added to the pack or deleted from it
 */
record PackUsage(
    PackFile pack,
    int liveBlobCount,
    long liveByteCount,
    long deadByteCount,
    long orphanByteCount,
    long idleNanos,
    boolean isSealed) {
  long getByteCount() {
    return liveByteCount + deadByteCount;
  }
}
