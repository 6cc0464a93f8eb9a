package io.fenceline.coordinator.lease;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.BlobCommit;
import io.fenceline.protocol.blob.Receipt;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.transport.ClusterSecret;

/**
 * The checks of a blob's receipts that depend on the cluster's configuration. The leader runs them
 * before it logs a commit, so a later secret or copy count cannot change that commit's outcome.
 *
 * @param minCopyCount the fewest distinct failure domains that must have signed
 */
public record ReceiptPolicy(ClusterSecret secret, int minCopyCount) {
  public static ReceiptPolicy of(NodeContext context) {
    return new ReceiptPolicy(
        context.getCredentials().secret(), context.getConfig().getMinCopyCount());
  }

  /** Throws {@code INVALID_RECEIPT} if {@code command} commits a blob that fails a check. */
  public void verifyCommand(Object command) {
    if (command instanceof BlobCommit commit) {
      for (StagedBlob blob : commit.listBlobs()) {
        verifySignatures(blob);
        verifyCopyCount(blob);
      }
    }
  }

  void verifySignatures(StagedBlob blob) {
    Receipt invalidReceipt = Receipt.findInvalidReceipt(blob, secret).orElse(null);
    if (invalidReceipt != null) {
      throw new FencelineException(
          ErrorCode.INVALID_RECEIPT,
          "The receipt of %s does not match blob %s with contentHash=%s and byteCount=%d"
              .formatted(
                  invalidReceipt.storeId(), blob.blobId(), blob.contentHash(), blob.byteCount()));
    }
  }

  void verifyCopyCount(StagedBlob blob) {
    long domainCount = blob.receipts().stream().map(Receipt::failureDomain).distinct().count();
    if (domainCount < minCopyCount) {
      throw new FencelineException(
          ErrorCode.INVALID_RECEIPT,
          "Blob %s has receipts from %d failure domains; the minimum is %d"
              .formatted(blob.blobId(), domainCount, minCopyCount));
    }
  }
}
