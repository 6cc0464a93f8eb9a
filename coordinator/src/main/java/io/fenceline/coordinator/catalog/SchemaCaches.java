package io.fenceline.coordinator.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.core.record.Schema;

/** Bounds the heap that schemas take, since each dataset's can have megabytes. */
final class SchemaCaches {
  private static final int HEAP_DIVISOR = 16;

  private SchemaCaches() {}

  /** Creates a cache of schemas by dataset name. */
  static Cache<String, Schema> createCache() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_DIVISOR)
        .weigher((String _, Schema schema) -> schema.estimateByteCount())
        .build();
  }
}
