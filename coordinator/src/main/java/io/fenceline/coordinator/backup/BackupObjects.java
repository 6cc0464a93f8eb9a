package io.fenceline.coordinator.backup;

import io.fenceline.cluster.blob.ObjectStorage;
import io.fenceline.cluster.blob.ObjectStorage.ListedObject;
import io.fenceline.cluster.blob.ObjectStorage.Revision;
import io.fenceline.core.ByteRange;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.Times;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A backup's requests to its bucket, which it repeats through a short outage. Thread-safe. */
record BackupObjects(ObjectStorage storage) {
  /** A download can be damaged in transit. */
  static final int MAX_READ_COUNT = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(BackupObjects.class);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_BACKOFF = Duration.ofMillis(500);
  private static final int MAX_RECORD_BYTE_COUNT = 1 << 30;

  /** Stores the SHA-256 of {@code value}'s encoding, and then that encoding. */
  int putRecord(String key, Object value) {
    byte[] body = Codec.encode(value);
    byte[] content =
        ByteBuffer.allocate(ContentHash.BYTE_COUNT + body.length)
            .put(ContentHash.of(body).toBytes())
            .put(body)
            .array();
    putObject(key, content.length, () -> new ByteArrayInputStream(content));
    return content.length;
  }

  <T> T readRecord(String key, Class<T> type) {
    byte[] content =
        readVerified(
            key,
            MAX_RECORD_BYTE_COUNT,
            bytes ->
                bytes.length > ContentHash.BYTE_COUNT
                    && ContentHash.fromBytes(Arrays.copyOf(bytes, ContentHash.BYTE_COUNT))
                        .equals(
                            ContentHash.of(
                                bytes,
                                ContentHash.BYTE_COUNT,
                                bytes.length - ContentHash.BYTE_COUNT)));
    return Codec.decode(Arrays.copyOfRange(content, ContentHash.BYTE_COUNT, content.length), type);
  }

  void putFileRange(String key, Path file, long offset, int byteCount) {
    putObject(key, byteCount, () -> openFileRange(file, offset, byteCount));
  }

  /** Fails with {@code CORRUPT_DATA} if the object is missing, or {@code verifier} rejects it. */
  byte[] readVerified(String key, int maxByteCount, Predicate<byte[]> verifier) {
    for (int readCount = 0; readCount < MAX_READ_COUNT; readCount++) {
      Optional<byte[]> content =
          findContent(() -> storage.readObject(key, maxByteCount)).filter(verifier);
      if (content.isPresent()) {
        return content.get();
      }
    }
    throw new FencelineException(
        ErrorCode.CORRUPT_DATA,
        "Object %s is missing or corrupt".formatted(storage.formatUrl(key)));
  }

  /** Returns nothing if the object is missing or too short. */
  Optional<byte[]> findRange(String key, ByteRange range) {
    return range.byteCount() == 0
        ? Optional.of(new byte[0])
        : findContent(() ->
            storage.readRange(
                key,
                range,
                body -> {
                  byte[] bytes = new byte[range.byteCount()];
                  new DataInputStream(body).readFully(bytes);
                  return bytes;
                }));
  }

  Optional<Revision> findRevision(String key) {
    return repeatRequest(() -> Optional.ofNullable(storage.findRevision(key)));
  }

  /** Returns the object's revision if it then has {@code text}, which must be unique. */
  Optional<Revision> replaceRevision(String key, @Nullable Revision expected, String text) {
    repeatRequest(() -> storage.replaceRevision(key, expected, text));
    return findRevision(key).filter(revision -> revision.text().equals(text));
  }

  Stream<ListedObject> streamObjects(String directory) {
    return Stream.iterate(
            listPage(directory, directory),
            page -> !page.isEmpty(),
            page ->
                page.size() < ObjectStorage.PAGE_SIZE
                    ? List.of()
                    : listPage(directory, page.getLast().key()))
        .flatMap(List::stream);
  }

  /** Returns the time since {@code modifiedTime} by the bucket's clock, to within a second. */
  Duration measureAge(Instant modifiedTime) {
    return Duration.ofNanos(repeatRequest(storage::fetchTime) - Times.toNanos(modifiedTime));
  }

  void deleteObject(String key) {
    repeatRequest(() -> {
      storage.deleteObject(key);
      return key;
    });
  }

  private void putObject(String key, int byteCount, Supplier<InputStream> content) {
    repeatRequest(() -> {
      storage.putObject(key, byteCount, content);
      return key;
    });
  }

  private List<ListedObject> listPage(String directory, String previousKey) {
    return repeatRequest(() -> storage.listObjects(directory, previousKey));
  }

  static InputStream openFileRange(Path file, long offset, int byteCount) {
    try {
      InputStream input = Files.newInputStream(file);
      input.skipNBytes(offset);
      return BoundedInputStream.builder()
          .setInputStream(new BufferedInputStream(input, 1 << 18))
          .setMaxCount(byteCount)
          .get();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<byte[]> findContent(Supplier<byte[]> request) {
    try {
      return Optional.of(repeatRequest(request));
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.NOT_FOUND && e.getErrorCode() != ErrorCode.CORRUPT_DATA) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static <T> T repeatRequest(Supplier<T> request) {
    long startNanos = System.nanoTime();
    for (boolean isRepeat = false; ; isRepeat = true) {
      try {
        return request.get();
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.UNAVAILABLE
            || System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
          throw e;
        }
        if (!isRepeat) {
          LOGGER.warn("{}. Repeating it for up to {} s", e.getMessage(), RETRY_TIMEOUT.toSeconds());
        }
      }
      Futures.sleep(RETRY_BACKOFF);
    }
  }
}
