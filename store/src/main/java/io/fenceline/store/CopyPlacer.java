package io.fenceline.store;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobBatches;
import io.fenceline.cluster.blob.BlobPlacement;
import io.fenceline.core.BlobId;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.blob.StoreProtocol.CopyBlob;
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.blob.StoreProtocol.ScrubBlob;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.RateLimiter;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Payload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends this store's blobs to the stores that {@link BlobPlacement} selects, at a limited rate. A
 * store that cannot write a copy is passed over for that blob, but its existing copies count. Not
 * thread-safe.
 */
final class CopyPlacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyPlacer.class);

  private static final long MAX_COPY_BYTES_PER_SECOND = 128 << 20;

  /** A copy's fixed cost, as the number of bytes that cost as much. */
  private static final long COPY_OVERHEAD_BYTE_COUNT = 16 << 10;

  private final NodeContext context;
  private final BlobDisk disk;
  private final Scrubber scrubber;
  private final CopyVerifier verifier;
  private final LongAdder repairedBlobCount;
  private final RateLimiter limiter = new RateLimiter(MAX_COPY_BYTES_PER_SECOND);

  private final RepairPace pace;

  CopyPlacer(NodeContext context, BlobDisk disk, Scrubber scrubber, CopyVerifier verifier) {
    this.context = context;
    this.disk = disk;
    this.scrubber = scrubber;
    this.verifier = verifier;
    pace =
        new RepairPace(
            System::nanoTime,
            () ->
                Stream.of(Urgency.LIVE, Urgency.SHORT, Urgency.LONG)
                    .mapToLong(disk::getWrittenByteCount)
                    .sum());
    repairedBlobCount = context.getMetrics().getCounter("repaired_blob_count");
  }

  /**
   * Sends the missing copies while {@code isViewCurrent} holds, and returns each blob's confirmed
   * holders among {@code stores}.
   */
  Map<BlobId, Set<NodeInfo>> replicateBlobs(
      List<BlobId> blobIds, List<NodeInfo> stores, int copyCount, BooleanSupplier isViewCurrent) {
    pace.sampleLoad();
    Map<BlobId, Set<NodeInfo>> holders = placeCopies(blobIds, stores, copyCount, isViewCurrent);
    removeCorruptHolders(holders, copyCount);
    return holders;
  }

  /**
   * Has the holders read the blobs of which this store is about to give up its copy, because an
   * index entry outlives the corruption of its bytes.
   */
  private void removeCorruptHolders(Map<BlobId, Set<NodeInfo>> holders, int copyCount) {
    Map<NodeInfo, List<BlobId>> blobIdsByHolder = new HashMap<>();
    holders.forEach((blobId, blobHolders) -> {
      if (blobHolders.size() == copyCount && blobHolders.stream().noneMatch(this::isSelf)) {
        blobHolders.forEach(
            holder -> blobIdsByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(blobId));
      }
    });
    blobIdsByHolder.forEach((holder, blobIds) ->
        verifier
            .findUnverifiedBlobs(holder, blobIds)
            .forEach(blobId -> requireNonNull(holders.get(blobId)).remove(holder)));
  }

  /** Returns each blob's confirmed holders among the best stores that hold or can write a copy. */
  private Map<BlobId, Set<NodeInfo>> placeCopies(
      List<BlobId> blobIds, List<NodeInfo> stores, int copyCount, BooleanSupplier isViewCurrent) {
    Map<BlobId, Set<NodeInfo>> holders = new HashMap<>();
    Map<BlobId, List<NodeInfo>> candidates = new HashMap<>();
    Set<BlobId> pendingBlobIds = new LinkedHashSet<>(blobIds);
    while (!pendingBlobIds.isEmpty()) {
      Map<NodeInfo, List<BlobId>> blobIdsByTarget = new HashMap<>();
      for (BlobId blobId : pendingBlobIds) {
        for (NodeInfo target :
            BlobPlacement.selectStores(
                blobId, candidates.getOrDefault(blobId, stores), copyCount)) {
          if (!holders.getOrDefault(blobId, Set.of()).contains(target)) {
            blobIdsByTarget.computeIfAbsent(target, _ -> new ArrayList<>()).add(blobId);
          }
        }
      }
      pendingBlobIds.clear();
      blobIdsByTarget.forEach((target, targetBlobIds) -> {
        boolean isWritable =
            ensureCopies(
                target,
                targetBlobIds,
                isViewCurrent,
                blobId -> holders.computeIfAbsent(blobId, _ -> new HashSet<>()).add(target));
        for (BlobId blobId : targetBlobIds) {
          if (!isWritable && !holders.getOrDefault(blobId, Set.of()).contains(target)) {
            candidates.computeIfAbsent(blobId, _ -> new ArrayList<>(stores)).remove(target);
            pendingBlobIds.add(blobId);
          }
        }
      });
    }
    return holders;
  }

  /**
   * Reports each blob that {@code target} holds or accepts. Returns false if a write fails, as on a
   * full or read-only disk. After any other failure, the remaining blobs wait for the next round.
   */
  private boolean ensureCopies(
      NodeInfo target,
      List<BlobId> blobIds,
      BooleanSupplier isViewCurrent,
      Consumer<BlobId> copyListener) {
    if (isSelf(target)) {
      blobIds.forEach(copyListener);
    } else if (context.getTransport().isResponsive(target.address())) {
      boolean isWriting = false;
      try {
        List<BlobId> missingBlobIds = findMissingBlobs(target, blobIds, copyListener);
        for (List<BlobId> batch : BlobBatches.splitBlobs(missingBlobIds, disk::getByteCount)) {
          if (!isViewCurrent.getAsBoolean()) {
            break;
          }
          // Another holder may have sent some since the first lookup.
          List<BlobId> sentBlobIds = findMissingBlobs(target, batch, copyListener);
          isWriting = true;
          sendCopies(target, sentBlobIds);
          isWriting = false;
          // Only a lookup confirms a copy, because only a lookup names its receiver.
          findMissingBlobs(target, batch, copyListener);
        }
      } catch (FencelineException e) {
        LOGGER.warn("Cannot repair the copies on {}: {}", target.nodeId(), e.getMessage());
        return !isWriting || e.getErrorCode() == ErrorCode.TIMEOUT;
      }
    }
    return true;
  }

  /** Sends all copies before it waits for any, so that they share the target's fsyncs. */
  private void sendCopies(NodeInfo target, List<BlobId> blobIds) {
    limiter.acquirePermits(
        blobIds.size() * COPY_OVERHEAD_BYTE_COUNT
            + pace.chargeCopies(blobIds.stream().mapToLong(disk::getByteCount).sum()));
    List<CompletableFuture<Ack>> replies = new ArrayList<>();
    for (BlobId blobId : blobIds) {
      disk.getReader()
          .readVerifiedContent(blobId)
          .ifPresentOrElse(
              content -> replies.add(sendCopy(target, blobId, content)),
              () -> scrubber.scrubBlob(blobId));
    }
    replies.forEach(reply -> {
      Futures.await(reply);
      repairedBlobCount.increment();
    });
  }

  private CompletableFuture<Ack> sendCopy(NodeInfo target, BlobId blobId, byte[] content) {
    return context.getTransport().send(target.address(), new CopyBlob(blobId, Payload.of(content)));
  }

  /**
   * Reports the blobs of which {@code target} holds an equal copy, and returns those that it lacks.
   */
  private List<BlobId> findMissingBlobs(
      NodeInfo target, List<BlobId> blobIds, Consumer<BlobId> copyListener) {
    List<Long> fingerprints =
        context.getTransport().call(target.address(), new FindBlobs(target.nodeId(), blobIds));
    List<BlobId> missingBlobIds = new ArrayList<>();
    for (int index = 0; index < blobIds.size(); index++) {
      BlobId blobId = blobIds.get(index);
      long fingerprint = fingerprints.get(index);
      long ownFingerprint = disk.getReader().getFingerprint(blobId);
      if (fingerprint == FindBlobs.NO_COPY) {
        missingBlobIds.add(blobId);
      } else if (fingerprint == ownFingerprint
          // No peer replaces a draining store's unreadable copy, and that store deletes nothing.
          || (ownFingerprint == FindBlobs.NO_COPY && context.isDraining())) {
        copyListener.accept(blobId);
      } else if (ownFingerprint != FindBlobs.NO_COPY) {
        // The committed hash decides which of the two copies is wrong.
        scrubber.verifyCommittedContent(blobId);
        context.getTransport().call(target.address(), new ScrubBlob(blobId));
      }
    }
    return missingBlobIds;
  }

  private boolean isSelf(NodeInfo store) {
    return store.nodeId().equals(context.getNodeId());
  }
}
