package io.fenceline.gateway.datasets;

import io.fenceline.client.datasets.Dataset;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.datasets.SnapshotApi;
import io.fenceline.client.datasets.SnapshotSummary;
import io.fenceline.core.Times;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.rpc.catalog.CatalogClient;
import io.fenceline.rpc.catalog.CatalogCommand;
import io.fenceline.rpc.catalog.CatalogQuery;
import io.fenceline.rpc.catalog.DatasetInfo;
import io.fenceline.rpc.catalog.DatasetStatistics;
import io.fenceline.rpc.catalog.Snapshot;
import java.time.Duration;
import java.util.List;

/** Lists, opens and seals datasets. */
public final class DatasetRoutes implements RouteGroup {
  private final CatalogClient catalog;

  public DatasetRoutes(CatalogClient catalog) {
    this.catalog = catalog;
  }

  @Override
  public void registerRoutes(Router router) {
    router.add(
        DatasetApi.LIST_DATASETS,
        (_, _) ->
            new DatasetApi.DatasetList(
                describeDatasets(catalog.call(new CatalogQuery.ListDatasets()))));
    router.add(
        DatasetApi.GET_DATASET,
        (_, request) ->
            describeDataset(catalog.call(new CatalogQuery.GetDataset(request.dataset()))));
    router.add(
        DatasetApi.OPEN_DATASET,
        (_, request) ->
            describeDataset(catalog.call(new CatalogCommand.OpenDataset(request.dataset()))));
    router.add(SnapshotApi.SEAL_SNAPSHOT, (_, request) -> describeSnapshot(sealSnapshot(request)));
    router.add(
        SnapshotApi.GET_SNAPSHOT,
        (_, request) ->
            describeSnapshot(catalog.call(new CatalogQuery.GetSnapshot(request.snapshotId()))));
    router.add(
        SnapshotApi.LIST_SNAPSHOTS,
        (_, request) -> listSnapshots(Arguments.resolveLimit(request.limit())));
  }

  private Snapshot sealSnapshot(SnapshotApi.SealRequest request) {
    Long frontier = request.frontier() == null ? null : Times.toNanos(request.frontier());
    return catalog.call(new CatalogCommand.SealSnapshot(request.datasets(), frontier));
  }

  private SnapshotApi.SnapshotList listSnapshots(int limit) {
    return new SnapshotApi.SnapshotList(
        catalog.call(new CatalogQuery.ListSnapshots(limit)).stream()
            .map(DatasetRoutes::describeSnapshot)
            .toList());
  }

  private static SnapshotSummary describeSnapshot(Snapshot snapshot) {
    return new SnapshotSummary(
        snapshot.snapshotId(),
        Times.toInstant(snapshot.sealTime()),
        describeDatasets(snapshot.datasets()));
  }

  private static List<Dataset> describeDatasets(List<DatasetInfo> datasets) {
    return datasets.stream().map(DatasetRoutes::describeDataset).toList();
  }

  public static Dataset describeDataset(DatasetInfo dataset) {
    DatasetStatistics statistics = dataset.statistics();
    boolean isEmpty = statistics.rowCount() == 0;
    Long knownDelayNanos = dataset.assumedKnownDelayNanos();
    return new Dataset(
        dataset.name(),
        dataset.datasetId(),
        dataset.schema().columns(),
        statistics.rowCount(),
        dataset.isLive(),
        dataset.frontier() == DatasetInfo.NO_FRONTIER ? null : Times.toInstant(dataset.frontier()),
        isEmpty ? null : Times.toInstant(statistics.minEventTime()),
        isEmpty ? null : Times.toInstant(statistics.maxEventTime()),
        knownDelayNanos == null ? null : Duration.ofNanos(knownDelayNanos));
  }
}
