package io.fenceline.core;

import java.util.List;

/**
 * All that a reader needs to fetch and verify a committed blob.
 *
 * @param storeIds the stores that signed receipts; only a hint, because repair moves copies
 */
public record BlobRef(
    BlobId blobId, ContentHash contentHash, int byteCount, List<NodeId> storeIds) {
  public static final int MAX_BYTE_COUNT = 64 << 20;

  /** Returns whether {@code content} has this blob's size and hash. */
  public boolean hasContent(byte[] content) {
    return content.length == byteCount && ContentHash.of(content).equals(contentHash);
  }
}
