package io.fenceline.engine.bars.live;

/**
 * The heap of some revisions. It is reserved in chunks, so that few revisions cost no call.
 * Thread-safe.
 */
final class RevisionReservation implements AutoCloseable {
  /** The first chunk is part of an aggregator's own size. */
  private static final int CHUNK_REVISION_COUNT = 2048;

  private final HeapReserver reserver;
  private final int revisionByteCount;
  private long revisionCount;
  private long chunkCount;

  RevisionReservation(HeapReserver reserver, int revisionByteCount) {
    this.reserver = reserver;
    this.revisionByteCount = revisionByteCount;
  }

  /** Returns false, and keeps its size, if {@code newRevisionCount} revisions do not fit. */
  synchronized boolean tryResize(long newRevisionCount) {
    long newChunkCount = newRevisionCount / CHUNK_REVISION_COUNT;
    if (newChunkCount != chunkCount
        && !reserver.tryAddBytes(
            (newChunkCount - chunkCount) * CHUNK_REVISION_COUNT * revisionByteCount)) {
      return false;
    }
    revisionCount = newRevisionCount;
    chunkCount = newChunkCount;
    return true;
  }

  synchronized boolean tryAddRevisions(long addedCount) {
    return tryResize(revisionCount + addedCount);
  }

  /** Releases all its memory. It can grow again afterwards. */
  @Override
  public void close() {
    tryResize(0);
  }
}
