package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.catalog.CatalogMachine;
import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.LeaseTable;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Codec;
import io.fenceline.core.ContentHash;
import io.fenceline.core.Directories;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.DatasetInfo;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.raft.storage.RocksKeyValueStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The layout of a backup; see docs/formats/coordinator.md. */
public record BackupDirectory(Path path) {
  static final int FORMAT_VERSION = 2;

  private static final int BLOB_PAGE_SIZE = 10_000;

  /**
   * The content of {@code backup.json}, which is written last.
   *
   * @param history the catalog's; null before release 0.5.0
   */
  public record Summary(
      int formatVersion,
      long startTime,
      int gateShardCount,
      long blobCount,
      long blobByteCount,
      @Nullable GroupHistory history) {}

  /** Copies some blobs. */
  interface PageAction {
    void processPage(List<BlobRef> blobs) throws IOException;
  }

  public Summary readSummary() throws IOException {
    if (!Files.exists(getSummaryFile())) {
      throw new FencelineException(
          ErrorCode.NOT_FOUND,
          "%s holds no complete backup: backup.json is missing".formatted(path));
    }
    Summary summary = Codec.fromJson(Files.readString(getSummaryFile()), Summary.class);
    if (summary.formatVersion() < 1 || summary.formatVersion() > FORMAT_VERSION) {
      throw new FencelineException(
          ErrorCode.UNSUPPORTED_FORMAT,
          "Backup %s has format_version=%d; this release reads 1 to %d"
              .formatted(path, summary.formatVersion(), FORMAT_VERSION));
    }
    return summary;
  }

  /** Keeps a writer from replacing the backup until the result is closed. Needs no write access. */
  public Closeable lockForReading() throws IOException {
    if (!Files.exists(getLockFile())) {
      // A writer refuses a backup without this file.
      return () -> {};
    }
    FileChannel channel = FileChannel.open(getLockFile());
    if (!tryLockShared(channel)) {
      channel.close();
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The backup in %s is being written. Repeat the restore once 'cluster backup' has ended"
              .formatted(path));
    }
    return channel;
  }

  private static boolean tryLockShared(FileChannel channel) throws IOException {
    try {
      return channel.tryLock(0, Long.MAX_VALUE, true) != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  Path getLockFile() {
    return path.resolve("backup.lock");
  }

  /** Returns the catalog's history, from its checkpoint if {@code summary} has none. */
  GroupHistory readHistory(Summary summary) {
    if (summary.history() != null) {
      return summary.history();
    }
    return readCheckpoint(
        summary, GroupId.CATALOG, store -> new LeaseTable(GroupId.CATALOG, store).getHistory());
  }

  /** Returns the ids of the first page of datasets. Each derives from a creation time. */
  List<ContentHash> readDatasetIds(Summary summary, ReceiptPolicy policy) {
    var page =
        (List<?>)
            readCheckpoint(
                summary,
                GroupId.CATALOG,
                store ->
                    new CatalogMachine(store, policy)
                        .executeQuery(new CatalogQuery.ListDatasets()));
    return page.stream().map(dataset -> ((DatasetInfo) dataset).datasetId()).toList();
  }

  <T> T readCheckpoint(Summary summary, GroupId groupId, Function<KeyValueStore, T> reader) {
    try (var store =
        new RocksKeyValueStore(
            new RaftDirectory(getWorkDirectory()).getStateDirectory(groupId),
            getCheckpoint(summary.startTime(), groupId))) {
      return reader.apply(store);
    } finally {
      Directories.deleteRecursively(getWorkDirectory());
    }
  }

  Path getWorkDirectory() {
    return path.resolve("work");
  }

  Path getSummaryFile() {
    return path.resolve("backup.json");
  }

  Path getBlobDirectory() {
    return path.resolve("blobs");
  }

  Path getStateDirectory() {
    return path.resolve("state");
  }

  /** Returns a group's checkpoint in the complete backup, if there is one. */
  @Nullable Path findCompleteCheckpoint(GroupId groupId) throws IOException {
    return Files.exists(getSummaryFile())
        ? getCheckpoint(readSummary().startTime(), groupId)
        : null;
  }

  Path getCheckpoint(long startTime, GroupId groupId) {
    return getStateDirectory().resolve(startTime + "-" + groupId);
  }

  /** Verifies a checkpoint, and passes the blobs that it references to {@code action}. */
  static void processBlobs(
      Path checkpoint, Path workDirectory, NodeContext context, GroupId groupId, PageAction action)
      throws IOException {
    Path stateDirectory =
        new RaftDirectory(workDirectory.resolve("state")).getStateDirectory(groupId);
    try (var store = new RocksKeyValueStore(stateDirectory, checkpoint)) {
      var ledger = new BlobLedger(store, new LeaseTable(groupId, store), ReceiptPolicy.of(context));
      List<BlobRef> page = ledger.listCommittedBlobs(null, BLOB_PAGE_SIZE);
      while (!page.isEmpty()) {
        action.processPage(page);
        page = ledger.listCommittedBlobs(page.getLast().blobId(), BLOB_PAGE_SIZE);
      }
    } finally {
      Directories.deleteRecursively(stateDirectory);
    }
  }
}
