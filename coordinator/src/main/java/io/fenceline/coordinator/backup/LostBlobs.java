package io.fenceline.coordinator.backup;

import io.fenceline.core.BlobRef;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;

/** The committed blobs that neither a store nor the backup has. Thread-safe. */
final class LostBlobs {
  private final SequencedSet<BlobRef> blobs = new LinkedHashSet<>();
  private final Set<BlobRef> uncheckedBlobs = new HashSet<>();

  synchronized void addBlob(BlobRef blob) {
    if (blobs.add(blob)) {
      uncheckedBlobs.add(blob);
    }
  }

  /** Returns each blob in turn. */
  synchronized Optional<BlobRef> selectNextBlob() {
    Optional<BlobRef> next = blobs.stream().findFirst();
    next.ifPresent(blobs::addLast);
    return next;
  }

  synchronized boolean containsBlob(BlobRef blob) {
    return blobs.contains(blob);
  }

  /** Returns whether it had {@code blob}. */
  synchronized boolean removeBlob(BlobRef blob) {
    uncheckedBlobs.remove(blob);
    return blobs.remove(blob);
  }

  synchronized Collection<List<BlobRef>> listBlobsByGroup() {
    return blobs.stream().collect(Collectors.groupingBy(blob -> blob.blobId().groupId())).values();
  }

  synchronized int getBlobCount() {
    return blobs.size();
  }

  /** Returns those that were added since the last call. */
  synchronized List<BlobRef> takeUncheckedBlobs() {
    List<BlobRef> taken = List.copyOf(uncheckedBlobs);
    uncheckedBlobs.clear();
    return taken;
  }
}
