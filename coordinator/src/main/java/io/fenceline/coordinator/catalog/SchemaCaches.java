package io.fenceline.coordinator.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.record.Schema;

/** Bounds the heap that schemas take, since each dataset's can have megabytes. */
final class SchemaCaches {
  private SchemaCaches() {}

  /** Creates a cache of schemas by dataset name. */
  static Cache<String, Schema> createCache() {
    return HeapCaches.buildCache(
        MemoryUse.CATALOG_SCHEMAS,
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .weigher((String _, Schema schema) -> schema.estimateByteCount()));
  }
}
