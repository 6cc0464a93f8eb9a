package io.fenceline.store.tier;

import io.fenceline.core.BlobId;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.Verdict;
import java.util.List;

/** What the tier asks of the store that hosts it. Thread-safe. */
public interface LocalCopies {
  boolean isCommitted(BlobId blobId);

  /** Returns the bytes of the gate shards' blobs that are not known to be committed yet. */
  long countStagedResultBytes();

  /** Returns the most blobs that the store's heap can index. */
  long getMaxBlobCount();

  /** Asks the blobs' group for their verdicts, and deletes the copies of those that have moved. */
  List<Verdict> dropMovedCopies(GroupId groupId, List<BlobId> blobIds);

  /** Discards a copy that is corrupt or does not have the committed hash. */
  void verifyCopy(BlobId blobId);

  /** Stores a copy durably, as a repair does. */
  void addCopy(BlobId blobId, byte[] content);
}
