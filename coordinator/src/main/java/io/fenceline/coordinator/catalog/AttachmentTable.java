package io.fenceline.coordinator.catalog;

import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.StoredAttachment;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.Map;
import java.util.TreeMap;

/**
 * The attachments by the hash of their content. Each counts toward the owner of the first dataset
 * that used it, and until then toward the user who stored it. Confined to its state machine.
 */
record AttachmentTable(RecordStore records, BlobLedger blobs, AccessTable access) {

  Ack addAttachment(CatalogCommand.CommitAttachment commit, ByteQuotas quotas, LogTime time) {
    Key key = CatalogKeys.ATTACHMENTS.add(commit.contentHash());
    if (records.find(key, StoredAttachment.class).isEmpty()) {
      quotas.checkLimit(commit.owner(), commit.blobs(), commit.maxOwnerByteCount());
      blobs.commitBlobs(commit.lease(), commit.blobs(), time);
      records.put(
          key,
          new StoredAttachment(
              commit.owner(), commit.blobs().stream().map(StagedBlob::toBlobRef).toList(), null));
    }
    return Ack.INSTANCE;
  }

  Ack linkAttachments(CatalogCommand.LinkAttachments link) {
    String datasetName = access.getAccess(link.datasetName()).name();
    for (ContentHash contentHash : link.contentHashes()) {
      // An imported export can name trees that this cluster lacks.
      records
          .find(CatalogKeys.ATTACHMENTS.add(contentHash), StoredAttachment.class)
          .filter(attachment -> attachment.datasetName() == null)
          .ifPresent(attachment ->
              records.put(
                  CatalogKeys.ATTACHMENTS.add(contentHash),
                  new StoredAttachment(attachment.owner(), attachment.blobs(), datasetName)));
    }
    return Ack.INSTANCE;
  }

  StoredAttachment getAttachment(ContentHash contentHash) {
    return records
        .find(CatalogKeys.ATTACHMENTS.add(contentHash), StoredAttachment.class)
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND,
                "This cluster does not have the trees %s; add the model from its file"
                    .formatted(contentHash)));
  }

  CatalogQuery.OwnerBytes addByteCounts(CatalogQuery.OwnerBytes datasetBytes) {
    Map<String, Long> byteCounts = new TreeMap<>(datasetBytes.byteCountsByOwner());
    for (StoredAttachment attachment :
        records.listPrefix(CatalogKeys.ATTACHMENTS, StoredAttachment.class)) {
      String datasetName = attachment.datasetName();
      byteCounts.merge(
          datasetName == null ? attachment.owner() : access.getAccess(datasetName).owner(),
          attachment.blobs().stream().mapToLong(BlobRef::byteCount).sum(),
          Long::sum);
    }
    return new CatalogQuery.OwnerBytes(byteCounts);
  }
}
