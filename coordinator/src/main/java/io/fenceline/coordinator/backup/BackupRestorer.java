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
import io.fenceline.protocol.blob.StoreProtocol.FindBlobs;
import io.fenceline.protocol.cluster.ClusterConfig;
import io.fenceline.protocol.cluster.MembershipProtocol.ListNodes;
import io.fenceline.protocol.cluster.MembershipProtocol.NodeStatus;
import io.fenceline.protocol.cluster.NodeInfo;
import io.fenceline.protocol.cluster.NodeRole;
import io.fenceline.raft.storage.GroupSeeder;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.raft.storage.StorageException;
import io.fenceline.transport.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads a backup into a new cluster, through one coordinator's data directory. Safe to repeat. */
public final class BackupRestorer {
  private static final String MARKER_PREFIX = "restoring-";
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupRestorer.class);
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RETRY_BACKOFF = Duration.ofSeconds(1);

  private final CompleteBackup backup;
  private final BackupSummary summary;
  private final ClusterConfig config;
  private final Path dataDirectory;

  public BackupRestorer(CompleteBackup backup, ClusterConfig config, Path dataDirectory) {
    this.backup = backup;
    this.config = config;
    this.dataDirectory = dataDirectory;
    summary = backup.getSummary();
    if (summary.gateShardCount() != config.gateShardCount()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT,
          "The backup has %d gate shards, but the cluster has %d"
              .formatted(summary.gateShardCount(), config.gateShardCount()));
    }
  }

  public static boolean hasUnfinishedRestore(Path dataDirectory) {
    return findMarkerFile(dataDirectory).isPresent();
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

  /** Refuses a data directory whose unfinished restore began with another backup. */
  public void checkNoOtherRestore() {
    Optional<Path> file = findMarkerFile(dataDirectory);
    if (file.isPresent()) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "The unfinished restore began with another backup than the one in %s. Repeat 'cluster restore' with a copy of that backup, restore into a new --dir, or delete %s and run 'cluster up' to start without the missing blobs"
              .formatted(backup, file.get()));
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
            backup.fetchCheckpoint(groupId),
            TierKeys::deleteTables,
            members,
            summary.startTime());
      } catch (StorageException e) {
        throw new FencelineException(
            e.isCorruption() ? ErrorCode.CORRUPT_DATA : ErrorCode.UNAVAILABLE,
            "Cannot restore %s: %s".formatted(backup.fetchCheckpoint(groupId), e.getMessage()),
            e);
      }
    }
    Files.createFile(getMarkerFile(workDirectory));
    RaftDirectory.syncTree(workDirectory);
    Files.move(workDirectory, dataDirectory);
    DurableFiles.syncPath(dataDirectory.resolve(".."));
  }

  /**
   * Writes every referenced blob to the running cluster's stores, and so ends the restore. If the
   * backup lacks some, it writes all others and then throws {@code CORRUPT_DATA}.
   *
   * @param readinessListener runs before that, once the stores can answer every read
   */
  public void restoreBlobs(NodeContext context, Runnable readinessListener) throws IOException {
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
              .formatted(backup));
    }
    List<NodeInfo> stores = listUpStores(context).stream().map(NodeStatus::node).toList();
    checkDomainCount(stores, config.copyCount());
    List<BlobRef> missingBlobs = new ArrayList<>();
    try (PackIndex index = backup.openIndex(getWorkDirectory());
        var _ = new DemandRestorer(context, index, stores)) {
      readinessListener.run();
      var restorer = new BlobRestorer(context, index);
      for (GroupId groupId : config.listGroupIds()) {
        CheckpointBlobs.processBlobs(
            backup.fetchCheckpoint(groupId),
            getWorkDirectory(),
            context,
            groupId,
            page -> missingBlobs.addAll(restorePage(page, restorer, context)));
      }
    } finally {
      Directories.deleteRecursively(getWorkDirectory());
    }
    Path markerFile = findMarkerFile(dataDirectory).orElseThrow();
    checkNoneMissing(missingBlobs, markerFile);
    Files.delete(markerFile);
    DurableFiles.syncPath(dataDirectory);
  }

  /**
   * Returns the blobs that are missing or corrupt in the backup. While a store or its disk is down,
   * a blob gets as many copies as a write does, and repair adds the rest.
   */
  private List<BlobRef> restorePage(
      List<BlobRef> page, BlobRestorer restorer, NodeContext context) {
    Long firstFailureNanos = null;
    while (true) {
      try {
        List<NodeInfo> stores = selectWritableStores(listUpStores(context));
        checkDomainCount(stores, config.getMinCopyCount());
        return restorer.restoreBlobs(selectTargets(page, stores, context));
      } catch (FencelineException e) {
        if (!e.getErrorCode().isRetryable() || e.getErrorCode() == ErrorCode.DISK_FULL) {
          throw e;
        }
        if (firstFailureNanos == null) {
          LOGGER.warn(
              "The restore retries for {} s: {}", RETRY_TIMEOUT.toSeconds(), e.getMessage());
          firstFailureNanos = System.nanoTime();
        } else if (System.nanoTime() - firstFailureNanos > RETRY_TIMEOUT.toNanos()) {
          throw e;
        }
        Futures.sleep(RETRY_BACKOFF);
      }
    }
  }

  static List<NodeInfo> selectWritableStores(List<NodeStatus> upStores) {
    return upStores.stream()
        .filter(store -> !NodeStatus.hasFailedDisk(store.metrics()))
        .map(NodeStatus::node)
        .toList();
  }

  private static List<NodeStatus> listUpStores(NodeContext context) {
    return context.getGroupClient().call(new ListNodes(NodeRole.STORE)).stream()
        .filter(NodeStatus::isUp)
        .toList();
  }

  private static void checkDomainCount(List<NodeInfo> stores, int minCount) {
    long count = stores.stream().map(NodeInfo::failureDomain).distinct().count();
    if (count < minCount) {
      throw new FencelineException(
          ErrorCode.UNAVAILABLE,
          "Stores are up in %d of %d failure domains; start the others and repeat the restore"
              .formatted(count, minCount));
    }
  }

  /** Omits the copies that an earlier attempt or a read has restored. */
  private Map<BlobRef, List<NodeInfo>> selectTargets(
      List<BlobRef> page, List<NodeInfo> stores, NodeContext context) {
    Map<NodeInfo, List<BlobRef>> blobsByStore = new HashMap<>();
    for (BlobRef blob : BlobRestorer.selectStoredBlobs(context, page)) {
      BlobPlacement.selectStores(blob.blobId(), stores, config.copyCount())
          .forEach(store -> blobsByStore.computeIfAbsent(store, _ -> new ArrayList<>()).add(blob));
    }
    Map<BlobRef, List<NodeInfo>> storesByBlob = new HashMap<>();
    blobsByStore.forEach((store, blobs) -> {
      // A store refuses this lookup while its disk is stalled.
      List<Long> fingerprints =
          context
              .getTransport()
              .send(
                  store.address(),
                  new FindBlobs(store.nodeId(), blobs.stream().map(BlobRef::blobId).toList()))
              .exceptionally(_ -> Collections.nCopies(blobs.size(), FindBlobs.NO_COPY))
              .join();
      for (int index = 0; index < blobs.size(); index++) {
        if (fingerprints.get(index) == FindBlobs.NO_COPY) {
          storesByBlob.computeIfAbsent(blobs.get(index), _ -> new ArrayList<>()).add(store);
        }
      }
    });
    return storesByBlob;
  }

  private void checkNoneMissing(List<BlobRef> missingBlobs, Path markerFile) throws IOException {
    Path listFile = dataDirectory.resolveSibling("missing-blobs.txt");
    Files.deleteIfExists(listFile);
    if (!missingBlobs.isEmpty()) {
      Files.write(
          listFile,
          missingBlobs.stream().map(blob -> blob.blobId() + " " + blob.contentHash()).toList());
      throw new FencelineException(
          ErrorCode.CORRUPT_DATA,
          "The restore has copied all but %d of the blobs, which are missing or corrupt in %s. %s lists them. Repeat 'cluster restore' with an intact copy of the backup, or delete %s and run 'cluster up' to start without them"
              .formatted(missingBlobs.size(), backup, listFile, markerFile));
    }
  }

  private Path getWorkDirectory() {
    return dataDirectory.resolveSibling(".restore");
  }

  private Path getMarkerFile(Path directory) {
    return directory.resolve(MARKER_PREFIX + summary.startTime());
  }
}
