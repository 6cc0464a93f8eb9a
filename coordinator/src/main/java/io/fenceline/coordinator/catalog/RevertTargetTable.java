package io.fenceline.coordinator.catalog;

import io.fenceline.core.ContentHash;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.protocol.catalog.RevertedGenerations;
import io.fenceline.protocol.catalog.Snapshot;
import io.fenceline.raft.state.Key;
import io.fenceline.raft.state.LogTime;
import io.fenceline.raft.state.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Records the target of each revert, and derives how much of each earlier generation the current
 * one retains. Confined to its state machine.
 */
final class RevertTargetTable {
  private static final int SNAPSHOT_PAGE_SIZE = 100;

  /** The version until this release has changed anything. It is after that of a new shard. */
  private static final long UPGRADE_VERSION = 1;

  record Target(int generation, long frontier, @Nullable Long statedFrontier) {
    static final Target EMPTY = new Target(0, DatasetInfo.NO_FRONTIER, null);

    static Target of(DatasetInfo sealed) {
      return new Target(sealed.generation(), sealed.frontier(), sealed.statedFrontier());
    }

    long getStatedFrontier() {
      return statedFrontier == null ? frontier : statedFrontier;
    }
  }

  /** {@code rowCount} is that of {@code target}. */
  private record Revert(Target target, long rowCount) {}

  private final RecordStore records;
  private final DatasetTable datasets;
  private final SnapshotTable snapshots;

  /** Derived from the records at its first use after each change. */
  private RevertedGenerations cachedGenerations = RevertedGenerations.NONE;

  RevertTargetTable(RecordStore records, DatasetTable datasets, SnapshotTable snapshots) {
    this.records = records;
    this.datasets = datasets;
    this.snapshots = snapshots;
  }

  /** Records that a revert has started {@code reverted} with the content of {@code target}. */
  void addRevert(Dataset reverted, DatasetInfo target, LogTime time) {
    if (time.policy().recordsRevertTargets()) {
      records.put(createKey(reverted.name(), reverted.generation()), Target.of(target));
    }
    raiseVersion(time);
  }

  /** The version is a time, so it also exceeds those that a restore or recovery has lost. */
  void raiseVersion(LogTime time) {
    if (time.policy().recordsRevertTargets()) {
      records.put(CatalogKeys.REVERT_VERSION, Math.max(time.wallNanos(), getVersion() + 1));
    }
  }

  RevertedGenerations getRevertedGenerations(long knownVersion) {
    long version = getVersion();
    if (version <= knownVersion) {
      return new RevertedGenerations(version, List.of());
    }
    if (cachedGenerations.version() != version) {
      var entries = new ArrayList<RevertedGenerations.Entry>();
      datasets
          .listGenerationIds(name -> datasets.isRevertedAfter(name, 0))
          .forEach((name, datasetIds) -> entries.addAll(listEntries(name, datasetIds)));
      cachedGenerations = new RevertedGenerations(version, List.copyOf(entries));
    }
    return cachedGenerations;
  }

  /**
   * Counts the first rows of {@code dataset} that later reverts restored from a generation which
   * precedes a revert of release 0.4.0. No later release has written to such a generation.
   */
  long countRestoredLegacyRows(Dataset dataset) {
    String name = dataset.name();
    NavigableMap<Integer, Revert> reverts = readReverts(name);
    var settings = new RevertedSettingsTable(records);
    int lastLegacyRevert =
        reverts.descendingKeySet().stream()
            .filter(generation -> settings.findSettings(name, generation - 1).isEmpty())
            .findFirst()
            .orElse(0);
    long rowCount = dataset.getRowCount();
    int generation = dataset.generation();
    while (generation >= lastLegacyRevert) {
      Map.Entry<Integer, Revert> revert = reverts.floorEntry(generation);
      if (revert == null || revert.getKey() == lastLegacyRevert) {
        return 0;
      }
      rowCount = Math.min(rowCount, revert.getValue().rowCount());
      generation = revert.getValue().target().generation();
    }
    return rowCount;
  }

  private long getVersion() {
    return records
        .find(CatalogKeys.REVERT_VERSION, Long.class)
        .orElseGet(() ->
            records.listPrefix(CatalogKeys.LAST_REVERTS, Long.class).isEmpty()
                ? RevertedGenerations.NONE.version()
                : UPGRADE_VERSION);
  }

