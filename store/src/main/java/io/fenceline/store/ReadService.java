package io.fenceline.store;

import static java.util.Objects.requireNonNull;

import io.fenceline.core.BlobId;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.blob.StoreProtocol.ReadBlob;
import io.fenceline.protocol.blob.StoreProtocol.ReadBlobs;
import io.fenceline.store.disk.PackReader;
import io.fenceline.store.tier.MovedBlobReader;
import io.fenceline.transport.Ack;
import io.fenceline.transport.Payload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers reads from the disk, and those of moved blobs from the bucket. Never blocks. */
record ReadService(
    PackReader disk, @Nullable MovedBlobReader bucket, MissingBlobQueue missingBlobs) {
  private static final Payload NO_CONTENT = Payload.of(new byte[0]);

  CompletableFuture<Payload> readRanges(ReadBlob request) {
    return startLookup(List.of(request.blobId()), () -> findRanges(request));
  }

  CompletableFuture<List<Payload>> readContents(ReadBlobs request) {
    return startLookup(request.blobIds(), () -> findContents(request));
  }

  private <R> CompletableFuture<R> startLookup(
      List<BlobId> blobIds, Supplier<CompletableFuture<R>> lookup) {
    if (!missingBlobs.isRestoring()) {
      return runLookup(blobIds, lookup);
    }
    return missingBlobs.requestBlobs(blobIds).thenCompose(_ -> runLookup(blobIds, lookup));
  }

  /** The lookup of a settled blob waits for the disk. */
  private <R> CompletableFuture<R> runLookup(
      List<BlobId> blobIds, Supplier<CompletableFuture<R>> lookup) {
    return blobIds.stream().anyMatch(disk::isSettled)
        ? CompletableFuture.supplyAsync(lookup, Thread::startVirtualThread)
            .thenCompose(reply -> reply)
        : lookup.get();
  }

  private CompletableFuture<Payload> findRanges(ReadBlob request) {
    Optional<Payload> local = disk.findRanges(request.blobId(), request.ranges());
    CompletableFuture<Optional<Payload>> content =
        local.isPresent()
            ? CompletableFuture.completedFuture(local)
            : askBucket(reader -> reader.findRanges(request.blobId(), request.ranges()), local);
    return content.thenApply(payload ->
        payload.orElseThrow(
            () -> new FencelineException(ErrorCode.BLOB_NOT_FOUND, "The store has no copy")));
  }

  private CompletableFuture<List<Payload>> findContents(ReadBlobs request) {
    List<Payload> contents = new ArrayList<>();
    // A moved payload can be sent only once, and the client asks again for one that is missing.
    Map<BlobId, Integer> missingIndexes = new HashMap<>();
    Map<BlobId, ByteRange> missingSlices = new HashMap<>();
    for (BlobId blobId : request.blobIds()) {
      ByteRange slice = request.slices().get(contents.size());
      Optional<Payload> local =
          slice == null ? disk.findContent(blobId) : disk.findRanges(blobId, List.of(slice));
      if (local.isEmpty()
          && missingIndexes.putIfAbsent(blobId, contents.size()) == null
          && slice != null) {
        missingSlices.put(blobId, slice);
      }
      contents.add(local.orElse(NO_CONTENT));
    }
    if (missingIndexes.isEmpty()) {
      return CompletableFuture.completedFuture(contents);
    }
    return askBucket(
        reader -> {
          reader
              .findContents(List.copyOf(missingIndexes.keySet()), missingSlices)
              .forEach((blobId, content) ->
                  contents.set(requireNonNull(missingIndexes.get(blobId)), content));
          return contents;
        },
        contents);
  }

  /** Checks a moved blob in the background, after a reader's report of a wrong hash. */
  void verifyMovedBlob(BlobId blobId) {
    askBucket(
        reader -> {
          reader.verifyBlob(blobId);
          return Ack.INSTANCE;
        },
        Ack.INSTANCE);
  }

  private <R> CompletableFuture<R> askBucket(Function<MovedBlobReader, R> query, R withoutBucket) {
    MovedBlobReader reader = bucket;
    return reader == null
        ? CompletableFuture.completedFuture(withoutBucket)
        : CompletableFuture.supplyAsync(() -> query.apply(reader), Thread::startVirtualThread);
  }
}
