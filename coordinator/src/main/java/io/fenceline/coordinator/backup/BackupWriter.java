package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.RestoreBarrier;
import io.fenceline.cluster.blob.BlobBatches;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Codec;
import io.fenceline.core.Directories;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.raft.GetLogCutoffs;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.raft.storage.StorageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Copies a running cluster's metadata and blobs into a directory, reusing the blobs of the backup
 * that it replaces. That backup stays valid until the new one is complete.
 *
 * <p>Invariant: the catalog is copied last, so it has the inputs of every copied publication.
 */
public final class BackupWriter {
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final int CONCURRENT_BATCH_COUNT = 4;

  /** Each backup reads this much of the earlier one again, unless it verifies all. */
  private static final long SAMPLED_BYTE_COUNT = 1 << 30;

  private final NodeContext context;
  private final BlobClient blobs;
  private final BackupDirectory backup;
  private final long startTime;

  public BackupWriter(NodeContext context, BackupDirectory backup) {
    this.context = context;
    this.backup = backup;
    blobs = new BlobClient(context);
    startTime = context.getTimeSource().getWallNanos();
  }

  public BackupDirectory.Summary writeBackup() throws IOException {
    return writeBackup(false);
  }

  /**
   * With {@code verifiesAll}, it reads all blobs of the earlier backup, and replaces corrupt ones.
   */
  public BackupDirectory.Summary writeBackup(boolean verifiesAll) throws IOException {
    if (!new RestoreBarrier(context).isOpen()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "A restore is unfinished. Repeat 'cluster restore' before a backup");
    }
    try (FileChannel _ = lockDirectory()) {
      GroupHistory history =
          context.getGroupClient().call(new GetGroupStatus(GroupId.CATALOG)).history();
      checkReplaceable(history);
      Files.createDirectories(backup.getBlobDirectory());
      try (var stored = new BackupBlobs(backup.getBlobDirectory(), backup.getWorkDirectory())) {
        stored.verifyPacks(verifiesAll ? Long.MAX_VALUE : SAMPLED_BYTE_COUNT);
        return copyGroups(stored, history);
      } finally {
        Directories.deleteRecursively(backup.getWorkDirectory());
      }
    }
  }

  private BackupDirectory.Summary copyGroups(BackupBlobs stored, GroupHistory history)
      throws IOException {
    Long earlierTime =
        Files.exists(backup.getSummaryFile()) ? backup.readSummary().startTime() : null;
    for (GroupId groupId : context.getConfig().listGroupIds().reversed()) {
      copyGroup(
          groupId, earlierTime == null ? null : backup.getCheckpoint(earlierTime, groupId), stored);
    }
    stored.finishPacks();
    DurableFiles.syncPath(backup.getStateDirectory());
    var summary =
        new BackupDirectory.Summary(
            BackupDirectory.FORMAT_VERSION,
            startTime,
            context.getConfig().gateShardCount(),
            stored.getUsedCount(),
            stored.getUsedByteCount(),
            history);
    DurableFiles.writeAtomically(
        backup.getSummaryFile(), Codec.toJson(summary).getBytes(StandardCharsets.UTF_8));
    stored.deleteUnusedPacks();
    deleteEarlierCheckpoints();
    return summary;
  }

  private void checkReplaceable(GroupHistory history) throws IOException {
    if (Files.exists(backup.getSummaryFile())) {
      BackupDirectory.Summary summary = backup.readSummary();
      GroupHistory backupHistory = backup.readHistory(summary);
      if (!history.isDescendantOf(backupHistory)
          || (!history.firstTokens().equals(backupHistory.firstTokens())
              && (lacksCutoff(history, backupHistory) || hasLostEntriesOf(summary)))
          || (summary.history() == null && !hasDatasetsOf(summary))) {
        throw new FencelineException(
            ErrorCode.ALREADY_EXISTS,
            "%s holds a backup of another cluster, or of writes that this cluster has lost, or it precedes a restore or forced recovery by an earlier release. Back up into another directory, or delete that backup first"
                .formatted(backup.path()));
      }
    }
  }

  /** Returns whether the first epoch after {@code backupHistory} precedes release 0.5.0. */
  private boolean lacksCutoff(GroupHistory history, GroupHistory backupHistory) {
    int cutoffCount =
        context.getGroupClient().call(new GetLogCutoffs(GroupId.CATALOG)).wallTimes().size();
    return history.firstTokens().size() - backupHistory.firstTokens().size() > cutoffCount;
  }

  private boolean hasLostEntriesOf(BackupDirectory.Summary summary) {
    return summary.gateShardCount() != context.getConfig().gateShardCount()
        || context.getConfig().listGroupIds().stream()
            .anyMatch(groupId ->
                backup.readCheckpoint(
                    summary,
                    groupId,
                    context.getGroupClient().call(new GetLogCutoffs(groupId))::dropsEntriesOf));
  }

  /** Identifies the cluster of a backup from before release 0.5.0, which has no history id. */
  private boolean hasDatasetsOf(BackupDirectory.Summary summary) {
    return context
        .getGroupClient()
        .call(
            new CatalogQuery.HasGenerations(
                backup.readDatasetIds(summary, ReceiptPolicy.of(context))));
  }

  private FileChannel lockDirectory() throws IOException {
    Files.createDirectories(
        backup.path(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Path lockFile = backup.getLockFile();
    if (!Files.exists(lockFile) && !RaftDirectory.listFiles(backup.path()).isEmpty()) {
      throw new FencelineException(
          ErrorCode.INVALID_ARGUMENT, backup.path() + " is neither empty nor a backup");
    }
    FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  /**
   * The first attempt can take hours, so it skips the blobs that are retired meanwhile. A later one
   * takes a newer checkpoint, copies only what is new, and has the stores keep that.
   */
  private void copyGroup(GroupId groupId, @Nullable Path earlierCheckpoint, BackupBlobs stored)
      throws IOException {
    Path checkpoint = backup.getCheckpoint(startTime, groupId);
    Path previousAttempt = checkpoint.resolveSibling("previous-" + groupId);
    Path sharedCheckpoint = earlierCheckpoint;
    for (int attemptCount = 1; ; attemptCount++) {
      var retirement = new AtomicReference<FencelineException>();
      boolean isDownloading = false;
      try (var download =
          new CheckpointDownload(context, groupId, /* holdsBlobs= */ attemptCount > 1)) {
        Directories.deleteRecursively(checkpoint);
        isDownloading = true;
        download.downloadFiles(checkpoint, sharedCheckpoint);
        isDownloading = false;
        BackupDirectory.processBlobs(
            checkpoint,
            backup.getWorkDirectory(),
            context,
            groupId,
            page -> copyBlobs(page, stored, retirement::set));
        if (retirement.get() == null) {
          return;
        }
        Directories.deleteRecursively(previousAttempt);
        sharedCheckpoint = Files.move(checkpoint, previousAttempt);
        throw retirement.get();
      } catch (StorageException e) {
        // A table that is shared with the earlier backup can have been damaged there.
        if (!e.isCorruption() || sharedCheckpoint == null || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        sharedCheckpoint = null;
      } catch (FencelineException e) {
        boolean isTransient =
            e.equals(retirement.get())
                || e.getErrorCode() == ErrorCode.BLOB_UNAVAILABLE
                || e.getErrorCode() == ErrorCode.TIMEOUT
                || (isDownloading && e.getErrorCode() == ErrorCode.UNAVAILABLE);
        if (!isTransient || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void copyBlobs(
      List<BlobRef> page, BackupBlobs stored, Consumer<FencelineException> onRetired)
      throws IOException {
    Iterator<Map<BlobRef, byte[]>> batches =
        BlobBatches.splitBlobs(
                page.stream().filter(blob -> !stored.markUsed(blob)).toList(), BlobRef::byteCount)
            .stream()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_BATCH_COUNT, batch -> readBlobs(batch, onRetired)))
            .iterator();
    while (batches.hasNext()) {
      for (Map.Entry<BlobRef, byte[]> blob : batches.next().entrySet()) {
        stored.addBlob(blob.getKey(), blob.getValue());
      }
    }
  }

  /** Leaves out the blobs that are retired. Any other missing one fails the attempt. */
  private Map<BlobRef, byte[]> readBlobs(
      List<BlobRef> batch, Consumer<FencelineException> onRetired) {
    try {
      Iterator<byte[]> contents = blobs.readAll(batch).iterator();
      Map<BlobRef, byte[]> blobContents = new LinkedHashMap<>();
      batch.forEach(blob -> blobContents.put(blob, contents.next()));
      return blobContents;
    } catch (FencelineException e) {
      if (!e.getErrorCode().isMissingBlob()) {
        throw e;
      }
      List<BlobRef> committed =
          context
              .getGroupClient()
              .call(
                  new FencingProtocol.FindCommittedBlobs(
                      batch.getFirst().blobId().groupId(),
                      batch.stream().map(BlobRef::blobId).toList()));
      if (committed.size() == batch.size()) {
        throw e;
      }
      onRetired.accept(e);
      return committed.isEmpty() ? Map.of() : readBlobs(committed, onRetired);
    }
  }

  private void deleteEarlierCheckpoints() {
    for (Path checkpoint : RaftDirectory.listFiles(backup.getStateDirectory())) {
      if (!checkpoint.getFileName().toString().startsWith(startTime + "-")) {
        Directories.deleteRecursively(checkpoint);
      }
    }
  }
}
