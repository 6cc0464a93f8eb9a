package io.fenceline.cluster;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.memory.HeapAccount;
import io.fenceline.core.memory.MemoryUse;

/** Builds caches whose limit the process's account sets. A builder must weigh entries in bytes. */
public final class HeapCaches {
  private HeapCaches() {}

  public static <K, V> Cache<K, V> buildCache(MemoryUse use, Caffeine<K, V> builder) {
    return HeapAccount.PROCESS.addCache(
        use, builder.maximumWeight(use.getLimit()).build(), HeapCaches::setLimit);
  }

  public static <K, V> AsyncCache<K, V> buildAsyncCache(MemoryUse use, Caffeine<K, V> builder) {
    return HeapAccount.PROCESS.addCache(
        use,
        builder.maximumWeight(use.getLimit()).buildAsync(),
        (cache, limit) -> setLimit(cache.synchronous(), limit));
  }

  private static void setLimit(Cache<?, ?> cache, long byteCount) {
    cache.policy().eviction().orElseThrow().setMaximum(byteCount);
  }
}
