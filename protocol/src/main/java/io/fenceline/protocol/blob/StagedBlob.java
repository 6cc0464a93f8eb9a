package io.fenceline.protocol.blob;

import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import java.util.ArrayList;
import java.util.List;

/** A blob that is durable but not yet committed, with the receipts that its commit presents. */
public record StagedBlob(
    BlobId blobId, ContentHash contentHash, int byteCount, List<Receipt> receipts) {
  public StagedBlob withoutSignatures() {
    List<Receipt> unsignedReceipts = new ArrayList<>(receipts);
    unsignedReceipts.replaceAll(Receipt::withoutSignature);
    return withReceipts(unsignedReceipts);
  }

  public StagedBlob withReceipts(List<Receipt> otherReceipts) {
    return new StagedBlob(blobId, contentHash, byteCount, otherReceipts);
  }

  public BlobRef toBlobRef() {
    var storeIds = new NodeId[receipts.size()];
    for (int index = 0; index < storeIds.length; index++) {
      storeIds[index] = receipts.get(index).storeId();
    }
    return new BlobRef(blobId, contentHash, byteCount, List.of(storeIds));
  }
}
