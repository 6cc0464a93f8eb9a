package io.fenceline.coordinator.backup;

import io.fenceline.coordinator.catalog.CatalogMachine;
import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.LeaseTable;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.BlobId;
import io.fenceline.core.BlobRef;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Directories;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.storage.RocksKeyValueStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A backup as one commit has left it. Not thread-safe. */
public abstract class CompleteBackup implements Closeable {
  private final BackupRepository repository;
  private final BackupSummary summary;

  CompleteBackup(BackupRepository repository, BackupSummary summary) {
    this.repository = repository;
    this.summary = summary;
  }

  public BackupSummary getSummary() {
    return summary;
  }

  /** Returns a local checkpoint of the group's state. */
  abstract Path fetchCheckpoint(GroupId groupId);

  abstract PackIndex openIndex(Path workDirectory) throws IOException;

  /** Returns the catalog's history, from its checkpoint if the summary has none. */
  GroupHistory readHistory() {
    GroupHistory history = summary.history();
    return history != null
        ? history
        : readCheckpoint(
            GroupId.CATALOG, store -> new LeaseTable(GroupId.CATALOG, store).getHistory());
  }

  /** Returns the ids of the first page of datasets. Each derives from a creation time. */
  List<ContentHash> readDatasetIds(ReceiptPolicy policy) {
    var page =
        (List<?>)
            readCheckpoint(
                GroupId.CATALOG,
                store ->
                    new CatalogMachine(store, policy)
                        .executeQuery(new CatalogQuery.ListDatasets()));
    return page.stream().map(dataset -> ((DatasetInfo) dataset).datasetId()).toList();
  }

  /** Returns whether its state references all of {@code blobs}. */
  boolean referencesBlobs(List<BlobRef> blobs, ReceiptPolicy policy) {
    return blobs.stream()
        .map(BlobRef::blobId)
        .collect(Collectors.groupingBy(BlobId::groupId))
        .entrySet()
        .stream()
        .allMatch(group ->
            readCheckpoint(
                group.getKey(),
                store ->
                    new BlobLedger(store, new LeaseTable(group.getKey(), store), policy)
                            .findCommittedBlobs(group.getValue())
                            .size()
                        == group.getValue().size()));
  }

  <T> T readCheckpoint(GroupId groupId, Function<KeyValueStore, T> reader) {
    Path workDirectory = repository.getLocalDirectory().getWorkDirectory().resolve("check");
    try (var store = new RocksKeyValueStore(workDirectory, fetchCheckpoint(groupId))) {
      return reader.apply(store);
    } finally {
      Directories.deleteRecursively(workDirectory);
    }
  }

  @Override
  public String toString() {
    return repository.toString();
  }
}
