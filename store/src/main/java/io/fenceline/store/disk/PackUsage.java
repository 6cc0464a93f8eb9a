package io.fenceline.store.disk;

/**
 * How the content bytes of a pack are used.
 *
 * @param deadByteCount the garbage that only the pack's deletion frees
 * @param punchableByteCount the other garbage: large deleted records, which become holes
 * @param orphanByteCount the part of {@code deadByteCount} that was never known to be committed
 * @param idleNanos the time since a blob was added to the pack or deleted from it
 * @param punchableNanos the age of the oldest punchable garbage
 */
record PackUsage(
    PackFile pack,
    int liveBlobCount,
    long liveByteCount,
    long deadByteCount,
    long punchableByteCount,
    long orphanByteCount,
    long idleNanos,
    long punchableNanos) {
  /** Excludes the punchable bytes, which never justify a rewrite. */
  long getByteCount() {
    return liveByteCount + deadByteCount;
  }
}
