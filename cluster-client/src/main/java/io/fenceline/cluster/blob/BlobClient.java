package io.fenceline.cluster.blob;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.NodeDirectory;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Urgency;
import io.fenceline.core.segment.RecordIndex;
import io.fenceline.core.segment.SegmentIndex;
import io.fenceline.core.segment.SegmentRef;
import io.fenceline.protocol.blob.SpacePriority;
import io.fenceline.protocol.blob.StagedBlob;
import io.fenceline.protocol.blob.StoreProtocol;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.transport.Payload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Stages and reads blobs, failing over between stores. Calls block, and reads hash the content on
 * the calling thread. Thread-safe.
 */
public final class BlobClient {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

  /** Shorter than the time without progress after which a task loses its lease. */
  private static final Duration CORRUPTION_RETRY_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration RETRY_BACKOFF = Duration.ofMillis(200);

  private final NodeContext context;
  private final StallDetector stallDetector;

  public BlobClient(NodeContext context) {
    this.context = context;
    stallDetector = new StallDetector(context.getTransport());
  }

  /** Stages {@code content} as bulk data. It must not change afterwards. */
  public StagedBlob stage(BlobId blobId, byte[] content) {
    return stage(blobId, Payload.of(content), SpacePriority.BULK, Urgency.LONG);
  }

  /**
   * Stores {@code content} durably in {@code copyCount} failure domains, or in 2 if no more are
   * reachable. Repeating a call is safe, and gives new receipts after {@code STALE_STORE_EPOCH}.
   * The payload's source is read several times, concurrently. Only {@link BlobWriter} may choose
   * ids.
   *
   * @throws FencelineException {@code STALE_FENCE_TOKEN}, {@code DISK_FULL} or {@code UNAVAILABLE}
   */
  public StagedBlob stage(BlobId blobId, Payload content, SpacePriority priority, Urgency urgency) {
    if (content.getByteCount() > BlobRef.MAX_BYTE_COUNT) {
      throw new FencelineException(
          ErrorCode.LIMIT_EXCEEDED,
          "Blob %s has %d bytes; the limit is %d"
              .formatted(blobId, content.getByteCount(), BlobRef.MAX_BYTE_COUNT));
    }
    return stageAll(
            new StoreProtocol.StageBlobs(List.of(blobId), List.of(content), priority, urgency))
        .getFirst();
  }

  /** Stages blobs on the stores that the first one selects. It fails as a whole. */
  private List<StagedBlob> stageAll(StoreProtocol.StageBlobs request) {
    ClusterConfig config = context.getConfig();
    var policy = new StagingPolicy(config.copyCount(), config.getMinCopyCount(), request.isBulk());
    return callStores(stores ->
        new BlobStager(
                context.getTransport(),
                stallDetector,
                policy,
                context.getCredentials().secret(),
                request)
            .stageBlobs(stores));
  }

  /**
   * Returns the blob's bytes after verifying their hash.
   *
   * @throws FencelineException {@code BLOB_NOT_FOUND} if all stores lack it, as they do once
   *     compaction has retired it; {@code BLOB_UNAVAILABLE} if the reachable ones do; {@code
   *     CORRUPT_DATA} or {@code UNAVAILABLE}
   */
  public byte[] read(BlobRef blobRef) {
    return readRanges(blobRef, List.of(new ByteRange(0, blobRef.byteCount())), blobRef::hasContent);
  }

  /**
   * Returns the concatenated {@code ranges} of a copy for which {@code verifier} accepts them, or
   * fails as {@link #read} does.
   */
  public byte[] readRanges(BlobRef blobRef, List<ByteRange> ranges, Predicate<byte[]> verifier) {
    return callStores(stores -> createReader(stores).readRanges(blobRef, ranges, verifier));
  }

  /** Reads the index of a segment that has one. */
  public SegmentIndex readSegmentIndex(SegmentRef segment) {
    SegmentIndex.Reference index = Objects.requireNonNull(segment.statistics().index());
    var range = new ByteRange(segment.blob().byteCount() - index.byteCount(), index.byteCount());
    return new SegmentIndex(
        readRanges(
            segment.blob(),
            List.of(range),
            bytes -> ContentHash.of(bytes).equals(index.contentHash())));
  }

