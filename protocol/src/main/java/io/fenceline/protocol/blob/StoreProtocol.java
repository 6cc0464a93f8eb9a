package io.fenceline.protocol.blob;

import io.fenceline.core.BlobId;
import io.fenceline.core.ByteRange;
import io.fenceline.core.GroupId;
import io.fenceline.core.NodeId;
import io.fenceline.core.Urgency;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Payload;
import io.fenceline.transport.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The requests that a store serves. */
public final class StoreProtocol {
  private static final int MIN_BULK_BYTE_COUNT = 1 << 20;

  private StoreProtocol() {}

  /** A request that carries or returns a blob. Its caller hedges instead of timing out early. */
  public interface Transfer<R> extends Request<R> {
    int byteCount();

    @Override
    default Duration getTimeout() {
      return Duration.ofSeconds(60);
    }

    @Override
    default Duration getSilenceTimeout() {
      return Duration.ofSeconds(8);
    }

    @Override
    default boolean isBulk() {
      return byteCount() >= MIN_BULK_BYTE_COUNT;
    }
  }

  /**
   * Stores blobs of one group durably, and returns a receipt for each. Fails with {@code
   * STALE_FENCE_TOKEN} unless every blob's token is current.
   *
   * @param cachingStoreId the store that readers of a result ask first, or null
   */
  public record StageBlobs(
      List<BlobId> blobIds,
      List<Payload> contents,
      SpacePriority priority,
      Urgency urgency,
      @Nullable NodeId cachingStoreId)
      implements Transfer<StagingReply> {
    public StageBlobs(
        List<BlobId> blobIds, List<Payload> contents, SpacePriority priority, Urgency urgency) {
      this(blobIds, contents, priority, urgency, null);
    }

    public StageBlobs withCachingStore(@Nullable NodeId storeId) {
      return new StageBlobs(blobIds, contents, priority, urgency, storeId);
    }

    /** The large parts of a stream that catches up would delay the other streams. */
    @Override
    public boolean isLive() {
      return urgency == Urgency.LIVE && (priority == SpacePriority.FEED || !isBulk());
    }

    @Override
    public boolean isBackground() {
      return isBulk() && urgency.compareTo(Urgency.LONG) >= 0;
    }

    @Override
    public int byteCount() {
      return contents.stream().mapToInt(Payload::getByteCount).sum();
    }

    /** Returns the blobs without receipts, given a digest of each. */
    public List<StagedBlob> describeBlobs(List<ContentDigest> digests) {
      return IntStream.range(0, blobIds.size())
          .mapToObj(index ->
              new StagedBlob(
                  blobIds.get(index),
                  digests.get(index).contentHash(),
                  contents.get(index).getByteCount(),
                  List.of()))
          .toList();
    }
  }

  /**
   * A store's receipt for each blob.
   *
   * @param digests of the bytes that the store received
   * @param diskNanos the time from the request's arrival until its blobs were durable
   */
  public record StagingReply(List<Receipt> receipts, List<ContentDigest> digests, long diskNanos) {}

  /** Stores a copy of a committed blob durably, for repair and restore. It earns no receipt. */
  public record CopyBlob(BlobId blobId, Payload content) implements Transfer<Ack> {
    @Override
    public int byteCount() {
      return content.getByteCount();
    }
  }

  /**
   * Returns the concatenated {@code ranges} of a blob unverified, or fails with {@code
   * BLOB_NOT_FOUND}. Bytes past the end of the store's copy are zeros.
   */
  public record ReadBlob(BlobId blobId, List<ByteRange> ranges) implements Transfer<Payload> {
    /** A download reads several results at once, which must not delay a feed's receipts. */
    @Override
    public boolean isBulk() {
      return Transfer.super.isBulk()
          || (byteCount() >= MIN_BULK_BYTE_COUNT / 4 && !blobId.groupId().equals(GroupId.CATALOG));
    }

    /** Asks for a whole blob. */
    public ReadBlob(BlobId blobId, int byteCount) {
      this(blobId, List.of(new ByteRange(0, byteCount)));
    }

    @Override
    public int byteCount() {
      return ranges.stream().mapToInt(ByteRange::byteCount).sum();
    }
  }

  /**
   * Returns each blob's bytes unverified, or no bytes if the store lacks it.
   *
   * @param slices by index in {@code blobIds}, the range of each blob that is not read whole
   */
  public record ReadBlobs(
      List<BlobId> blobIds, Map<Integer, ByteRange> slices, int byteCount, boolean isLive)
      implements Transfer<List<Payload>> {}

  /**
   * Returns the record index of a moved segment unverified, or fails with {@code BLOB_NOT_FOUND}.
   *
   * @param byteCount the segment's
   */
  public record ReadRecordIndex(BlobId blobId, int byteCount) implements Transfer<Payload> {}

  /**
   * Asks how long the store has had disk writes, or token checks, in progress without completing
   * one.
   */
  public record GetDiskStall() implements Request<DiskStall> {}

  /** The current stall, and a decaying maximum of it and the earlier ones. */
  public record DiskStall(long currentNanos, long recentNanos) {}

  /** Makes a store verify its copies' checksums, and then answers as {@code lookup} does. */
  public record VerifyBlobs(FindBlobs lookup) implements Request<List<Long>> {}

  /**
   * Asks, for each blob, for the fingerprint of the store's durable, readable copy: its size and
   * checksum, or {@link #NO_COPY}. Only {@code storeId} answers, because a registered address can
   * belong to another store by now.
   */
  public record FindBlobs(NodeId storeId, List<BlobId> blobIds) implements Request<List<Long>> {
    public static final long NO_COPY = -1;
  }

  /**
   * Makes the store check its copy now, and discard it if it is corrupt or not the committed one.
   */
  public record ScrubBlob(BlobId blobId) implements Request<Ack> {}

  /** Makes the store ask now for the verdicts on those of the committed blobs that it has. */
  public record RecheckBlobs(List<BlobId> blobIds) implements Request<Ack> {}

  /**
   * Sent by a restore. Resumes the reads that wait for {@code handledBlobIds}. With {@code
   * takesBlobs}, it waits up to a second for reads of other blobs that the store lacks, and returns
   * their ids.
   */
  public record PollMissingBlobs(List<BlobId> handledBlobIds, boolean takesBlobs)
      implements Request<List<BlobId>> {}

  /** Asks which store listens at an address. */
  public record GetStoreInfo() implements Request<NodeInfo> {}

  /** Asks whether every blob of a store has all its copies, on stores that answer. */
  public record IsRepaired() implements Request<Boolean> {}

  /**
   * Makes other stores read one copy of each of a store's committed blobs. A repeat waits for the
   * verification that is under way, and each result is returned once.
   */
  public record VerifyOtherCopies() implements Request<OtherCopies> {}

  /** Whether each blob of a store has an intact copy on another one. */
  public enum OtherCopies {
    VERIFYING,
    INTACT,
    UNVERIFIED
  }
}
