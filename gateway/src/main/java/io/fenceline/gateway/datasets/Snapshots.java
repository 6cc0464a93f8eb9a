package io.fenceline.gateway.datasets;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.rpc.catalog.CatalogClient;
import io.fenceline.rpc.catalog.CatalogQuery;
import io.fenceline.rpc.catalog.DatasetInfo;
import io.fenceline.rpc.catalog.Snapshot;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves the default snapshot of a request. */
public final class Snapshots {
  /** The sizes of the listings that are searched in turn. */
  private static final List<Integer> SEARCH_LIMITS = List.of(10, 1_000);

  private Snapshots() {}

  /** Returns the newest snapshot that holds all of {@code datasetNames}. */
  public static Snapshot getNewestWith(CatalogClient catalog, Set<String> datasetNames) {
    for (int limit : SEARCH_LIMITS) {
      for (Snapshot snapshot : catalog.call(new CatalogQuery.ListSnapshots(limit))) {
        if (datasetNames.stream().allMatch(name -> snapshot.findDataset(name).isPresent())) {
          return snapshot;
        }
      }
    }
    throw new FencelineException(
        ErrorCode.NOT_FOUND,
        "No recent snapshot holds the datasets %s; create one with 'fenceline snapshot seal'"
            .formatted(datasetNames));
  }

  /** Returns a dataset as a snapshot sealed it, by default the newest that holds it. */
  static DatasetInfo getSealedDataset(
      CatalogClient catalog, @Nullable ContentHash snapshotId, String name) {
    Snapshot snapshot =
        snapshotId == null
            ? getNewestWith(catalog, Set.of(name))
            : catalog.call(new CatalogQuery.GetSnapshot(snapshotId));
    return snapshot.findDataset(name).orElseThrow(() -> new UnsealedInputException(snapshot, name));
  }
}
