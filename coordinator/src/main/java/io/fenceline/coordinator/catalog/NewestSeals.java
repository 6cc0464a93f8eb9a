package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.RecordStore;
import java.util.HashMap;
import java.util.Map;

/** Indexes each dataset's newest seal. Derived from the snapshots; confined to its machine. */
final class NewestSeals {
  private record Seal(DatasetInfo dataset, ContentHash snapshotId) {}

  private final Map<String, Seal> sealsByName = new HashMap<>();

  NewestSeals(RecordStore records) {
    Key prefix = CatalogKeys.SNAPSHOTS_BY_AGE;
    for (ContentHash snapshotId : records.listPrefix(prefix, ContentHash.class).reversed()) {
      records
          .find(CatalogKeys.SNAPSHOTS.add(snapshotId), Snapshot.class)
          .ifPresent(this::addSnapshot);
    }
  }

  void addSnapshot(Snapshot snapshot) {
    for (DatasetInfo dataset : snapshot.datasets()) {
      sealsByName.put(dataset.name(), new Seal(dataset, snapshot.snapshotId()));
    }
  }

  DatasetSeal getSeal(DatasetInfo current, boolean isSparse) {
    Seal seal = sealsByName.get(current.name());
    return seal == null
        ? new DatasetSeal(current, isSparse, null, null)
        : new DatasetSeal(current, isSparse, seal.dataset(), seal.snapshotId());
  }
}
