package io.fenceline.raft.state;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ordered storage of one state machine. Keys compare as unsigned bytes, and a write is visible
 * to the next read. Callers never modify an array that they passed or received. Not thread-safe.
 */
public interface KeyValueStore {
  /** A key and its value. */
  record Entry(byte[] key, byte[] value) {}

  byte @Nullable [] get(byte[] key);

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /**
   * Visits the keys in [{@code fromKey}, {@code toKey}) in ascending order, until {@code visitor}
   * returns false. The visitor may read the store, but must not write to it.
   */
  void scan(byte[] fromKey, byte[] toKey, Predicate<Entry> visitor);
}
