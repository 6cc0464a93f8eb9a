package io.fenceline.gateway.datasets;

import io.fenceline.client.datasets.Dataset;
import io.fenceline.client.datasets.DatasetApi;
import io.fenceline.client.datasets.SnapshotApi;
import io.fenceline.client.datasets.SnapshotSummary;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.gateway.ClusterClients;
import io.fenceline.gateway.access.AuditLog;
import io.fenceline.gateway.access.DatasetGuard;
import io.fenceline.gateway.http.Arguments;
import io.fenceline.gateway.http.HttpCall;
import io.fenceline.gateway.http.Principal;
import io.fenceline.gateway.http.RouteGroup;
import io.fenceline.gateway.http.Router;
import io.fenceline.protocol.catalog.CatalogCommand;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetAccess;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetStatistics;
import io.fenceline.protocol.catalog.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists, opens, closes, seals and shares datasets. */
public final class DatasetRoutes implements RouteGroup {
  private static final int MAX_LISTED_DATASET_COUNT = 200_000;

  private final CatalogClient catalog;
  private final SealPlanner seals;
  private final DatasetGuard guard;
  private final AuditLog audit;
  private final LiveStreams streams;
  private final Consumer<String> userCheck;
  private final Consumer<Snapshot> onSeal;
  private final Consumer<String> onTransfer;

  /** {@code userCheck} throws for the name of a user who does not exist. */
  public DatasetRoutes(
      ClusterClients cluster,
      DatasetGuard guard,
      AuditLog audit,
      LiveStreams streams,
      Consumer<String> userCheck,
      Consumer<Snapshot> onSeal,
      Consumer<String> onTransfer) {
    this.onTransfer = onTransfer;
    this.onSeal = onSeal;
    catalog = cluster.catalog();
    seals = new SealPlanner(cluster);
    this.guard = guard;
    this.audit = audit;
    this.streams = streams;
    this.userCheck = userCheck;
  }

  @Override
  public void registerRoutes(Router router) {
    router.addJsonStream(DatasetApi.LIST_DATASETS, (call, _) -> listDatasets(call));
    router.add(
        DatasetApi.GET_DATASET,
        (_, request) ->
            describeWithAccess(catalog.call(new CatalogQuery.GetDataset(request.dataset()))));
    router.add(
        DatasetApi.OPEN_DATASET,
        (_, request) ->
            describeWithAccess(catalog.call(new CatalogCommand.OpenDataset(request.dataset()))));
    router.add(DatasetApi.CLOSE_DATASET, this::closeDataset);
    router.add(DatasetApi.CHANGE_ACCESS, this::changeAccess);
    router.add(
        SnapshotApi.SEAL_SNAPSHOT,
        (call, request) -> {
          Snapshot snapshot = sealSnapshot(call, request);
          onSeal.accept(snapshot);
          return describeSnapshot(snapshot, Set.of());
        });
    router.add(
        SnapshotApi.GET_SNAPSHOT,
        (call, request) ->
            describeSnapshot(
                catalog.call(new CatalogQuery.GetSnapshot(request.snapshotId())),
                guard.findUnreadable(call.getPrincipal()).keySet()));
    router.add(
        SnapshotApi.LIST_SNAPSHOTS,
        (call, request) ->
            listSnapshots(call.getPrincipal(), Arguments.resolveLimit(request.limit())));
  }

  /** Stops the streams first, because a stream fails once one of its datasets is closed. */
  private Dataset closeDataset(HttpCall call, DatasetApi.CloseRequest request) {
    String name = request.dataset();
    List<LiveStreams.Reader> readers = streams.checkClose(name, request.stopStreams());
    if (!readers.isEmpty()) {
      catalog.call(new CatalogQuery.CheckClose(name));
      streams.stopStreams(call.getPrincipal(), name, readers);
    }
    return describeWithAccess(catalog.call(new CatalogCommand.CloseDataset(name)));
  }

  private void listDatasets(HttpCall call) throws IOException {
    Principal user = call.getPrincipal();
    Map<String, DatasetAccess> readable =
        catalog.call(new CatalogQuery.ListAccess(false)).stream()
            .filter(access -> user.isAdmin() || access.canRead(user.name()))
            .collect(Collectors.toMap(DatasetAccess::name, Function.identity()));
    var writer = new DatasetListWriter(call);
    List<DatasetInfo> page = catalog.call(new CatalogQuery.ListDatasets());
    while (!page.isEmpty()) {
      for (DatasetInfo dataset : page) {
        if (readable.containsKey(dataset.name())) {
          writer.addDataset(
              describeDataset(dataset, readable.get(dataset.name())),
              dataset.schema().estimateByteCount());
        }
      }
      writer.finishPage();
      page = catalog.call(new CatalogQuery.ListDatasets(page.getLast().name()));
    }
    writer.finishList();
  }

