package io.fenceline.coordinator.state;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Records that change with nearly every log entry. Only each key's last value is encoded and
 * stored, when the state machine is flushed for a checkpoint. Values must be immutable. Not
 * thread-safe.
 */
public final class WriteBackRecords {
  private final RecordStore records;
  private final Map<Key, Object> dirtyValues = new HashMap<>();

  public WriteBackRecords(RecordStore records) {
    this.records = records;
  }

  public <V> Optional<V> find(Key key, Class<V> type) {
    return Optional.ofNullable(dirtyValues.get(key))
        .map(type::cast)
        .or(() -> records.find(key, type));
  }

  public void put(Key key, Object value) {
    dirtyValues.put(key, value);
  }

  public void delete(Key key) {
    dirtyValues.remove(key);
    records.delete(key);
  }

  /** Returns all values whose keys start with {@code prefix}, in key order. */
  public <V> List<V> listPrefix(Key prefix, Class<V> type) {
    flushRecords();
    return records.listPrefix(prefix, type);
  }

  public void flushRecords() {
    dirtyValues.forEach(records::put);
    dirtyValues.clear();
  }
}
