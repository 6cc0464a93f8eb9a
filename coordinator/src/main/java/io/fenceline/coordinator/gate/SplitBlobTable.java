package io.fenceline.coordinator.gate;

import io.fenceline.core.BlobRef;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.Optional;

/**
 * Counts the publications of each result blob that is not exactly one publication, so that the last
 * eviction retires it. Only windows that can expire have records. Confined to its state machine.
 */
final class SplitBlobTable {
  /** {@code byteCount} is what the blob counts toward the quota of {@code owner}. */
  record Usage(String owner, long byteCount, int referenceCount) {}

  private final RecordStore records;

  SplitBlobTable(RecordStore records) {
    this.records = records;
  }

  void addBlob(BlobRef blob, Usage usage) {
    records.put(createKey(blob), usage);
  }

  boolean containsBlob(BlobRef blob) {
    return records.find(createKey(blob), Usage.class).isPresent();
  }

  /** Returns what remains of the blob's usage, or nothing if it has no record. */
  Optional<Usage> removeReference(BlobRef blob) {
    Key key = createKey(blob);
    Optional<Usage> remainder =
        records
            .find(key, Usage.class)
            .map(usage -> new Usage(usage.owner, usage.byteCount, usage.referenceCount - 1));
    remainder.ifPresent(usage -> {
      if (usage.referenceCount == 0) {
        records.delete(key);
      } else {
        records.put(key, usage);
      }
    });
    return remainder;
  }

  private static Key createKey(BlobRef blob) {
    Integer offset = blob.offset();
    return GateKeys.SPLIT_BLOBS
        .add(blob.blobId().fenceToken())
        .add(blob.blobId().part())
        .add(offset == null ? -1L : offset);
  }
}
