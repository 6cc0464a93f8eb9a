package io.fenceline.store;

import io.fenceline.core.BlobId;
import io.fenceline.protocol.blob.FencingProtocol.GroupStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * One group's dead blobs that await deletion. A blob is kept until every voter has the entry that
 * made it dead, because a forced recovery could otherwise undo that entry. Confined to one thread.
 */
final class DeadBlobQueue {
  /** {@code logIndex} is at least the index of the entry that made the blob dead. */
  private record Entry(BlobId blobId, boolean isOrphan, long dueNanos, long logIndex) {}

  /** Deletes one blob. */
  interface Deleter {
    void deleteBlob(BlobId blobId, boolean isOrphan);
  }

  private final List<Entry> unindexedEntries = new ArrayList<>();
  private final Queue<Entry> entries =
      new PriorityQueue<>(Comparator.comparingLong(Entry::dueNanos));
  private List<Long> firstTokens = List.of();

  void addBlob(BlobId blobId, boolean isOrphan, long dueNanos) {
    unindexedEntries.add(new Entry(blobId, isOrphan, dueNanos, Long.MAX_VALUE));
  }

  /** Removes and returns all blobs if a token epoch has started since the previous status. */
  List<BlobId> pollOutdatedBlobs(GroupStatus status) {
    if (firstTokens.equals(status.history().firstTokens())) {
      return List.of();
    }
    firstTokens = status.history().firstTokens();
    List<BlobId> blobIds =
        Stream.concat(unindexedEntries.stream(), entries.stream()).map(Entry::blobId).toList();
    unindexedEntries.clear();
    entries.clear();
    return blobIds;
  }

  /**
   * Deletes the blobs that are due, and whose entries every voter has.
   *
   * @param status requested after the last {@link #addBlob}
   */
  void deleteDueBlobs(GroupStatus status, long nowNanos, Deleter deleter) {
    for (Entry entry : unindexedEntries) {
      entries.add(
          new Entry(entry.blobId(), entry.isOrphan(), entry.dueNanos(), status.committedIndex()));
    }
    unindexedEntries.clear();
    while (!entries.isEmpty()
        && nowNanos - entries.element().dueNanos() >= 0
        && entries.element().logIndex() <= status.replicatedIndex()) {
      Entry entry = entries.remove();
      deleter.deleteBlob(entry.blobId(), entry.isOrphan());
    }
  }
}
