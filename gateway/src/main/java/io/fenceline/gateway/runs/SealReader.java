package io.fenceline.gateway.runs;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import io.fenceline.protocol.catalog.CatalogQuery;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads seals anew for each request, and caches their schemas. Thread-safe. */
final class SealReader {
  private static final long CACHE_BYTE_COUNT = 64 << 20;
  private static final int ENTRY_BYTE_COUNT = 1_000;

  /** A snapshot's id does not cover its schemas, so a later seal with that id can add columns. */
  private record SchemaKey(String name, @Nullable ContentHash snapshotId, long sealTime) {}

  private final CatalogClient catalog;
  private final LoadingCache<SchemaKey, Schema> schemas;

  SealReader(CatalogClient catalog) {
    this.catalog = catalog;
    schemas =
        Caffeine.newBuilder()
            .maximumWeight(CACHE_BYTE_COUNT)
            .weigher((SchemaKey _, Schema schema) -> ENTRY_BYTE_COUNT + schema.estimateByteCount())
            .build(key ->
                catalog
                    .call(new CatalogQuery.GetSealedDataset(key.snapshotId(), key.name()))
                    .schema());
  }

  /** Reads the datasets {@code names}, or all if it is null, at one instant. */
  SealedInputs readSeals(@Nullable ContentHash snapshotId, @Nullable List<String> names) {
    return new SealedInputs(
        catalog,
        snapshotId,
        names,
        seal ->
            schemas.get(new SchemaKey(seal.current().name(), seal.snapshotId(), seal.sealTime())));
  }
}
