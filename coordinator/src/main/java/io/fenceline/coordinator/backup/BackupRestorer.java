package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.RestoreBarrier;
import io.fenceline.cluster.blob.BlobPlacement;
import io.fenceline.coordinator.lease.TierKeys;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Directories;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.StoreProtocol.CopyBlob;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.protocol.tier.TierMetrics;
import io.fenceline.raft.storage.GroupSeeder;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.raft.storage.StorageException;
import io.fenceline.transport.Address;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.stream.Gatherers;

/** Loads a backup into a new cluster, through one coordinator's data directory. Safe to repeat. */
public final class BackupRestorer {
  private static final String MARKER_PREFIX = "restoring-";
  private static final int MAX_PENDING_BLOB_COUNT = 256;
  private static final int MAX_PENDING_BYTE_COUNT = 2 * BlobRef.MAX_BYTE_COUNT;

  private final BackupDirectory backup;
  private final BackupDirectory.Summary summary;
  private final ClusterConfig config;
  private final Path dataDirectory;

  public BackupRestorer(BackupDirectory backup, ClusterConfig config, Path dataDirectory)
      throws IOException {
    this.backup = backup;
    this.config = config;
    this.dataDirectory = dataDirectory;
    summary = backup.readSummary();
    if (summary.gateShardCount() != config.gateShardCount()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The backup has %d gate shards, but the cluster has %d"
              .formatted(summary.gateShardCount(), config.gateShardCount()));
    }
  }

  /** Refuses a coordinator's data directory whose blobs have not all been restored. */
  public static void checkNoUnfinishedRestore(Path dataDirectory) {
    Optional<Path> file = findMarkerFile(dataDirectory);
    if (file.isPresent()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "A restore is unfinished. Repeat 'cluster restore', or delete %s to start without the missing blobs"
              .formatted(file.get()));
    }
  }

  /** Reports an unfinished restore of the coordinator's data directory, for which workers wait. */
  public static void registerMetric(NodeContext context) {
    findMarkerFile(context.getDataDirectory())
        .ifPresent(file ->
            context
                .getMetrics()
                .registerGauge(RestoreBarrier.METRIC, () -> Files.exists(file) ? 1 : 0));
  }

  private static Optional<Path> findMarkerFile(Path dataDirectory) {
    return Files.isDirectory(dataDirectory)
        ? RaftDirectory.listFiles(dataDirectory).stream()
            .filter(file -> file.getFileName().toString().startsWith(MARKER_PREFIX))
            .findFirst()
        : Optional.empty();
  }

  /**
   * Returns whether an unfinished restore has created the data directory, from this backup or from
   * the one that the backed-up cluster was restored from.
   */
  public boolean isMetadataRestored() {
    return Files.exists(getMarkerFile(dataDirectory))
        || (summary.history() != null
            && Files.exists(
                dataDirectory.resolve(MARKER_PREFIX + summary.history().getHistoryId())));
  }

  /** Creates the data directory atomically. The other coordinators copy it when they start. */
  public void restoreMetadata() throws IOException {
    Path workDirectory = getWorkDirectory();
    Directories.deleteRecursively(workDirectory);
    var directory = new RaftDirectory(workDirectory);
    List<Address> members =
        config.coordinators().stream().map(ClusterConfig.Coordinator::address).toList();
    for (GroupId groupId : config.listGroupIds()) {
      try {
        GroupSeeder.seedGroup(
            directory,
            groupId,
            getCheckpoint(groupId),
            TierKeys::deleteTables,
            members,
            summary.startTime());
      } catch (StorageException e) {
        throw new FencelineException(
            e.isCorruption() ? ErrorCode.CORRUPT_DATA : ErrorCode.UNAVAILABLE,
            "Cannot restore %s: %s".formatted(getCheckpoint(groupId), e.getMessage()),
            e);
      }
    }
    Files.createFile(getMarkerFile(workDirectory));
    RaftDirectory.syncTree(workDirectory);
    Files.move(workDirectory, dataDirectory);
    DurableFiles.syncPath(dataDirectory.resolve(".."));
  }

  /** Writes every referenced blob to the running cluster's stores, and so ends the restore. */
  public void restoreBlobs(NodeContext context) throws IOException {
    if (!Files.exists(getMarkerFile(dataDirectory))
        && summary.history() != null
        && !context
            .getGroupClient()
            .call(new GetGroupStatus(GroupId.CATALOG))
            .history()
            .isDescendantOf(summary.history())) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "%s is a backup of another restore. Repeat 'cluster restore' with the backup that it began with"
              .formatted(backup.path()));
    }
    List<NodeInfo> stores =
        context.getGroupClient().call(new ListNodes(NodeRole.STORE)).stream()
            .filter(NodeStatus::isUp)
            .map(NodeStatus::node)
            .toList();
    try (var stored = new BackupBlobs(backup.getBlobDirectory(), getWorkDirectory())) {
      for (GroupId groupId : config.listGroupIds()) {
        BackupDirectory.processBlobs(
            getCheckpoint(groupId),
            getWorkDirectory(),
            context,
            groupId,
            page -> restorePage(page, stored, stores, context));
      }
    } finally {
      Directories.deleteRecursively(getWorkDirectory());
    }
    Files.delete(findMarkerFile(dataDirectory).orElseThrow());
    DurableFiles.syncPath(dataDirectory);
  }

  /** Many blobs share each fsync of a store. */
  private void restorePage(
      List<BlobRef> page, BackupBlobs stored, List<NodeInfo> stores, NodeContext context) {
    var bytePermits = new Semaphore(MAX_PENDING_BYTE_COUNT, true);
    page.stream()
        .map(blob ->
            Map.entry(
                blob,
                stored
                    .findBlob(blob.contentHash())
                    .orElseThrow(() -> createMissingBlobError(blob))))
        .gather(
            Gatherers.mapConcurrent(
                MAX_PENDING_BLOB_COUNT,
                entry -> {
                  BlobRef blob = entry.getKey();
                  bytePermits.acquireUninterruptibly(blob.byteCount());
                  try {
                    byte[] content =
                        BackupPack.readEntry(entry.getValue().file(), entry.getValue().entry())
                            .orElseThrow(() -> createMissingBlobError(blob));
                    restoreBlob(blob, content, stores, context);
                    return blob;
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  } finally {
                    bytePermits.release(blob.byteCount());
                  }
                }))
        .forEach(_ -> {});
  }

  private FencelineException createMissingBlobError(BlobRef blob) {
    return new FencelineException(
        ErrorCode.CORRUPT_DATA,
        "Blob %s is missing or corrupt in %s"
            .formatted(blob.contentHash(), backup.getBlobDirectory()));
  }

  private void restoreBlob(
      BlobRef blob, byte[] content, List<NodeInfo> stores, NodeContext context) {
    List<NodeInfo> targets = BlobPlacement.selectStores(blob.blobId(), stores, config.copyCount());
    if (targets.size() < config.copyCount()) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "Stores are up in %d of %d failure domains; start the others and repeat the restore"
              .formatted(targets.size(), config.copyCount()));
    }
    var request = new CopyBlob(blob.blobId(), Payload.of(content));
    long startNanos = System.nanoTime();
    while (true) {
      try {
        targets.stream()
            .map(store -> context.getTransport().send(store.address(), request))
            .toList()
            .forEach(Futures::await);
        return;
      } catch (FencelineException e) {
        if (e.getErrorCode() != ErrorCode.DISK_FULL
            || !TierMetrics.canAwaitSpace(
                context.getNodeDirectory().getNodes(NodeRole.STORE),
                System.nanoTime() - startNanos)) {
          throw e;
        }
        Futures.sleep(Duration.ofMillis(200));
      }
    }
  }

  private Path getCheckpoint(GroupId groupId) {
    return backup.getCheckpoint(summary.startTime(), groupId);
  }

  private Path getWorkDirectory() {
    return dataDirectory.resolveSibling(".restore");
  }

  private Path getMarkerFile(Path directory) {
    return directory.resolve(MARKER_PREFIX + summary.startTime());
  }
}
