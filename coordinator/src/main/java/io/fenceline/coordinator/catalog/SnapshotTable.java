package io.fenceline.coordinator.catalog;

import io.fenceline.coordinator.state.Key;
import io.fenceline.coordinator.state.RecordStore;
import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.rpc.catalog.CatalogCommand.SealSnapshot;
import io.fenceline.rpc.catalog.DatasetInfo;
import io.fenceline.rpc.catalog.Snapshot;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Seals datasets and keeps the snapshots. Confined to its state machine. */
final class SnapshotTable {
  private static final int MAX_LISTED_COUNT = 1_000;

  private final RecordStore records;
  private final DatasetTable datasets;

  SnapshotTable(RecordStore records, DatasetTable datasets) {
    this.records = records;
    this.datasets = datasets;
  }

  Snapshot sealSnapshot(SealSnapshot request) {
    Collection<Dataset> selected =
        request.datasetNames().isEmpty()
            ? datasets.listDatasets()
            : new TreeSet<>(request.datasetNames()).stream().map(datasets::getDataset).toList();
    if (selected.isEmpty()) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND, "There is no dataset to seal; run `import` first");
    }
    List<Dataset> sealed =
        selected.stream().map(dataset -> sealDataset(dataset, request.frontier())).toList();
    List<DatasetInfo> infos = sealed.stream().map(datasets::saveDataset).toList();
    var snapshot = new Snapshot(Snapshot.computeId(infos), datasets.getTime(), infos);
    findSnapshot(snapshot.snapshotId()).ifPresent(earlier -> records.delete(createAgeKey(earlier)));
    records.put(CatalogKeys.SNAPSHOTS.add(snapshot.snapshotId()), snapshot);
    records.put(createAgeKey(snapshot), snapshot.snapshotId());
    return snapshot;
  }

  /** Returns a snapshot, or the newest if {@code snapshotId} is null. */
  Snapshot getSnapshot(@Nullable ContentHash snapshotId) {
    if (snapshotId == null) {
      return listSnapshots(1).stream()
          .findFirst()
          .orElseThrow(() ->
              new FencelineException(
                  ErrorCode.NOT_FOUND, "There is no snapshot yet; run `snapshot seal`"));
    }
    return findSnapshot(snapshotId)
        .orElseThrow(() ->
            new FencelineException(ErrorCode.NOT_FOUND, "No snapshot has the id " + snapshotId));
  }

  List<Snapshot> listSnapshots(int maxCount) {
    Key prefix = CatalogKeys.SNAPSHOTS_BY_AGE;
    return records
        .listRange(
            prefix,
            prefix.getPrefixEnd(),
            Math.clamp(maxCount, 1, MAX_LISTED_COUNT),
            ContentHash.class)
        .stream()
        .map(this::getSnapshot)
        .toList();
  }

  private Optional<Snapshot> findSnapshot(ContentHash snapshotId) {
    return records.find(CatalogKeys.SNAPSHOTS.add(snapshotId), Snapshot.class);
  }

  private Dataset sealDataset(Dataset dataset, @Nullable Long requestedFrontier) {
    long now = datasets.getTime();
    long frontier =
        Objects.requireNonNullElse(
            requestedFrontier,
            dataset.isLive() ? now : dataset.content().statistics().maxKnownTime());
    if (frontier > now) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The frontier %s of dataset '%s' is in the future; pass a --frontier up to %s"
              .formatted(Times.format(frontier), dataset.name(), Times.format(now)));
    }
    return dataset.withFrontier(Math.max(frontier, dataset.sealedFrontier()), dataset.isLive());
  }

  private static Key createAgeKey(Snapshot snapshot) {
    return CatalogKeys.SNAPSHOTS_BY_AGE.add(-snapshot.sealTime());
  }
}
