package io.fenceline.raft.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * A view of a {@link KeyValueStore} whose values are encoded by {@link StateCodec}. Not
 * thread-safe.
 */
public final class RecordStore {
  private final KeyValueStore store;

  public RecordStore(KeyValueStore store) {
    this.store = store;
  }

  public <V> Optional<V> find(Key key, Class<V> type) {
    return Optional.ofNullable(store.get(key.getBytes()))
        .map(bytes -> StateCodec.decode(bytes, type));
  }

  public void put(Key key, Object value) {
    store.put(key.getBytes(), StateCodec.encode(value));
  }

  public void delete(Key key) {
    store.delete(key.getBytes());
  }

  public void deletePrefix(Key prefix) {
    List<byte[]> keys = new ArrayList<>();
    store.scan(prefix.getBytes(), prefix.getPrefixEnd().getBytes(), entry -> keys.add(entry.key()));
    keys.forEach(store::delete);
  }

  /** Returns all values whose keys start with {@code prefix}, in key order. */
  public <V> List<V> listPrefix(Key prefix, Class<V> type) {
    return listRange(prefix, prefix.getPrefixEnd(), Integer.MAX_VALUE, type);
  }

  /** Visits the values that {@link #listPrefix} returns, holding one at a time. */
  public <V> void scanPrefix(Key prefix, Class<V> type, Consumer<V> visitor) {
    store.scan(
        prefix.getBytes(),
        prefix.getPrefixEnd().getBytes(),
        entry -> {
          visitor.accept(StateCodec.decode(entry.value(), type));
          return true;
        });
  }

  /** Counts the keys in [{@code fromKey}, {@code toKey}), up to {@code maxCount} (at least 1). */
  public int countRange(Key fromKey, Key toKey, int maxCount) {
    var count = new AtomicInteger();
    store.scan(fromKey.getBytes(), toKey.getBytes(), _ -> count.incrementAndGet() < maxCount);
    return count.get();
  }

  /** Returns the first {@code maxCount} (at least 1) values in [{@code fromKey}, {@code toKey}). */
  public <V> List<V> listRange(Key fromKey, Key toKey, int maxCount, Class<V> type) {
    List<V> values = new ArrayList<>();
    store.scan(
        fromKey.getBytes(),
        toKey.getBytes(),
        entry -> values.add(StateCodec.decode(entry.value(), type)) && values.size() < maxCount);
    return values;
  }
}
