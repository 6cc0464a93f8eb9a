package io.fenceline.worker.input;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * A cache whose concurrent misses of one key share one load, on a virtual thread of its own, so
 * that a cancelled caller fails no other. Unlike Caffeine's asynchronous cache, it does not log a
 * failed load: callers expect and handle those. Thread-safe.
 */
final class SingleFlightCache<K, V> {
  private final Cache<K, V> values;
  private final Function<K, V> loader;
  private final Map<K, CompletableFuture<V>> pendingLoads = new ConcurrentHashMap<>();

  SingleFlightCache(Cache<K, V> values, Function<K, V> loader) {
    this.values = values;
    this.loader = loader;
  }

  CompletableFuture<V> getValue(K key) {
    V value = values.getIfPresent(key);
    if (value != null) {
      return CompletableFuture.completedFuture(value);
    }
    return pendingLoads.computeIfAbsent(
        key, _ -> CompletableFuture.supplyAsync(() -> loadValue(key), Thread::startVirtualThread));
  }

  void invalidateKey(K key) {
    values.invalidate(key);
  }

  private V loadValue(K key) {
    try {
      V value = values.getIfPresent(key);
      if (value == null) {
        value = loader.apply(key);
        values.put(key, value);
      }
      return value;
    } finally {
      pendingLoads.remove(key);
    }
  }
}
