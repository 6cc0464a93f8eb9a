package io.fenceline.coordinator.backup;

import io.fenceline.cluster.blob.ObjectStorage;
import io.fenceline.core.ByteRange;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A bucket in memory. Its clock advances by a minute at each request for the time. */
final class MemoryStorage implements ObjectStorage {
  private record StoredObject(byte[] content, Instant modifiedTime) {}

  private final NavigableMap<String, StoredObject> objects = new ConcurrentSkipListMap<>();
  private volatile Instant time = Instant.EPOCH;
  private volatile Consumer<String> writeListener = _ -> {};

  /** {@code listener} gets the key before each write or deletion, and can fail it. */
  void setWriteListener(Consumer<String> listener) {
    writeListener = listener;
  }

  void advanceTime(Duration duration) {
    time = time.plus(duration);
  }

  List<String> listKeys(String prefix) {
    return objects.keySet().stream().filter(key -> key.startsWith(prefix)).toList();
  }

  void corruptObject(String key) {
    getContent(key)[0] ^= 1;
  }

  @Override
  public void putObject(String key, int byteCount, Supplier<InputStream> content) {
    writeListener.accept(key);
    try (InputStream input = content.get()) {
      objects.putIfAbsent(key, new StoredObject(input.readAllBytes(), time));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public <T> T readRange(String key, ByteRange range, BodyReader<T> reader) {
    try {
      return reader.readBody(
          new ByteArrayInputStream(getContent(key), range.offset(), range.byteCount()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] readObject(String key, int maxByteCount) {
    return getContent(key).clone();
  }

  @Override
  public @Nullable Revision findRevision(String key) {
    StoredObject object = objects.get(key);
    return object == null
        ? null
        : new Revision(
            new String(object.content(), StandardCharsets.UTF_8),
            ContentHash.of(object.content()).toString(),
            object.modifiedTime());
  }

  @Override
  public synchronized boolean replaceRevision(
      String key, @Nullable Revision expected, String text) {
    writeListener.accept(key);
    if (!Objects.equals(expected, findRevision(key))) {
      return false;
    }
    objects.put(key, new StoredObject(text.getBytes(StandardCharsets.UTF_8), time));
    return true;
  }

  @Override
  public List<ListedObject> listObjects(String directory, String previousKey) {
    return objects.tailMap(previousKey, false).entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(directory))
        .limit(PAGE_SIZE)
        .map(entry ->
            new ListedObject(
                entry.getKey(), entry.getValue().content().length, entry.getValue().modifiedTime()))
        .toList();
  }

  @Override
  public long fetchTime() {
    advanceTime(Duration.ofMinutes(1));
    return Times.toNanos(time);
  }

  @Override
  public void deleteObject(String key) {
    writeListener.accept(key);
    objects.remove(key);
  }

  @Override
  public String formatUrl(String key) {
    return "s3://memory/" + key;
  }

  @Override
  public void close() {}

  private byte[] getContent(String key) {
    StoredObject object = objects.get(key);
    if (object == null) {
      throw new FencelineException(ErrorCode.NOT_FOUND, key + " is missing");
    }
    return object.content();
  }
}
