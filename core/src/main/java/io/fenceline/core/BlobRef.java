package io.fenceline.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a reader needs to fetch and verify a committed blob.
 *
 * @param storeIds the stores that signed receipts; only a hint, because repair moves copies
 * @param offset null for a whole blob. Otherwise this is a slice of a shared blob that starts
 *     there, and {@code contentHash} and {@code byteCount} are the slice's
 */
public record BlobRef(
    BlobId blobId,
    ContentHash contentHash,
    int byteCount,
    List<NodeId> storeIds,
    @Nullable Integer offset) {
  public static final int MAX_BYTE_COUNT = 64 << 20;

  public BlobRef(BlobId blobId, ContentHash contentHash, int byteCount, List<NodeId> storeIds) {
    this(blobId, contentHash, byteCount, storeIds, null);
  }

  /** Converts a range of this reference's content to the range of the stored blob. */
  public ByteRange locateRange(ByteRange range) {
    return offset == null ? range : new ByteRange(offset + range.offset(), range.byteCount());
  }

  /** Returns whether {@code content} has this blob's size and hash. */
  public boolean hasContent(byte[] content) {
    return content.length == byteCount && ContentHash.of(content).equals(contentHash);
  }
}
