package io.fenceline.store.tier;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.ObjectStorage;
import io.fenceline.core.BlobId;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.tier.BlobLocation;
import io.fenceline.protocol.tier.ObjectId;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.protocol.tier.TierQuery;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.io.OutputStream;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads moved blobs from the bucket for a store's clients, who verify them as they do local copies.
 * Calls block. Thread-safe.
 */
public final class MovedBlobReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(MovedBlobReader.class);

  private static final int MAX_CONCURRENCY = 16;

  private final NodeContext context;
  private final Bucket bucket;
  private final LongAdder readByteCount;
  private final LongAdder corruptBlobCount;

  MovedBlobReader(NodeContext context, Bucket bucket) {
    this.context = context;
    this.bucket = bucket;
    readByteCount = context.getMetrics().getCounter("object_store_read_bytes");
    corruptBlobCount = context.getMetrics().getCounter(TierMetrics.CORRUPT_BLOB_COUNT);
  }

  /** Returns the concatenated {@code ranges} of a blob, or nothing if it has not moved. */
  public Optional<Payload> findRanges(BlobId blobId, List<ByteRange> ranges) {
    return locateBlobs(List.of(blobId)).stream()
        .findAny()
        .map(location -> readObject(location.objectId(), Map.of(location, ranges)).get(blobId));
  }

  /**
   * Returns the contents of those blobs that have moved. Neighbors in an object share a request.
   */
  public Map<BlobId, Payload> findContents(List<BlobId> blobIds, Map<BlobId, ByteRange> slices) {
    Map<ObjectId, Map<BlobLocation, List<ByteRange>>> readsByObject = new HashMap<>();
    for (BlobLocation location : locateBlobs(blobIds)) {
      readsByObject
          .computeIfAbsent(location.objectId(), _ -> new HashMap<>())
          .put(
              location,
              List.of(
                  slices.getOrDefault(
                      location.blob().blobId(), new ByteRange(0, location.blob().byteCount()))));
    }
    Map<BlobId, Payload> contents = new HashMap<>();
    mapConcurrently(readsByObject.entrySet(), read -> readObject(read.getKey(), read.getValue()))
        .forEach(contents::putAll);
    return contents;
  }

  /** Checks a reader's report of a wrong hash, which may have come from a damaged response. */
  public void verifyBlob(BlobId blobId) {
    for (BlobLocation location : locateBlobs(List.of(blobId))) {
      String key = ObjectKeys.formatKey(location.objectId());
      var range = new ByteRange(location.offset(), location.blob().byteCount());
      MessageDigest digest =
          readRange(
              key,
              range,
              body -> {
                var output =
                    new DigestOutputStream(
                        OutputStream.nullOutputStream(), ContentHash.createDigest());
                body.transferTo(output);
                return output.getMessageDigest();
              });
      if (!ContentHash.fromDigest(digest).equals(location.blob().contentHash())) {
        throw reportDamage(
            "Object %s does not have the committed content of blob %s".formatted(key, blobId));
      }
    }
  }

  private List<BlobLocation> locateBlobs(List<BlobId> blobIds) {
    return mapConcurrently(
            blobIds.stream().collect(Collectors.groupingBy(BlobId::groupId)).entrySet(),
            group ->
                context
                    .getGroupClient()
                    .call(new TierQuery.LocateBlobs(group.getKey(), group.getValue())))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Returns no payload if the object was deleted because its blobs have just been retired. */
  private Map<BlobId, Payload> readObject(
      ObjectId objectId, Map<BlobLocation, List<ByteRange>> rangesByBlob) {
    Map<BlobId, List<ByteRange>> objectRanges = new HashMap<>();
    rangesByBlob.forEach((location, ranges) ->
        objectRanges.put(
            location.blob().blobId(),
            ranges.stream()
                .map(range -> new ByteRange(location.offset() + range.offset(), range.byteCount()))
                .toList()));
    String key = ObjectKeys.formatKey(objectId);
    try (var spool = new ObjectSpool(context.getDataDirectory())) {
      mapConcurrently(
              ObjectSpool.planRequests(
                  objectRanges.values().stream().flatMap(List::stream).toList()),
              range -> readRange(key, range, body -> spool.writeRange(range, body)))
          .forEach(readByteCount::add);
      Map<BlobId, Payload> payloads = new HashMap<>();
      objectRanges.forEach((blobId, ranges) -> payloads.put(blobId, spool.createPayload(ranges)));
      return payloads;
    } catch (IOException e) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE, "Cannot buffer object %s: %s".formatted(key, e), e);
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      if (locateBlobs(List.copyOf(objectRanges.keySet())).isEmpty()) {
        return Map.of();
      }
      throw reportDamage("Object %s is missing from the bucket".formatted(key));
    }
  }

  private <T> T readRange(String key, ByteRange range, ObjectStorage.BodyReader<T> reader) {
    try {
      return bucket.readRange(key, range, reader);
    } catch (FencelineException e) {
      throw e.getErrorCode() == ErrorCode.CORRUPT_DATA ? reportDamage(e.getMessage()) : e;
    }
  }

  private FencelineException reportDamage(String message) {
    LOGGER.error(message);
    corruptBlobCount.increment();
    return new FencelineException(ErrorCode.CORRUPT_DATA, message);
  }

  private static <T, R> List<R> mapConcurrently(Collection<T> inputs, Function<T, R> mapper) {
    return inputs.stream().gather(Gatherers.mapConcurrent(MAX_CONCURRENCY, mapper)).toList();
  }
}
