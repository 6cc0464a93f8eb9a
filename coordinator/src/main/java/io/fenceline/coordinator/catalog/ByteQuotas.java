package io.fenceline.coordinator.catalog;

import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.catalog.Author;
import io.fenceline.protocol.catalog.CatalogQuery;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Enforces the limit that a commit carries for its owner's stored bytes. Confined to its machine.
 */
record ByteQuotas(DatasetTable datasets, AccessTable access, AttachmentTable attachments) {
  CatalogQuery.OwnerBytes countBytes(Predicate<String> ownerFilter) {
    return attachments.addByteCounts(access.countBytesByOwner(ownerFilter));
  }

  void checkDataset(String name, @Nullable Author author, List<StagedBlob> blobs) {
    if (author != null) {
      String owner =
          datasets
              .findDataset(name)
              .map(dataset -> access.getAccess(dataset.name()).owner())
              .orElse(author.user());
      checkLimit(owner, blobs, author.maxOwnerByteCount());
    }
  }

  void checkLimit(String owner, List<StagedBlob> blobs, @Nullable Long maxByteCount) {
    if (maxByteCount == null) {
      return;
    }
    long byteCount = blobs.stream().mapToLong(blob -> blob.toBlobRef().byteCount()).sum();
    long remainingByteCount =
        maxByteCount - countBytes(owner::equals).byteCountsByOwner().getOrDefault(owner, 0L);
    if (byteCount > remainingByteCount) {
      throw new FencelineException(
          ErrorCode.QUOTA_EXCEEDED,
          "The import has %d bytes, but user %s has %d left of max_stored_bytes. An admin can raise it with `user update`"
              .formatted(byteCount, owner, Math.max(0, remainingByteCount)));
    }
  }
}
