package io.fenceline.rpc.catalog;

import io.fenceline.core.ContentHash;
import java.util.List;
import java.util.Optional;

/**
 * Sealed datasets. The id hashes their identities, chain heads and frontiers. A dataset's versions
 * in the snapshot are those with an ordinal below its row count here.
 *
 * @param sealTime when it was last sealed
 */
public record Snapshot(ContentHash snapshotId, long sealTime, List<DatasetInfo> datasets) {
  public Optional<DatasetInfo> findDataset(String name) {
    return datasets.stream().filter(dataset -> dataset.name().equals(name)).findFirst();
  }
}
