package io.fenceline.protocol.blob;

/** How much of a store's space a write must leave to more urgent ones. */
public enum SpacePriority {
  /** A feed batch, whose source may not be able to send it later. */
  FEED(0),
  /** A stream's window, a repair, or a roll-up or compaction, which frees space afterwards. */
  CONTINUOUS(0.025),
  /** The output of a batch run, or an import. */
  BULK(0.1);

  /** The reserves of a larger store are those of this size: 100 GB hold hours of a busy feed. */
  private static final long MAX_COUNTED_BYTE_COUNT = 1_000_000_000_000L;

  private final double reservedFraction;

  SpacePriority(double reservedFraction) {
    this.reservedFraction = reservedFraction;
  }

  /** Returns how many of a store's free bytes writes of this priority may use. */
  public long getUsableByteCount(long storedByteCount, long freeByteCount) {
    long capacity = Math.min(MAX_COUNTED_BYTE_COUNT, storedByteCount + freeByteCount);
    return Math.max(0, freeByteCount - (long) (reservedFraction * capacity));
  }

  /** Returns how many blobs a store may hold after a write of this priority. */
  public long getUsableBlobCount(long maxBlobCount) {
    return maxBlobCount - (long) (reservedFraction * maxBlobCount);
  }
}
