package io.fenceline.raft.state;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A {@link KeyValueStore} on the heap, for tests and simulation. Not thread-safe. */
public final class InMemoryKeyValueStore implements KeyValueStore {
  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

  /** Returns an independent copy, which is the equivalent of a log snapshot. */
  public InMemoryKeyValueStore createCopy() {
    var copy = new InMemoryKeyValueStore();
    copy.entries.putAll(entries);
    return copy;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return entries.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    entries.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    entries.remove(key);
  }

  @Override
  public void scan(byte[] fromKey, byte[] toKey, Predicate<Entry> visitor) {
    if (Arrays.compareUnsigned(fromKey, toKey) >= 0) {
      return;
    }
    for (var entry : entries.subMap(fromKey, toKey).entrySet()) {
      if (!visitor.test(new Entry(entry.getKey(), entry.getValue()))) {
        return;
      }
    }
  }
}
