package io.fenceline.gateway.parquet;

import com.github.benmanes.caffeine.cache.AsyncCache;
import io.fenceline.core.Futures;
import java.io.IOException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;

/** Fills a cache on the thread of the first request for a key, which later ones wait for. */
public final class SharedLoads {
  /** Computes a value. */
  public interface Loader<V> {
    V loadValue() throws IOException;
  }

  private SharedLoads() {}

  /** A failure reaches only the loader's request, whose access or quota may have caused it. */
  public static <K, V> V getOrLoad(AsyncCache<K, V> cache, K key, Loader<V> loader)
      throws IOException {
    var load = new CompletableFuture<V>();
    for (CompletableFuture<V> other; (other = cache.asMap().putIfAbsent(key, load)) != null; ) {
      try {
        return Futures.await(other);
      } catch (CancellationException _) {
        cache.asMap().remove(key, other);
      }
    }
    try {
      V value = loader.loadValue();
      load.complete(value);
      return value;
    } finally {
      load.cancel(false);
    }
  }
}
