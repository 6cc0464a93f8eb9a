package io.fenceline.coordinator.backup;

import io.fenceline.core.BlobRef;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The committed blobs that neither a store nor the backup has. Thread-safe. */
final class LostBlobs {
  private final Set<BlobRef> blobs = new HashSet<>();
  private final Set<BlobRef> uncheckedBlobs = new HashSet<>();

  synchronized void addBlob(BlobRef blob) {
    blobs.add(blob);
    uncheckedBlobs.add(blob);
  }

  synchronized boolean containsBlob(BlobRef blob) {
    return blobs.contains(blob);
  }

  /** Returns whether it had {@code blob}. */
  synchronized boolean removeBlob(BlobRef blob) {
    uncheckedBlobs.remove(blob);
    return blobs.remove(blob);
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
