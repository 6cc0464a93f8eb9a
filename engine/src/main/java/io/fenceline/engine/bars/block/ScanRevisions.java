package io.fenceline.engine.bars.block;

/**
 * Counts the revisions of one scan's blocks, and reserves those beyond its estimate. One corrected
 * record can revise every bar of a {@code latest}. Not thread-safe.
 */
final class ScanRevisions {
  static final int REVISION_BYTE_COUNT = 16;

  /** While a block is encoded, it holds each revision a second time. */
  static final int PEAK_REVISION_BYTE_COUNT = REVISION_BYTE_COUNT + Integer.BYTES + Double.BYTES;

  /** The first chunk is part of a scan's buffers. */
  private static final int CHUNK_REVISION_COUNT = 1 << 17;

  private final ScanReserver reserver;
  private long maxCount;
  private long count;

  ScanRevisions(ScanReserver reserver, long reservedCount) {
    this.reserver = reserver;
    maxCount = reservedCount + CHUNK_REVISION_COUNT;
  }

  /** Counts a revision, and returns whether it may be stored. After a refusal, none may. */
  boolean tryAddRevision() {
    if (count == maxCount
        && reserver.tryAddBytes((long) CHUNK_REVISION_COUNT * REVISION_BYTE_COUNT)) {
      maxCount += CHUNK_REVISION_COUNT;
    }
    return ++count <= maxCount;
  }

  boolean isComplete() {
    return count <= maxCount;
  }

  long getCount() {
    return count;
  }
}
