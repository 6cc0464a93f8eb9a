package io.fenceline.store.tier;

import static java.util.Objects.requireNonNull;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.lease.LeaseKeeper;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.tier.Move;
import io.fenceline.protocol.tier.TierCommand;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.protocol.tier.TierState;
import io.fenceline.store.disk.BlobDisk;
import io.fenceline.store.disk.PackImage;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;

/**
 * Moves blobs into one object: it reserves them under a lease, uploads the object, reads it back
 * and commits their locations. A move that fails is simply abandoned, and its lease expires.
 *
 * <p>Invariant: the mover deletes nothing. A store drops a copy only on its group's verdict, which
 * follows a commit that the group has fenced. Thread-safe.
 */
final class Mover implements AutoCloseable {
  private static final int BUFFER_BYTE_COUNT = 64 << 10;

  private final NodeContext context;
  private final Bucket bucket;
  private final BlobDisk disk;
  private final LocalCopies copies;
  private final KnownNamespaces namespaces;
  private final LeaseKeeper leaseKeeper;
  private final LongAdder movedByteCount;
  private volatile boolean hasFoundObjects;

  Mover(
      NodeContext context,
      Bucket bucket,
      BlobDisk disk,
      LocalCopies copies,
      KnownNamespaces namespaces) {
    this.context = context;
    this.bucket = bucket;
    this.disk = disk;
    this.copies = copies;
    this.namespaces = namespaces;
    leaseKeeper =
        new LeaseKeeper(
            renewal -> context.getGroupClient().send(new TierCommand.RenewMoves(renewal)));
    movedByteCount = context.getMetrics().getCounter("object_store_moved_bytes");
  }

  void moveBlobs(GroupId groupId, List<BlobId> blobIds) {
    checkBucket();
    Move move = beginMove(groupId, blobIds);
    if (move.blobs().isEmpty()) {
      return;
    }
    List<BlobId> reservedBlobIds = move.blobs().stream().map(BlobRef::blobId).toList();
    try (var _ = leaseKeeper.keepLease(move.lease(), () -> {})) {
      for (BlobRef blob : move.blobs()) {
        if (disk.getByteCount(blob.blobId()) != blob.byteCount()) {
          throw reportDamage(List.of(blob.blobId()), "The local copy");
        }
      }
      namespaces.addNamespace(groupId, move.objectId().namespace());
      var image = new PackImage(disk.getReader(), move.lease().fenceToken(), reservedBlobIds);
      uploadObject(move, image);
      verifyObject(move, image);
      commitMove(move, image);
      movedByteCount.add(image.getByteCount());
    }
    copies.dropMovedCopies(groupId, reservedBlobIds);
  }

  @Override
  public void close() {
    leaseKeeper.close();
  }

  /** Refuses a bucket with none of the cluster's objects, since a move would split them. */
  void checkBucket() {
    if (hasFoundObjects) {
      return;
    }
    long objectCount = 0;
    for (GroupId groupId : context.getConfig().listGroupIds()) {
      TierState state = context.getGroupClient().call(new TierQuery.GetTierState(groupId));
      if (state.objectCount() > 0) {
        String directory = ObjectKeys.formatDirectory(groupId, requireNonNull(state.namespace()));
        if (!bucket.listKeys(directory, directory).isEmpty()) {
          hasFoundObjects = true;
          return;
        }
        objectCount += state.objectCount();
      }
    }
    if (objectCount > 0) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The bucket has none of the cluster's %d objects. Correct url and endpoint in object-store.json, or put the objects back"
              .formatted(objectCount));
    }
  }

  private Move beginMove(GroupId groupId, List<BlobId> blobIds) {
    String randomName = UUID.randomUUID().toString();
    return context
        .getGroupClient()
        .call(
            new TierCommand.BeginMove(
                groupId, context.getNodeId(), randomName, randomName, blobIds));
  }

  private void uploadObject(Move move, PackImage image) {
    bucket.putObject(
        ObjectKeys.formatKey(move.objectId()), image.getByteCount(), image::openStream);
  }

  /**
   * Compares what the bucket returns with the committed hashes, which also checks the local copies.
   */
  private void verifyObject(Move move, PackImage image) {
    String key = ObjectKeys.formatKey(move.objectId());
    List<BlobId> damagedBlobIds =
        bucket.readRange(
            key,
            new ByteRange(0, image.getByteCount()),
            body -> findDamagedBlobs(body, move.blobs(), image.getContentOffsets()));
    if (!damagedBlobIds.isEmpty()) {
      throw reportDamage(damagedBlobIds, "Object " + key);
    }
  }

  private FencelineException reportDamage(List<BlobId> blobIds, String source) {
    blobIds.forEach(copies::verifyCopy);
    return new FencelineException(
        ErrorCode.CORRUPT_DATA,
        "%s does not have the committed content of blob %s".formatted(source, blobIds.getFirst()));
  }

  private void commitMove(Move move, PackImage image) {
    context
        .getGroupClient()
        .call(
            new TierCommand.CommitMove(
                move.lease(), image.getContentOffsets(), image.getByteCount()));
  }

  private static List<BlobId> findDamagedBlobs(
      InputStream body, List<BlobRef> blobs, List<Integer> offsets) throws IOException {
    List<BlobId> damagedBlobIds = new ArrayList<>();
    var input = new DataInputStream(body);
    byte[] buffer = new byte[BUFFER_BYTE_COUNT];
    int position = 0;
    for (int index = 0; index < blobs.size(); index++) {
      BlobRef blob = blobs.get(index);
      input.skipNBytes(offsets.get(index) - position);
      MessageDigest digest = ContentHash.createDigest();
      for (int offset = 0; offset < blob.byteCount(); offset += buffer.length) {
        int length = Math.min(buffer.length, blob.byteCount() - offset);
        input.readFully(buffer, 0, length);
        digest.update(buffer, 0, length);
      }
      if (!ContentHash.fromDigest(digest).equals(blob.contentHash())) {
        damagedBlobIds.add(blob.blobId());
      }
      position = offsets.get(index) + blob.byteCount();
    }
    return damagedBlobIds;
  }
}
