package io.fenceline.gateway.datasets;

import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Resolves the sealed state of a dataset that a request names. */
public final class Snapshots {
  private Snapshots() {}

  /** Returns a dataset as a snapshot sealed it, by default the newest that holds it. */
  static DatasetInfo getSealedDataset(
      CatalogClient catalog, @Nullable ContentHash snapshotId, String name) {
    Optional<DatasetInfo> dataset =
        snapshotId == null
            ? catalog.find(new CatalogQuery.GetSealedDataset(null, name))
            : catalog.call(new CatalogQuery.GetSnapshot(snapshotId)).findDataset(name);
    return dataset.orElseThrow(() -> createUnsealedError(snapshotId, name));
  }

  /** Creates the error for a dataset that is not in a snapshot, or with null, not in any. */
  public static FencelineException createUnsealedError(
      @Nullable ContentHash snapshotId, String name) {
    return new FencelineException(
        ErrorCode.NOT_FOUND,
        "Dataset '%s' is not in %s; seal it with 'fenceline snapshot seal'"
            .formatted(name, snapshotId == null ? "any snapshot" : "snapshot " + snapshotId));
  }
}
