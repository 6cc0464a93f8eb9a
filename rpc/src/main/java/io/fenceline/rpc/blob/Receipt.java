package io.fenceline.rpc.blob;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import io.fenceline.rpc.transport.ClusterSecret;

/**
 * A store's signed statement that it holds a blob durably, and that the blob's fence token was
 * current after the bytes had arrived.
 *
 * @param storeEpoch the store's epoch in the blob's group
 */
public record Receipt(
    NodeId storeId, String failureDomain, long storeEpoch, ContentHash signature) {
  public static Receipt sign(
      ClusterSecret secret,
      NodeId storeId,
      String failureDomain,
      long storeEpoch,
      BlobId blobId,
      ContentHash contentHash,
      int byteCount) {
    String statement =
        String.join(
            "\n",
            "receipt",
            storeId.name(),
            failureDomain,
            Long.toString(storeEpoch),
            contentHash.toString(),
            Integer.toString(byteCount),
            blobId.toString());
    return new Receipt(storeId, failureDomain, storeEpoch, secret.signMessage(statement));
  }

  /** Returns whether this receipt was signed for the id, content hash and size of {@code blob}. */
  public boolean isValidFor(StagedBlob blob, ClusterSecret secret) {
    return equals(
        sign(
            secret,
            storeId,
            failureDomain,
            storeEpoch,
            blob.blobId(),
            blob.contentHash(),
            blob.byteCount()));
  }
}