  private DatasetApi.Access changeAccess(HttpCall call, DatasetApi.AccessChange change) {
    Arguments.checkArgument(
        Stream.of(change.writers(), change.readers(), change.revoked())
            .flatMap(List::stream)
            .allMatch(Objects::nonNull),
        "A user name must not be null");
    Stream.concat(
            Stream.ofNullable(change.owner()),
            Stream.concat(change.writers().stream(), change.readers().stream()))
        .distinct()
        .forEach(userCheck);
    DatasetAccess access =
        catalog.call(
            new CatalogCommand.ChangeAccess(
                change.dataset(),
                DatasetGuard.createAuthor(call, false),
                change.owner(),
                change.isPrivate(),
                change.writers(),
                change.readers(),
                change.revoked()));
    if (change.owner() != null) {
      onTransfer.accept(change.dataset());
    }
    call.setChangeOutcome(
        "owner " + access.owner() + (access.isPrivate() ? ", private" : ", public"));
    // A former owner may no longer read the dataset.
    return call.getPrincipal().isAdmin() || access.canRead(call.getPrincipal().name())
        ? describeAccess(access)
        : new DatasetApi.Access(access.owner(), access.isPrivate(), List.of(), List.of());
  }

  private Snapshot sealSnapshot(HttpCall call, SnapshotApi.SealRequest request) {
    Principal user = call.getPrincipal();
    List<String> names = request.datasets().isEmpty() ? listOwnDatasets(user) : request.datasets();
    request.datasets().stream().distinct().forEach(name -> guard.checkWriter(call, name));
    Long frontier = request.frontier() == null ? null : Times.toNanos(request.frontier());
    return audit.recordFencedChange(
        call,
        "seal",
        names,
        frontier == null ? "" : "--frontier " + request.frontier(),
        () -> catalog.call(seals.planSeal(names, frontier)),
        snapshot -> "snapshot " + snapshot.snapshotId());
  }

  private List<String> listOwnDatasets(Principal user) {
    List<String> names =
        catalog.call(new CatalogQuery.ListAccess(false)).stream()
            .filter(access -> access.owner().equals(user.name()))
            .map(DatasetAccess::name)
            .toList();
    if (names.isEmpty()) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND,
          "User %s owns no dataset to seal; run `import` first, or name the datasets"
              .formatted(user.name()));
    }
    return names;
  }

  private SnapshotApi.SnapshotList listSnapshots(Principal user, int limit) {
    List<Snapshot> snapshots = fetchSnapshots(limit);
    Set<String> hiddenNames = guard.findUnreadable(user).keySet();
    return new SnapshotApi.SnapshotList(
        snapshots.stream().map(snapshot -> describeSnapshot(snapshot, hiddenNames)).toList());
  }

  private List<Snapshot> fetchSnapshots(int limit) {
    List<Snapshot> snapshots = new ArrayList<>();
    int datasetCount = 0;
    int remainingColumnCount = CatalogQuery.ListSnapshots.MAX_COLUMN_COUNT;
    while (snapshots.size() < limit) {
      long beforeTime = snapshots.isEmpty() ? Long.MAX_VALUE : snapshots.getLast().sealTime();
      List<Snapshot> page =
          catalog.call(
              new CatalogQuery.ListSnapshots(
                  limit - snapshots.size(), beforeTime, remainingColumnCount));
      if (page.isEmpty()) {
        break;
      }
      for (Snapshot snapshot : page) {
        datasetCount += snapshot.datasets().size();
        if (datasetCount > MAX_LISTED_DATASET_COUNT) {
          throw new FencelineException(
              ErrorCode.LIMIT_EXCEEDED,
              "The snapshots for limit=%d hold more than %d datasets in total; pass a limit of at most %d"
                  .formatted(limit, MAX_LISTED_DATASET_COUNT, snapshots.size()));
        }
        snapshots.add(snapshot);
        remainingColumnCount -= snapshot.countColumns();
      }
    }
    return snapshots;
  }

  public static SnapshotSummary describeSnapshot(Snapshot snapshot, Set<String> hiddenNames) {
    return new SnapshotSummary(
        snapshot.snapshotId(),
        Times.toInstant(snapshot.sealTime()),
        snapshot.datasets().stream()
            .filter(dataset -> !hiddenNames.contains(dataset.name()))
            .map(DatasetRoutes::describeDataset)
            .toList());
  }

  private Dataset describeWithAccess(DatasetInfo dataset) {
    return describeDataset(dataset, catalog.call(new CatalogQuery.GetAccess(dataset.name())));
  }

  private static DatasetApi.Access describeAccess(DatasetAccess access) {
    return new DatasetApi.Access(
        access.owner(), access.isPrivate(), access.writers(), access.readers());
  }

  public static Dataset describeDataset(DatasetInfo dataset) {
    return describeDataset(dataset, null);
  }

  private static Dataset describeDataset(DatasetInfo dataset, @Nullable DatasetAccess access) {
    DatasetStatistics statistics = dataset.statistics();
    boolean isEmpty = statistics.rowCount() == 0;
    Long knownDelayNanos = dataset.assumedKnownDelayNanos();
    return new Dataset(
        dataset.name(),
        dataset.datasetId(),
        dataset.schema().columns(),
        statistics.rowCount(),
        dataset.isLive(),
        describeFrontier(dataset.frontier()),
        isEmpty ? null : Times.toInstant(statistics.minEventTime()),
        isEmpty ? null : Times.toInstant(statistics.maxEventTime()),
        knownDelayNanos == null ? null : Duration.ofNanos(knownDelayNanos),
        access == null ? null : describeAccess(access),
        describeFrontier(dataset.getStatedFrontier()));
  }

  private static @Nullable Instant describeFrontier(long frontier) {
    return frontier == DatasetInfo.NO_FRONTIER ? null : Times.toInstant(frontier);
  }
}
