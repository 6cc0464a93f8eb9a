package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.RestoreBarrier;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Codec;
import io.fenceline.core.Directories;
import io.fenceline.core.DurableFiles;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.AdminProtocol.DeleteExport;
import io.fenceline.protocol.admin.AdminProtocol.ExportState;
import io.fenceline.protocol.admin.AdminProtocol.ReadExport;
import io.fenceline.protocol.admin.AdminProtocol.StateExport;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.raft.GetLogCutoffs;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.transport.Payload;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Copies a running cluster's metadata and blobs into a directory, reusing the blobs of the backup
 * that it replaces. That backup stays valid until the new one is complete.
 *
 * <p>Invariant: the catalog is copied last, so it has the inputs of every copied publication.
 */
public final class BackupWriter {
  private static final int MAX_ATTEMPT_COUNT = 20;

  private final NodeContext context;
  private final BlobClient blobs;
  private final BackupDirectory backup;
  private final long startTime;
  private final Map<Path, Integer> blobByteCounts = new ConcurrentHashMap<>();

  public BackupWriter(NodeContext context, BackupDirectory backup) {
    this.context = context;
    this.backup = backup;
    blobs = new BlobClient(context);
    startTime = context.getTimeSource().getWallNanos();
  }

  public BackupDirectory.Summary writeBackup() throws IOException {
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
      for (GroupId groupId : context.getConfig().listGroupIds().reversed()) {
        copyGroup(groupId);
      }
      DurableFiles.syncPath(backup.getStateDirectory());
      var summary =
          new BackupDirectory.Summary(
              BackupDirectory.FORMAT_VERSION,
              startTime,
              context.getConfig().gateShardCount(),
              blobByteCounts.size(),
              blobByteCounts.values().stream().mapToLong(Integer::longValue).sum(),
              history);
      DurableFiles.writeAtomically(
          backup.getSummaryFile(), Codec.toJson(summary).getBytes(StandardCharsets.UTF_8));
      deleteUnusedFiles();
      return summary;
    }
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
   * Takes a newer checkpoint whenever a compaction has retired a blob that is not yet copied, or
   * the exporting coordinator has died.
   */
  private void copyGroup(GroupId groupId) throws IOException {
    Path checkpoint = backup.getCheckpoint(startTime, groupId);
    for (int attemptCount = 1; ; attemptCount++) {
      boolean isDownloading = false;
      try {
        StateExport export = context.getGroupClient().call(new ExportState(groupId));
        isDownloading = true;
        downloadCheckpoint(export, checkpoint);
        isDownloading = false;
        BackupDirectory.processBlobs(
            checkpoint, backup.getWorkDirectory(), context, groupId, this::copyBlob);
        return;
      } catch (FencelineException e) {
        boolean isTransient =
            e.getErrorCode().isMissingBlob()
                || e.getErrorCode() == ErrorCode.TIMEOUT
                || (isDownloading && e.getErrorCode() == ErrorCode.UNAVAILABLE);
        if (!isTransient || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void downloadCheckpoint(StateExport export, Path checkpoint) throws IOException {
    Directories.deleteRecursively(checkpoint);
    Files.createDirectories(checkpoint);

    for (String fileName : export.fileNames()) {
      downloadFile(export, fileName, checkpoint.resolve(Path.of(fileName).getFileName()));
    }
    DurableFiles.syncPath(checkpoint);
    context
        .getTransport()
        .call(export.address(), new DeleteExport(export.groupId(), export.exportId()));
  }

  private void downloadFile(StateExport export, String fileName, Path file) throws IOException {
    try (OutputStream output = Files.newOutputStream(file)) {
      Payload chunk;
      do {
        chunk =
            context
                .getTransport()
                .call(
                    export.address(),
                    new ReadExport(
                        export.groupId(), export.exportId(), fileName, Files.size(file)));
        chunk.writeTo(output);
      } while (chunk.getByteCount() > 0);
    }
    DurableFiles.syncPath(file);
  }

  private void copyBlob(BlobRef blob) throws IOException {
    Path file = backup.getBlobFile(blob);
    if (!blobByteCounts.containsKey(file) && backup.readBlob(blob).isEmpty()) {
      DurableFiles.writeAtomically(file, blobs.read(blob));
    }
    blobByteCounts.put(file, blob.byteCount());
  }

  private void deleteUnusedFiles() throws IOException {
    for (Path file : RaftDirectory.listFiles(backup.getBlobDirectory())) {
      if (!blobByteCounts.containsKey(file)) {
        Files.delete(file);
      }
    }
    for (Path checkpoint : RaftDirectory.listFiles(backup.getStateDirectory())) {
      if (!checkpoint.getFileName().toString().startsWith(startTime + "-")) {
        Directories.deleteRecursively(checkpoint);
      }
    }
  }
}
