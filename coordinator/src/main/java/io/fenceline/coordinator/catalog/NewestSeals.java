package io.fenceline.coordinator.catalog;

import com.github.benmanes.caffeine.cache.Cache;
import io.fenceline.core.ContentHash;
import io.fenceline.core.record.Schema;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Indexes each dataset's newest seal. From feature level RELEASE_0_7 on the index is stored, so
 * that a start decodes no snapshot. Before that it is derived from all. Confined to its machine.
 */
final class NewestSeals {
  /** {@code dataset} has no schema. */
  private record Seal(DatasetInfo dataset, ContentHash snapshotId, long sealTime) {}

  private final Map<String, Seal> sealsByName = new HashMap<>();
  private final Cache<String, Schema> schemas = SchemaCaches.createCache();
  private final RecordStore records;
  private boolean isStored;

  NewestSeals(RecordStore records) {
    this.records = records;
    isStored = records.find(CatalogKeys.NEWEST_SEALS_COMPLETE, Ack.class).isPresent();
    if (isStored) {
      records.scanPrefix(
          CatalogKeys.NEWEST_SEALS,
          Seal.class,
          seal -> sealsByName.put(seal.dataset().name(), seal));
    } else {
      addAllSnapshots();
    }
  }

  /** Stores the index at the first entry that no replica of release 0.6.0 applies. */
  void storeIfDue(LogTime time) {
    if (!isStored && time.policy().isAtLeast(FeatureLevel.RELEASE_0_7)) {
      isStored = true;
      sealsByName.values().forEach(this::storeSeal);
      records.put(CatalogKeys.NEWEST_SEALS_COMPLETE, Ack.INSTANCE);
    }
  }

  void addAllSnapshots() {
    Key prefix = CatalogKeys.SNAPSHOTS_BY_AGE;
    for (ContentHash snapshotId : records.listPrefix(prefix, ContentHash.class).reversed()) {
      records
          .find(CatalogKeys.SNAPSHOTS.add(snapshotId), Snapshot.class)
          .ifPresent(this::addSnapshot);
    }
  }

  void addSnapshot(Snapshot snapshot) {
    for (DatasetInfo dataset : snapshot.datasets()) {
      var seal = new Seal(dataset.withoutSchema(), snapshot.snapshotId(), snapshot.sealTime());
      sealsByName.put(dataset.name(), seal);
      if (isStored) {
        storeSeal(seal);
      }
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

  private void storeSeal(Seal seal) {
    records.put(CatalogKeys.NEWEST_SEALS.add(seal.dataset().name()), seal);
  }

  private Schema readSchema(Seal seal) {
    return records
        .find(CatalogKeys.SNAPSHOTS.add(seal.snapshotId()), Snapshot.class)
        .flatMap(snapshot -> snapshot.findDataset(seal.dataset().name()))
        .orElseThrow()
        .schema();
  }
}
