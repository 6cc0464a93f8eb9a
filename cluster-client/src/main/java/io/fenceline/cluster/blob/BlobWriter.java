package io.fenceline.cluster.blob;

import io.fenceline.core.BlobId;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Urgency;
import io.fenceline.core.trace.Phase;
import io.fenceline.core.trace.Trace;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.lease.Lease;
import io.fenceline.transport.Payload;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Stages and commits the blobs of one lease. Every task, roll-up, import, feed batch and compaction
 * writes through this class.
 *
 * <p>Invariant: a blob id never names two contents. The writer assigns the ids, and either is its
 * lease's only writer and uses each part once, or makes the content's hash part of the id.
 * Thread-safe.
 */
public final class BlobWriter {
  private static final int MAX_RESTAGE_COUNT = 3;

  /** Three copies of more would keep other short runs from a disk for over 0.1 s. */
  private static final long MAX_SHORT_BYTE_COUNT = 40 << 20;

  /** Exceeds the blobs of any task whose positions differ. */
  private static final long PARTS_PER_POSITION = 1 << 20;

  private interface IdAllocator {
    BlobId allocateId(byte[] content, long position);
  }

  private final BlobClient blobs;
  private final SpacePriority priority;
  private final Urgency urgency;
  private final IdAllocator idAllocator;

  private BlobWriter(
      BlobClient blobs, SpacePriority priority, Urgency urgency, IdAllocator idAllocator) {
    this.priority = priority;
    this.urgency = urgency;
    this.blobs = blobs;
    this.idAllocator = idAllocator;
  }

  /** Returns the only writer of {@code lease}, which numbers its blobs from 0. */
  public static BlobWriter forLease(
      BlobClient blobs, Lease lease, SpacePriority priority, Urgency urgency) {
    var nextPart = new AtomicLong();
    return new BlobWriter(
        blobs,
        priority,
        urgency,
        (_, position) ->
            lease.getBlobId(
                Math.multiplyExact(position, PARTS_PER_POSITION) + nextPart.getAndIncrement()));
  }

  /**
   * Returns a writer of one part of a lease that several processes share. They can stage different
   * contents for the part, of which the group commits at most one.
   */
  public static BlobWriter forSharedPart(BlobClient blobs, Lease lease, long part) {
    return new BlobWriter(
        blobs,
        SpacePriority.FEED,
        Urgency.LIVE,
        (content, _) -> lease.getBlobId(part, ContentHash.of(content)));
  }

  /** Blocks until {@code content} is durable, and fails as {@link BlobClient#stage} does. */
  public StagedBlob stageBlob(byte[] content) {
    return stageBlob(content, content.length, 0);
  }

  /**
   * Stages a part of a result.
   *
   * @param totalByteCount the estimated size of that result
   * @param position blobs can be staged in any order, if they are committed in the order of this
   */
  public StagedBlob stageBlob(byte[] content, double totalByteCount, long position) {
    boolean isLong = urgency == Urgency.SHORT && totalByteCount > MAX_SHORT_BYTE_COUNT;
    return blobs.stage(
        idAllocator.allocateId(content, position),
        Payload.of(content),
        priority,
        isLong ? Urgency.LONG : urgency);
  }

  /**
   * Passes {@code stagedBlobs} to {@code commit}. If a store's restart has voided their receipts,
   * or their stores have gone down, stages them again and passes the same blobs, in the same order,
   * with new receipts.
   */
  public <R> R commitBlobs(List<StagedBlob> stagedBlobs, Function<List<StagedBlob>, R> commit) {
    // Repair covers only committed blobs, so a long import's first ones can have lost copies.
    stagedBlobs =
        stagedBlobs.stream()
            .map(blob -> blobs.hasLiveReceipts(blob) ? blob : stageAgain(blob))
            .toList();
    for (int restageCount = 0; ; restageCount++) {
      try (var _ = Trace.enterPhase(Phase.COMMIT)) {
        return commit.apply(stagedBlobs);
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.STALE_STORE_EPOCH || restageCount == MAX_RESTAGE_COUNT) {
          throw e;
        }
      }
      stagedBlobs = stagedBlobs.stream().map(this::renewReceipts).toList();
    }
  }

  /** Reads the content back, because an import's blobs need not fit in memory. */
  private StagedBlob stageAgain(StagedBlob blob) {
    return blobs.stage(blob.blobId(), Payload.of(blobs.read(blob.toBlobRef())), priority, urgency);
  }

  private StagedBlob renewReceipts(StagedBlob blob) {
    try {
      return stageAgain(blob);
    } catch (FencelineException e) {
      if (!e.getErrorCode().isMissingBlob()) {
        throw e;
      }
      // The stores delete the blobs of a lease that has ended, which the next commit reports.
      return blob;
    }
  }
}
