package io.fenceline.gateway.access;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.core.TimeSource;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.DatasetAccess;
import java.util.Optional;
import java.util.function.Function;

/** Caches datasets' grants. An entry's age counts from the start of its load. Thread-safe. */
final class AccessCache {
  /** How long a feed or a subscription continues after its grant is revoked. */
  private static final long MAX_AGE_NANOS = 2 * Times.SECOND;

  private record Entry(long startNanos, Optional<DatasetAccess> access) {}

  private final Function<String, Optional<DatasetAccess>> loader;
  private final TimeSource timeSource;
  private final LoadingCache<String, Entry> entries =
      Caffeine.newBuilder().maximumSize(10_000).build(this::loadEntry);

  AccessCache(Function<String, Optional<DatasetAccess>> loader, TimeSource timeSource) {
    this.loader = loader;
    this.timeSource = timeSource;
  }

  /** Returns grants that are at most {@link #MAX_AGE_NANOS} older than this call. */
  Optional<DatasetAccess> getAccess(String name) {
    long requestNanos = timeSource.getMonotonicNanos();
    while (true) {
      Entry entry = entries.get(name);
      if (requestNanos - entry.startNanos() <= MAX_AGE_NANOS) {
        return entry.access();
      }
      entries.asMap().remove(name, entry);
    }
  }

  /** Returns the current grants, and caches them. */
  Optional<DatasetAccess> loadAccess(String name) {
    Entry entry = loadEntry(name);
    entries.put(name, entry);
    return entry.access();
  }

  private Entry loadEntry(String name) {
    return new Entry(timeSource.getMonotonicNanos(), loader.apply(name));
  }
}
