package io.fenceline.protocol.blob;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.NodeId;
import io.fenceline.transport.ClusterSecret;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A store's signed statement that it holds a blob durably, and that the blob's fence token was
 * current after the bytes had arrived.
 *
 * @param storeEpoch the store's epoch in the blob's group
 * @param signature null in a log entry whose leader has verified it
 */
public record Receipt(
    NodeId storeId, String failureDomain, long storeEpoch, @Nullable ContentHash signature) {
  public static Receipt sign(
      ClusterSecret secret,
      NodeId storeId,
      String failureDomain,
      long storeEpoch,
      BlobId blobId,
      ContentHash contentHash,
      int byteCount) {
    String subject = describeBlob(blobId, contentHash, byteCount);
    return new Receipt(
        storeId,
        failureDomain,
        storeEpoch,
        secret.signMessage(formatStatement(storeId, failureDomain, storeEpoch, subject)));
  }

  /** Returns the first receipt of {@code blob} that fails {@link #isValidFor}. */
  public static Optional<Receipt> findInvalidReceipt(StagedBlob blob, ClusterSecret secret) {
    String subject = describeBlob(blob.blobId(), blob.contentHash(), blob.byteCount());
    for (Receipt receipt : blob.receipts()) {
      if (!receipt.hasSignatureFor(subject, secret)) {
        return Optional.of(receipt);
      }
    }
    return Optional.empty();
  }

  /** Returns whether this receipt was signed for the id, content hash and size of {@code blob}. */
  public boolean isValidFor(StagedBlob blob, ClusterSecret secret) {
    return hasSignatureFor(
        describeBlob(blob.blobId(), blob.contentHash(), blob.byteCount()), secret);
  }

  Receipt withoutSignature() {
    return new Receipt(storeId, failureDomain, storeEpoch, null);
  }

  private boolean hasSignatureFor(String subject, ClusterSecret secret) {
    String statement = formatStatement(storeId, failureDomain, storeEpoch, subject);
    return signature != null && signature.equals(secret.signMessage(statement));
  }

  private static String formatStatement(
      NodeId storeId, String failureDomain, long storeEpoch, String subject) {
    return "receipt\n" + storeId.name() + "\n" + failureDomain + "\n" + storeEpoch + "\n" + subject;
  }

  private static String describeBlob(BlobId blobId, ContentHash contentHash, int byteCount) {
    return contentHash + "\n" + byteCount + "\n" + blobId;
  }
}
