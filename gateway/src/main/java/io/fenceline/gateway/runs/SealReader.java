package io.fenceline.gateway.runs;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.fenceline.cluster.HeapCaches;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.memory.MemoryUse;
import io.fenceline.core.record.Schema;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.Snapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads seals anew for each request, and caches their schemas. Thread-safe. */
final class SealReader {
  private static final int ENTRY_BYTE_COUNT = 1_000;

  /** A snapshot's id does not cover its schemas, so a later seal with that id can add columns. */
  private record SchemaKey(String name, @Nullable ContentHash snapshotId, long sealTime) {}

  private final CatalogClient catalog;
  private final Cache<SchemaKey, Schema> schemas =
      HeapCaches.buildCache(
          MemoryUse.SEALED_SCHEMAS,
          Caffeine.newBuilder()
              .weigher(
                  (SchemaKey _, Schema schema) -> ENTRY_BYTE_COUNT + schema.estimateByteCount()));

  SealReader(CatalogClient catalog) {
    this.catalog = catalog;
  }

  /** Reads the newest seals of the datasets {@code names} at one instant. */
  SealedInputs readSeals(List<String> names) {
    return createInputs(catalog.call(new CatalogQuery.ListSeals(names)), null);
  }

  SealedInputs createInputs(List<DatasetSeal> seals, @Nullable Snapshot snapshot) {
    return new SealedInputs(
        catalog,
        seals,
        snapshot,
        seal ->
            schemas.get(
                new SchemaKey(seal.current().name(), seal.snapshotId(), seal.sealTime()),
                this::readSchema));
  }

  private Schema readSchema(SchemaKey key) {
    return catalog.call(new CatalogQuery.GetSealedDataset(key.snapshotId(), key.name())).schema();
  }
}
