package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Times;
import io.fenceline.protocol.catalog.CatalogCommand.SealSnapshot;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.DatasetSeal;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.protocol.cluster.FeatureLevel;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Ack;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongBinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Seals datasets and keeps the snapshots. Confined to its state machine. */
final class SnapshotTable {
  private static final int MAX_LISTED_COUNT = 1_000;

  /** A snapshot is one record, with all its schemas. Part of feature level RELEASE_0_5. */
  private static final long MAX_SCHEMA_BYTE_COUNT = 64 << 20;

  private final RecordStore records;
  private final DatasetTable datasets;
  private final NewestSeals newestSeals;

  SnapshotTable(RecordStore records, DatasetTable datasets) {
    this.records = records;
    this.datasets = datasets;
    newestSeals = new NewestSeals(records);
  }

  Snapshot sealSnapshot(SealSnapshot request, LogTime time) {
    List<Dataset> selected =
        loadDatasets(
            request.datasetNames().isEmpty()
                ? datasets.listDatasets().stream().map(Dataset::name).toList()
                : new TreeSet<>(request.datasetNames()),
            time);
    if (selected.isEmpty()) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND, "There is no dataset to seal; run `import` first");
    }
    List<Dataset> sealed =
        selected.stream().map(dataset -> sealDataset(dataset, request, time)).toList();
    return saveSeal(request.frontier() == null ? advanceSparseDatasets(sealed, time) : sealed);
  }

  /** Saves {@code sealed}, which are in order of name, as the newest snapshot. */
  Snapshot saveSeal(List<Dataset> sealed) {
    List<DatasetInfo> infos = sealed.stream().map(datasets::saveDataset).toList();
    var snapshot = new Snapshot(Snapshot.computeId(infos), datasets.getTime(), infos);
    findSnapshot(snapshot.snapshotId()).ifPresent(earlier -> records.delete(createAgeKey(earlier)));
    records.put(CatalogKeys.SNAPSHOTS.add(snapshot.snapshotId()), snapshot);
    records.put(createAgeKey(snapshot), snapshot.snapshotId());
    newestSeals.addSnapshot(snapshot);
    return snapshot;
  }

  private List<Dataset> loadDatasets(Collection<String> names, LogTime time) {
    List<Dataset> selected = new ArrayList<>();
    long byteCount = 0;
    for (String name : names) {
      Dataset dataset = datasets.getDataset(name);
      byteCount += dataset.content().schema().estimateByteCount();
      if (byteCount > MAX_SCHEMA_BYTE_COUNT
          && !selected.isEmpty()
          && time.policy().limitsSnapshotSchemas()) {
        throw new FencelineException(
            ErrorCode.LIMIT_EXCEEDED,
            "A snapshot holds %d MiB of schemas, which is only the first %d of these %d datasets. Seal them in groups, with `snapshot seal DATASET...`"
                .formatted(MAX_SCHEMA_BYTE_COUNT >> 20, selected.size(), names.size()));
      }
      selected.add(dataset);
    }
    return selected;
  }

  Snapshot combineSeals(Map<String, ContentHash> snapshotIds) {
    var infos = new ArrayList<DatasetInfo>();
    new TreeMap<>(snapshotIds)
        .forEach((name, id) -> getSnapshot(id).findDataset(name).ifPresent(infos::add));
    return saveUnlistedSnapshot(infos);
  }

  Snapshot captureSnapshot(List<ContentHash> datasetIds) {
    return saveUnlistedSnapshot(
        datasetIds.stream()
            .distinct()
            .map(id -> datasets.getGeneration(id).toInfo(datasets.getTime()))
            .sorted(Comparator.comparing(DatasetInfo::name))
            .toList());
  }

  private Snapshot saveUnlistedSnapshot(List<DatasetInfo> infos) {
    var combined = new Snapshot(Snapshot.computeId(infos), datasets.getTime(), infos);
    Snapshot snapshot = findSnapshot(combined.snapshotId()).orElse(combined);
    records.put(CatalogKeys.SNAPSHOTS.add(snapshot.snapshotId()), snapshot);
    return snapshot;
  }

  /** Applies {@code editor} to every dataset of every snapshot. The snapshots keep their ids. */
  void updateSnapshots(UnaryOperator<DatasetInfo> editor) {
    List<ContentHash> snapshotIds = new ArrayList<>();
    records.scanPrefix(
        CatalogKeys.SNAPSHOTS, Snapshot.class, snapshot -> snapshotIds.add(snapshot.snapshotId()));
    for (ContentHash snapshotId : snapshotIds) {
      Snapshot snapshot = getSnapshot(snapshotId);
      List<DatasetInfo> infos = snapshot.datasets().stream().map(editor).toList();
      if (!infos.equals(snapshot.datasets())) {
        records.put(
            CatalogKeys.SNAPSHOTS.add(snapshotId),
            new Snapshot(snapshotId, snapshot.sealTime(), infos));
      }
    }
    newestSeals.addAllSnapshots();
  }

  void storeSealIndexIfDue(LogTime time) {
    newestSeals.storeIfDue(time);
  }

  Ack markSparse(String datasetName) {
    records.put(
        CatalogKeys.SPARSE_DATASETS.add(datasets.getDataset(datasetName).name()), Ack.INSTANCE);
    return Ack.INSTANCE;
  }

  void clearSparse(String datasetName) {
    records.delete(CatalogKeys.SPARSE_DATASETS.add(datasetName));
  }

  List<DatasetSeal> listSeals(@Nullable List<String> names) {
    Stream<Dataset> selected =
        names == null
            ? datasets.listDatasets().stream()
            : names.stream().distinct().flatMap(name -> datasets.findDataset(name).stream());
    return selected
        .map(dataset -> newestSeals.getSeal(dataset.toInfo(datasets.getTime()), isSparse(dataset)))
        .toList();
  }

  DatasetInfo getSealedDataset(@Nullable ContentHash snapshotId, String name) {
    return Optional.ofNullable(newestSeals.findDataset(snapshotId, name))
        .or(() -> Optional.ofNullable(snapshotId).flatMap(id -> getSnapshot(id).findDataset(name)))
        .orElseThrow(() ->
            new FencelineException(
                ErrorCode.NOT_FOUND, "Dataset '%s' is not sealed".formatted(name)));
  }

  /** Returns a snapshot, or the newest if {@code snapshotId} is null. */
  Snapshot getSnapshot(@Nullable ContentHash snapshotId) {
    if (snapshotId == null) {
      return listSnapshotIds(1, Long.MAX_VALUE).stream()
          .findFirst()
          .map(this::getSnapshot)
          .orElseThrow(() ->
              new FencelineException(
                  ErrorCode.NOT_FOUND, "There is no snapshot yet; run `snapshot seal`"));
    }
    return findSnapshot(snapshotId)
        .orElseThrow(() ->
            new FencelineException(ErrorCode.NOT_FOUND, "No snapshot has the id " + snapshotId));
  }

  List<Snapshot> listSnapshots(int maxCount, long beforeTime, int maxColumnCount) {
    int remainingColumnCount = maxColumnCount;
    List<Snapshot> page = new ArrayList<>();
    long elementCount = 0;
    for (ContentHash snapshotId : listSnapshotIds(maxCount, beforeTime)) {
      Snapshot snapshot = getSnapshot(snapshotId);
      page.add(
          snapshot.countColumns() <= remainingColumnCount ? snapshot : snapshot.withoutSchemas());
      remainingColumnCount -= page.getLast().countColumns();
      elementCount += snapshot.datasets().size() + snapshot.countColumns();
      if (elementCount >= DatasetTable.PAGE_ELEMENT_COUNT) {
        break;
      }
    }
    return page;
  }

  private List<ContentHash> listSnapshotIds(int maxCount, long beforeTime) {
    Key prefix = CatalogKeys.SNAPSHOTS_BY_AGE;
    return records.listRange(
        prefix.add(1 - beforeTime),
        prefix.getPrefixEnd(),
        Math.clamp(maxCount, 1, MAX_LISTED_COUNT),
        ContentHash.class);
  }

  private Optional<Snapshot> findSnapshot(ContentHash snapshotId) {
    return records.find(CatalogKeys.SNAPSHOTS.add(snapshotId), Snapshot.class);
  }

  private Dataset sealDataset(Dataset dataset, SealSnapshot request, LogTime time) {
    Long requestedFrontier = request.frontier();
    long now = datasets.getTime();
    long defaultFrontier = dataset.isLive() ? now : dataset.content().statistics().maxKnownTime();
    if (time.policy().capsDefaultFrontier()) {
      defaultFrontier = Math.min(defaultFrontier, now);
    }
    long frontier = Objects.requireNonNullElse(requestedFrontier, defaultFrontier);
    if (frontier > now) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The frontier %s of dataset '%s' is in the future; pass a --frontier up to %s"
              .formatted(Times.format(frontier), dataset.name(), Times.format(now)));
    }
    long maxStatedTime =
        Objects.requireNonNullElse(request.maxStatedTimes(), Map.<String, Long>of())
            .getOrDefault(dataset.name(), dataset.content().statistics().getStatedTimes().max());
    long statedFrontier =
        requestedFrontier != null ? requestedFrontier : Math.min(maxStatedTime, now);
    return dataset.advanceFrontiers(frontier, statedFrontier, now);
  }

  /**
   * Gives each sparse dataset the least frontiers of the seal's other datasets. Any of them can be
   * the one whose next delivery its next records accompany. Release 0.6.0 gave it the greatest.
   */
  private List<Dataset> advanceSparseDatasets(List<Dataset> sealed, LogTime time) {
    boolean takesLeast = time.policy().isAtLeast(FeatureLevel.RELEASE_0_7);
    LongBinaryOperator select = takesLeast ? Math::min : Math::max;
    List<Dataset> sources =
        sealed.stream()
            .filter(each -> !takesLeast || (!isSparse(each) && each.getRowCount() > 0))
            .toList();
    if (sources.isEmpty()) {
      return sealed;
    }
    long now = datasets.getTime();
    long frontier =
        sources.stream().mapToLong(Dataset::sealedFrontier).reduce(select).orElseThrow();
    long statedFrontier =
        sources.stream()
            .mapToLong(each -> each.getStatedFrontier(now))
            .reduce(select)
            .orElseThrow();
    return sealed.stream()
        .map(each -> isSparse(each) ? each.advanceFrontiers(frontier, statedFrontier, now) : each)
        .toList();
  }

  boolean isSparse(Dataset dataset) {
    return records.find(CatalogKeys.SPARSE_DATASETS.add(dataset.name()), Ack.class).isPresent();
  }

  private static Key createAgeKey(Snapshot snapshot) {
    return CatalogKeys.SNAPSHOTS_BY_AGE.add(-snapshot.sealTime());
  }
}
