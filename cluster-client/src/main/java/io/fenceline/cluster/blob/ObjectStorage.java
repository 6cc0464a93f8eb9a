package io.fenceline.cluster.blob;

import io.fenceline.core.ByteRange;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The objects under one prefix of a bucket. A request fails with {@code UNAVAILABLE}, or with
 * {@code NOT_FOUND} for a missing object. Thread-safe.
 */
public interface ObjectStorage extends AutoCloseable {
  /** The most keys that S3 lists at once. */
  int PAGE_SIZE = 1_000;

  /** Consumes a response's body. It is called again if the request is retried. */
  interface BodyReader<T> {
    T readBody(InputStream body) throws IOException;
  }

  /** The content of a small, replaceable object. */
  record Revision(String text, String entityTag, Instant modifiedTime) {}

  /** An entry of a listing. */
  record ListedObject(String key, long byteCount, Instant modifiedTime) {}

  /** Creates an object, and leaves an existing one unchanged. */
  void putObject(String key, int byteCount, Supplier<InputStream> content);

  /**
   * Reads a range, which must not be empty. Fails with {@code CORRUPT_DATA} past the object's end.
   */
  <T> T readRange(String key, ByteRange range, BodyReader<T> reader);

  /** Returns an object's content, up to {@code maxByteCount} bytes. */
  byte[] readObject(String key, int maxByteCount);

  @Nullable Revision findRevision(String key);

  /**
   * Writes {@code text} if the object is still at {@code expected}, or is missing if that is null.
   * Returns false otherwise. It can also return false after it has written {@code text}.
   */
  boolean replaceRevision(String key, @Nullable Revision expected, String text);

  /**
   * Returns a page of the objects in {@code directory} that follow {@code previousKey}, in order.
   */
  List<ListedObject> listObjects(String directory, String previousKey);

  /** Returns the server's clock in nanoseconds since the Unix epoch, truncated to seconds. */
  long fetchTime();

  void deleteObject(String key);

  String formatUrl(String key);

  @Override
  void close();
}
