package io.fenceline.protocol.catalog;

import io.fenceline.core.ContentHash;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Sealed datasets. The id hashes their identities, chain heads and frontiers. A dataset's versions
 * in the snapshot are those with an ordinal below its row count here.
 *
 * @param sealTime when it was last sealed
 */
public record Snapshot(ContentHash snapshotId, long sealTime, List<DatasetInfo> datasets) {
  /** Returns the id of the snapshot of {@code infos}, which are in order of name. */
  public static ContentHash computeId(List<DatasetInfo> infos) {
    return ContentHash.of(
        infos.stream()
            .map(Snapshot::formatIdLine)
            .collect(Collectors.joining("\n", "snapshot\n", "")));
  }

  public int countColumns() {
    return datasets.stream().mapToInt(dataset -> dataset.schema().columns().size()).sum();
  }

  public Snapshot withoutSchemas() {
    return new Snapshot(
        snapshotId, sealTime, datasets.stream().map(DatasetInfo::withoutSchema).toList());
  }

  public Optional<DatasetInfo> findDataset(String name) {
    return datasets.stream().filter(dataset -> dataset.name().equals(name)).findFirst();
  }

  private static String formatIdLine(DatasetInfo info) {
    String line = info.datasetId() + " " + info.chainHead() + " " + info.frontier();
    return info.statedFrontier() == null ? line : line + " " + info.statedFrontier();
  }
}
