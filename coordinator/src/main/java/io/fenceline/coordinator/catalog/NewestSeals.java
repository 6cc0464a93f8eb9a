package io.fenceline.coordinator.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Indexes each dataset's newest seal. Derived from the snapshots; confined to its machine. */
final class NewestSeals {
  /** {@code dataset} has no schema. */
  private record Seal(DatasetInfo dataset, ContentHash snapshotId, long sealTime) {}

  private final Map<String, Seal> sealsByName = new HashMap<>();
  private final Cache<String, Schema> schemas = SchemaCaches.createCache();
  private final RecordStore records;

  NewestSeals(RecordStore records) {
    this.records = records;
    Key prefix = CatalogKeys.SNAPSHOTS_BY_AGE;
    for (ContentHash snapshotId : records.listPrefix(prefix, ContentHash.class).reversed()) {
      records
          .find(CatalogKeys.SNAPSHOTS.add(snapshotId), Snapshot.class)
          .ifPresent(this::addSnapshot);
    }
  }

  void addSnapshot(Snapshot snapshot) {
    for (DatasetInfo dataset : snapshot.datasets()) {
      sealsByName.put(
          dataset.name(),
          new Seal(dataset.withoutSchema(), snapshot.snapshotId(), snapshot.sealTime()));
      schemas.put(dataset.name(), dataset.schema());
    }
  }

  /**
   * Returns null unless the newest seal of {@code name} is {@code snapshotId}; null matches any.
   */
  @Nullable DatasetInfo findDataset(@Nullable ContentHash snapshotId, String name) {
    Seal seal = sealsByName.get(name);
    return seal != null && (snapshotId == null || snapshotId.equals(seal.snapshotId()))
        ? seal.dataset().withSchema(schemas.get(name, _ -> readSchema(seal)))
        : null;
  }

  DatasetSeal getSeal(DatasetInfo current, boolean isSparse) {
    Seal seal = sealsByName.get(current.name());
    return seal == null
        ? new DatasetSeal(current.withoutSchema(), isSparse, null, null, 0)
        : new DatasetSeal(
            current.withoutSchema(), isSparse, seal.dataset(), seal.snapshotId(), seal.sealTime());
  }

  private Schema readSchema(Seal seal) {
    return records
        .find(CatalogKeys.SNAPSHOTS.add(seal.snapshotId()), Snapshot.class)
        .flatMap(snapshot -> snapshot.findDataset(seal.dataset().name()))
        .orElseThrow()
        .schema();
  }
}
