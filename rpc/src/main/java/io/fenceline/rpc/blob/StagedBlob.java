package io.fenceline.rpc.blob;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import java.util.List;

/** A blob that is durable but not yet committed, with the receipts that its commit presents. */
public record StagedBlob(
    BlobId blobId, ContentHash contentHash, int byteCount, List<Receipt> receipts) {
  public BlobRef toBlobRef() {
    return new BlobRef(
        blobId, contentHash, byteCount, receipts.stream().map(Receipt::storeId).toList());
  }
}