  /** Returns the record index of a segment that has moved to the bucket, if a store has kept it. */
  public Optional<RecordIndex> findRecordIndex(SegmentRef segment) {
    List<NodeStatus> stores = context.getNodeDirectory().getNodes(NodeRole.STORE);
    BlobId blobId = segment.blob().blobId();
    if (stores.stream().noneMatch(store -> TierMetrics.hasBucket(store.metrics()))
        || !context.isAtLeast(FeatureLevel.RELEASE_0_7)
        || context
            .getGroupClient()
            .call(new TierQuery.LocateBlobs(blobId.groupId(), List.of(blobId)))
            .isEmpty()) {
      return Optional.empty();
    }
    return createReader(stores)
        .findRecordIndex(segment.blob())
        .map(bytes -> RecordIndex.open(bytes, segment.statistics()));
  }

  /** Returns what {@link #read} does for each blob, with one request for many small ones. */
  public List<byte[]> readAll(List<BlobRef> blobRefs) {
    return readAll(blobRefs, false);
  }

  /**
   * As {@link #readAll(List)}, for new feed batches or live windows, which wait for no other read.
   */
  public List<byte[]> readLiveBlobs(List<BlobRef> blobRefs) {
    return readAll(blobRefs, true);
  }

  private List<byte[]> readAll(List<BlobRef> blobRefs, boolean isLive) {
    Map<BlobRef, byte[]> contents =
        callStores(stores -> createReader(stores).readBatches(blobRefs, isLive));
    return blobRefs.stream().map(blobRef -> contents.computeIfAbsent(blobRef, this::read)).toList();
  }

  /** Tells whether as many of the stores that signed for {@code blob} are up as a write needs. */
  boolean hasLiveReceipts(StagedBlob blob) {
    List<NodeStatus> stores = context.getNodeDirectory().getNodes(NodeRole.STORE);
    return blob.receipts().stream()
            .filter(receipt ->
                stores.stream()
                    .anyMatch(
                        store -> store.isUp() && store.node().nodeId().equals(receipt.storeId())))
            .count()
        >= context.getConfig().getMinCopyCount();
  }

  private BlobReader createReader(List<NodeStatus> stores) {
    return new BlobReader(context.getTransport(), context.getGroupClient(), stores);
  }

  /** Retries once on a reloaded store list, and for longer while stores are unavailable. */
  private <T> T callStores(Function<List<NodeStatus>, T> operation) {
    NodeDirectory directory = context.getNodeDirectory();
    long startNanos = System.nanoTime();
    List<NodeStatus> stores = directory.getNodes(NodeRole.STORE);
    if (stores.size() < context.getConfig().copyCount()) {
      stores = directory.reloadNodes(NodeRole.STORE);
    }
    for (boolean isRetry = false; ; isRetry = true) {
      try {
        return operation.apply(stores);
      } catch (FencelineException e) {
        if (!isRetryable(e.getErrorCode(), stores, isRetry, System.nanoTime() - startNanos)) {
          throw e;
        }
      }
      if (isRetry) {
        Futures.sleep(RETRY_BACKOFF);
      }
      stores = directory.reloadNodes(NodeRole.STORE);
    }
  }

  private static boolean isRetryable(
      ErrorCode errorCode, List<NodeStatus> stores, boolean isRetry, long elapsedNanos) {
    return switch (errorCode) {
      case UNAVAILABLE -> !isRetry || elapsedNanos <= RETRY_TIMEOUT.toNanos();
      case BLOB_NOT_FOUND, BLOB_UNAVAILABLE -> !isRetry;
      // A copy that moves during its read arrives as zeros, and a download can be damaged in
      // transit.
      case CORRUPT_DATA ->
          (!isRetry || elapsedNanos <= CORRUPTION_RETRY_TIMEOUT.toNanos())
              && stores.stream().anyMatch(store -> TierMetrics.hasBucket(store.metrics()));
      case DISK_FULL -> TierMetrics.canAwaitSpace(stores, elapsedNanos);
      default -> false;
    };
  }
}
