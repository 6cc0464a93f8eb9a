package io.fenceline.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.NodeContext;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.protocol.blob.StoreProtocol.CopyBlob;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.transport.Payload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Copies blobs from a backup's packs to stores, in bounded memory. Thread-safe. */
final class BlobRestorer {
  private static final int LOOKUP_COUNT = 1_000;
  private static final int MAX_PENDING_READ_COUNT = 48;

  /** Many blobs share each fsync of a store. */
  private static final int MAX_PENDING_BLOB_COUNT = 256;

  private static final int MAX_PENDING_BYTE_COUNT = 2 * BlobRef.MAX_BYTE_COUNT;

  private record PackRead(String packName, List<BackupPack.Entry> span) {}

  private final NodeContext context;
  private final PackIndex index;
  private final Semaphore blobPermits = new Semaphore(MAX_PENDING_BLOB_COUNT);
  private final Semaphore bytePermits = new Semaphore(MAX_PENDING_BYTE_COUNT, true);

  BlobRestorer(NodeContext context, PackIndex index) {
    this.context = context;
    this.index = index;
  }

  /** Omits those of one group's blobs that have moved to the cluster's bucket. */
  static List<BlobRef> selectStoredBlobs(NodeContext context, List<BlobRef> blobs) {
    Set<BlobId> movedBlobIds = new HashSet<>();
    for (List<BlobId> blobIds :
        blobs.stream().map(BlobRef::blobId).gather(Gatherers.windowFixed(LOOKUP_COUNT)).toList()) {
      context
          .getGroupClient()
          .call(new TierQuery.LocateBlobs(blobIds.getFirst().groupId(), blobIds))
          .forEach(location -> movedBlobIds.add(location.blob().blobId()));
    }
    return blobs.stream().filter(blob -> !movedBlobIds.contains(blob.blobId())).toList();
  }

  /**
   * Writes each blob to its stores, and returns those that are missing or corrupt in the backup.
   */
  List<BlobRef> restoreBlobs(Map<BlobRef, List<NodeInfo>> storesByBlob) {
    Map<ContentHash, List<BlobRef>> blobsByHash =
        storesByBlob.keySet().stream().collect(Collectors.groupingBy(BlobRef::contentHash));
    Map<String, List<BackupPack.Entry>> entriesByPack = new HashMap<>();
    for (ContentHash hash : blobsByHash.keySet()) {
      index
          .findLocation(hash)
          .ifPresent(location ->
              entriesByPack
                  .computeIfAbsent(location.packName(), _ -> new ArrayList<>())
                  .add(location.toEntry(hash)));
    }
    Set<BlobRef> restored =
        entriesByPack.entrySet().stream()
            .flatMap(pack ->
                BackupPack.planReads(pack.getValue()).stream()
                    .map(span -> new PackRead(pack.getKey(), span)))
            .gather(
                Gatherers.mapConcurrent(
                    MAX_PENDING_READ_COUNT, read -> restoreSpan(read, blobsByHash, storesByBlob)))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    return storesByBlob.keySet().stream().filter(blob -> !restored.contains(blob)).toList();
  }

  private List<BlobRef> restoreSpan(
      PackRead read,
      Map<ContentHash, List<BlobRef>> blobsByHash,
      Map<BlobRef, List<NodeInfo>> storesByBlob) {
    int byteCount = BackupPack.countSpanBytes(read.span());
    bytePermits.acquireUninterruptibly(byteCount);
    try {
      Map<ContentHash, byte[]> contents =
          BackupPack.readEntries(index.getStorage(), read.packName(), read.span());
      return contents.keySet().stream()
          .flatMap(hash -> requireNonNull(blobsByHash.get(hash)).stream())
          .gather(
              Gatherers.mapConcurrent(
                  MAX_PENDING_BLOB_COUNT,
                  blob -> {
                    writeBlob(
                        blob,
                        requireNonNull(contents.get(blob.contentHash())),
                        requireNonNull(storesByBlob.get(blob)));
                    return blob;
                  }))
          .toList();
    } finally {
      bytePermits.release(byteCount);
    }
  }

  private void writeBlob(BlobRef blob, byte[] content, List<NodeInfo> stores) {
    var request = new CopyBlob(blob.blobId(), Payload.of(content));
    blobPermits.acquireUninterruptibly();
    try {
      long startNanos = System.nanoTime();
      while (!sendCopies(request, stores, startNanos)) {
        Futures.sleep(Duration.ofMillis(200));
      }
    } finally {
      blobPermits.release();
    }
  }

  /** Returns false while a full store moves blobs to the cluster's bucket. */
  private boolean sendCopies(CopyBlob request, List<NodeInfo> stores, long startNanos) {
    try {
      stores.stream()
          .map(store -> context.getTransport().send(store.address(), request))
          .toList()
          .forEach(Futures::await);
      return true;
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.DISK_FULL
          || !TierMetrics.canAwaitSpace(
              context.getNodeDirectory().getNodes(NodeRole.STORE),
              System.nanoTime() - startNanos)) {
        throw e;
      }
      return false;
    }
  }
}
