package io.fenceline.rpc.gate.session;

import io.fenceline.rpc.gate.WindowRange;
import java.util.List;

/** The operations on result blobs that the publication protocol needs. Must be thread-safe. */
public interface ResultFormat {
  /** The {@code windows} of a result blob, which can hold other windows too. */
  record Slice(WindowRange windows, byte[] blob) {}

  /**
   * Compares the content hash of each of {@code windows} in two blobs that both hold them.
   *
   * @throws FencelineException {@code HASH_MISMATCH}, naming the first window, key and column
   */
  void verifyWindows(WindowRange windows, byte[] computedBlob, byte[] publishedBlob);

  /** Returns one blob with the windows of contiguous {@code slices}, their hashes unchanged. */
  byte[] mergeSlices(List<Slice> slices);
}
