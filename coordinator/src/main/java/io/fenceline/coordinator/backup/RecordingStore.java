package io.fenceline.coordinator.backup;

import static java.util.Objects.requireNonNull;

import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.storage.RocksKeyValueStore;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A database that can report its changes, from which another copy is brought up to date. Not
 * thread-safe.
 */
final class RecordingStore implements KeyValueStore, AutoCloseable {
  private static final int DELETED = -1;

  private final RocksKeyValueStore store;

  /** The last value of each changed key, which is null after a deletion. */
  private final Map<byte[], byte @Nullable []> changes = new TreeMap<>(Arrays::compareUnsigned);

  private boolean isRecording;

  RecordingStore(Path directory, @Nullable Path checkpoint) {
    store = new RocksKeyValueStore(directory, checkpoint);
  }

  /**
   * Returns the changes since the last call. The first call returns none, and starts the recording.
   */
  byte[] takeChanges() {
    var bytes = new ByteArrayOutputStream();
    changes.forEach((key, value) -> {
      writeField(bytes, key);
      writeField(bytes, value);
    });
    changes.clear();
    isRecording = true;
    return bytes.toByteArray();
  }

  /** Applies a result of {@link #takeChanges}. */
  void applyChanges(byte[] encodedChanges) {
    ByteBuffer input = ByteBuffer.wrap(encodedChanges);
    while (input.hasRemaining()) {
      byte[] key = requireNonNull(readField(input));
      byte[] value = readField(input);
      if (value == null) {
        delete(key);
      } else {
        put(key, value);
      }
    }
  }

  CompletableFuture<?> startCheckpoint(Path checkpoint) {
    return store.startCheckpoint(checkpoint);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    store.put(key, value);
    if (isRecording) {
      changes.put(key, value);
    }
  }

  @Override
  public void delete(byte[] key) {
    store.delete(key);
    if (isRecording) {
      changes.put(key, null);
    }
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, Predicate<Entry> visitor) {
    store.scan(fromKey, toKey, visitor);
  }

  @Override
  public void close() {
    store.close();
  }

  private static void writeField(ByteArrayOutputStream output, byte @Nullable [] field) {
    output.writeBytes(
        ByteBuffer.allocate(Integer.BYTES).putInt(field == null ? DELETED : field.length).array());
    if (field != null) {
      output.writeBytes(field);
    }
  }

  private static byte @Nullable [] readField(ByteBuffer input) {
    int byteCount = input.getInt();
    if (byteCount == DELETED) {
      return null;
    }
    byte[] field = new byte[byteCount];
    input.get(field);
    return field;
  }
}
