package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobBatches;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.FencingProtocol;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/** Copies blobs from the stores into a backup's packs. Not thread-safe. */
record BlobCopier(NodeContext context, BlobClient blobs, BackupBlobs stored, LostBlobs lost) {
  private static final int CONCURRENT_BATCH_COUNT = 4;
  private static final int CONCURRENT_BLOB_COUNT = 16;

  /**
   * Marks each of one group's blobs as used once, and fetches those that the backup lacks.
   *
   * @return the blobs that it has skipped, because they are retired and deleted. A committed blob
   *     that no store has intact is added to {@code lost} instead
   */
  List<BlobRef> copyBlobs(List<BlobRef> references) throws IOException {
    List<BlobRef> missing = new ArrayList<>();
    for (BlobRef blob : references) {
      if (stored.markUsed(blob)) {
        lost.removeBlob(blob);
      } else {
        missing.add(blob);
      }
    }
    Iterator<Map<BlobRef, byte[]>> batches =
        BlobBatches.splitBlobs(missing, BlobRef::byteCount).stream()
            .gather(Gatherers.mapConcurrent(CONCURRENT_BATCH_COUNT, this::readBlobs))
            .iterator();
    Set<BlobRef> skipped = new LinkedHashSet<>(missing);
    while (batches.hasNext()) {
      for (Map.Entry<BlobRef, byte[]> blob : batches.next().entrySet()) {
        stored.addBlob(blob.getKey(), blob.getValue());
        skipped.remove(blob.getKey());
        lost.removeBlob(blob.getKey());
      }
    }
    for (BlobRef blob : skipped.stream().filter(lost::containsBlob).toList()) {
      skipped.remove(blob);
      if (stored.salvageBlob(blob)) {
        lost.removeBlob(blob);
      }
    }
    return List.copyOf(skipped);
  }

  /**
   * Asks the stores for the next lost blob again, and for all if that one has returned. So blobs
   * that are lost for good cost one read for each call.
   */
  void retryLostBlobs() throws IOException {
    Optional<BlobRef> next = lost.selectNextBlob();
    if (next.isEmpty()) {
      return;
    }
    try {
      copyBlobs(List.of(next.get()));
    } catch (FencelineException e) {
      // A store that is down must not stop the rounds.
      if (!e.getErrorCode().isRetryable()) {
        throw e;
      }
    }
    if (!lost.containsBlob(next.get())) {
      for (List<BlobRef> groupBlobs : lost.listBlobsByGroup()) {
        copyBlobs(groupBlobs);
      }
    }
  }

  private Map<BlobRef, byte[]> readBlobs(List<BlobRef> batch) {
    try {
      Iterator<byte[]> contents = blobs.readAll(batch).iterator();
      Map<BlobRef, byte[]> blobContents = new LinkedHashMap<>();
      batch.forEach(blob -> blobContents.put(blob, contents.next()));
      return blobContents;
    } catch (FencelineException e) {
      boolean isCorrupt = e.getErrorCode() == ErrorCode.CORRUPT_DATA;
      if (!e.getErrorCode().isMissingBlob() && !isCorrupt) {
        throw e;
      }
      List<BlobRef> committed =
          context
              .getGroupClient()
              .call(
                  new FencingProtocol.FindCommittedBlobs(
                      batch.getFirst().blobId().groupId(),
                      batch.stream().map(BlobRef::blobId).toList()));
      if (committed.size() < batch.size()) {
        return committed.isEmpty() ? Map.of() : readBlobs(committed);
      }
      if (e.getErrorCode() != ErrorCode.BLOB_NOT_FOUND && !isCorrupt) {
        throw e;
      }
      return readIntactBlobs(batch);
    }
  }

  /**
   * Reads each of a batch of committed blobs, of which at least one has no intact copy. A read of a
   * damaged object takes seconds to fail, and an object has up to a thousand blobs.
   */
  private Map<BlobRef, byte[]> readIntactBlobs(List<BlobRef> batch) {
    if (batch.size() == 1) {
      lost.addBlob(batch.getFirst());
      return Map.of();
    }
    Map<BlobRef, byte[]> blobContents = new LinkedHashMap<>();
    batch.stream()
        .gather(Gatherers.mapConcurrent(CONCURRENT_BLOB_COUNT, blob -> readBlobs(List.of(blob))))
        .forEachOrdered(blobContents::putAll);
    return blobContents;
  }
}