  private List<RevertedGenerations.Entry> listEntries(String name, List<ContentHash> datasetIds) {
    NavigableMap<Integer, Revert> reverts = readReverts(name);
    var entries = new ArrayList<RevertedGenerations.Entry>();
    for (ContentHash datasetId : datasetIds) {
      Dataset generation = datasets.getGeneration(datasetId);
      long frontier = findRetainedFrontier(reverts, generation.generation(), Target::frontier);
      long statedFrontier =
          findRetainedFrontier(reverts, generation.generation(), Target::getStatedFrontier);
      if (frontier < generation.sealedFrontier()
          || statedFrontier < generation.getStatedFrontier(datasets.getTime())) {
        String user = datasets.listStreamStops(List.of(datasetId)).stream().findAny().orElse(null);
        entries.add(new RevertedGenerations.Entry(name, datasetId, frontier, user, statedFrontier));
      }
    }
    return entries;
  }

  long countRetainedRows(String name, int generation) {
    return findRetainedBound(readReverts(name), generation, Revert::rowCount, 0);
  }

  private static long findRetainedFrontier(
      NavigableMap<Integer, Revert> reverts,
      int generation,
      ToLongFunction<Target> frontierReader) {
    return findRetainedBound(
        reverts,
        generation,
        revert -> frontierReader.applyAsLong(revert.target()),
        DatasetInfo.NO_FRONTIER);
  }

  /**
   * Follows the reverts from the last one back to {@code generation}, and returns their least
   * bound, or {@code skippedBound} if they skip that generation.
   */
  private static long findRetainedBound(
      NavigableMap<Integer, Revert> reverts,
      int generation,
      ToLongFunction<Revert> boundReader,
      long skippedBound) {
    long bound = Long.MAX_VALUE;
    Map.Entry<Integer, Revert> revert = reverts.lastEntry();
    while (revert != null && revert.getKey() > generation) {
      Target target = revert.getValue().target();
      if (target.generation() < generation) {
        return skippedBound;
      }
      bound = Math.min(bound, boundReader.applyAsLong(revert.getValue()));
      revert = reverts.floorEntry(target.generation());
    }
    return bound;
  }

  /** Returns each revert, by the generation that it started. */
  private NavigableMap<Integer, Revert> readReverts(String name) {
    var reverts = new TreeMap<Integer, Revert>();
    for (ContentHash snapshotId :
        records.listPrefix(CatalogKeys.REVERT_RESULTS.add(name), ContentHash.class)) {
      Snapshot result = snapshots.getSnapshot(snapshotId);
      DatasetInfo reverted = result.findDataset(name).orElseThrow();
      Target target =
          records
              .find(createKey(name, reverted.generation()), Target.class)
              .orElseGet(() -> findUnrecordedTarget(reverted, result.sealTime()));
      reverts.put(reverted.generation(), new Revert(target, reverted.statistics().rowCount()));
    }
    return reverts;
  }

  /** Releases before 0.6.0 stored no target. It is the newest earlier seal with equal content. */
  private Target findUnrecordedTarget(DatasetInfo reverted, long sealTime) {
    if (reverted.frontier() == DatasetInfo.NO_FRONTIER) {
      return Target.EMPTY;
    }
    return Stream.iterate(
            snapshots.listSnapshots(SNAPSHOT_PAGE_SIZE, sealTime, 0),
            page -> !page.isEmpty(),
            page -> snapshots.listSnapshots(SNAPSHOT_PAGE_SIZE, page.getLast().sealTime(), 0))
        .flatMap(List::stream)
        .flatMap(snapshot -> snapshot.findDataset(reverted.name()).stream())
        .filter(sealed ->
            sealed.generation() < reverted.generation()
                && sealed.chainHead().equals(reverted.chainHead())
                && sealed.frontier() <= reverted.frontier())
        .findFirst()
        .map(Target::of)
        .orElse(Target.EMPTY);
  }

  private static Key createKey(String name, int generation) {
    return CatalogKeys.REVERT_TARGETS.add(name).add(generation);
  }
}
