package io.fenceline.coordinator.backup;

import io.fenceline.raft.state.HistoryPosition;
import io.fenceline.raft.ContainsPosition;
import java.util.List;
import java.util.ArrayList;
import java.util.Objects;
import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.RestoreBarrier;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.cluster.catalog.CatalogClient;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.Codec;
import io.fenceline.core.Directories;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.BackupState;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.RegistryEntry;
import io.fenceline.raft.GetLogCutoffs;
import io.fenceline.raft.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a running cluster's metadata and blobs into a repository, reusing the blobs of the backup
 * that it replaces. That backup stays valid until the new one is complete.
 *
 * <p>Invariant: the catalog is copied last, so it has the inputs of every copied publication.
 */
public final class BackupWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupWriter.class);
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

  /** Each backup reads this much of the earlier one again, unless it verifies all. */
  private static final long SAMPLED_BYTE_COUNT = 1 << 30;

  private final NodeContext context;
  private final BlobClient blobs;
  private final BackupRepository repository;
  private final BackupDirectory backup;
  private final long startTime;

  /** Those of the backup that the current session replaces. */
  private List<HistoryPosition> earlierPositions = List.of();

  public BackupWriter(NodeContext context, BackupRepository repository) {
    this.context = context;
    this.repository = repository;
    backup = repository.getLocalDirectory();
    blobs = new BlobClient(context);
    startTime = context.getTimeSource().getWallNanos();
  }

  public BackupSummary writeBackup() throws IOException {
    return writeBackup(false);
  }

  /**
   * With {@code verifiesAll}, it reads all blobs of the earlier backup, and replaces corrupt ones.
   */
  public BackupSummary writeBackup(boolean verifiesAll) throws IOException {
    checkNoUnfinishedRestore();
    try (var _ = repository.lockForWriting()) {
      GroupHistory history = fetchHistory();
      try (BackupSession session = startSession(history)) {
        BackupBlobs stored = session.getBlobs();
        stored.verifyPacks(verifiesAll ? Long.MAX_VALUE : SAMPLED_BYTE_COUNT);
        if (verifiesAll) {
          session.verifyTables();
        }
        List<HistoryPosition> positions = new ArrayList<>();
        for (GroupId groupId : context.getConfig().listGroupIds().reversed()) {
          positions.addFirst(copyGroup(groupId, backup.findCompleteCheckpoint(groupId), stored));
        }
        stored.finishPacks(NO_TIMEOUT);
        BackupSummary summary = createSummary(stored, history, positions, startTime);
        session.commitCheckpoints(summary);
        finishCommit(session, new BackupState(startTime, false), NO_TIMEOUT);
        return summary;
      } finally {
        Directories.deleteRecursively(backup.getWorkDirectory());
      }
    }
  }

  void checkNoUnfinishedRestore() {
    if (!new RestoreBarrier(context).isOpen()) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "A restore is unfinished. Repeat 'cluster restore' before a backup");
    }
  }

  GroupHistory fetchHistory() {
    return context.getGroupClient().call(new GetGroupStatus(GroupId.CATALOG)).history();
  }

  /** Refuses to replace a backup that has what the cluster of {@code history} lacks. */
  BackupSession startSession(GroupHistory history) throws IOException {
    Directories.deleteRecursively(backup.getWorkDirectory());
    earlierPositions = List.of();
    return repository.startSession(earlier -> checkReplaceable(history, earlier));
  }

  /**
   * Must precede each commit. Fails with {@code INVALID_STATE} if the cluster has lost a command of
   * the new state at {@code positions}, or of the backup that it replaces.
   */
  BackupSummary createSummary(
      BackupBlobs stored, GroupHistory history, List<HistoryPosition> positions, long time) {
    if (!containsPositions(positions) || !containsPositions(earlierPositions)) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The cluster has lost writes while it was copied, so %s keeps its earlier backup"
              .formatted(repository));
    }
    return new BackupSummary(
        BackupSummary.FORMAT_VERSION,
        time,
        context.getConfig().gateShardCount(),
        stored.getUsedCount(),
        stored.getUsedByteCount(),
        history,
        positions);
  }

  /**
   * Reports a commit to the cluster, and deletes the packs that it has dropped for up to {@code
   * timeout}.
   */
  void finishCommit(BackupSession session, BackupState state, Duration timeout) {
    try {
      new CatalogClient(context)
          .putEntry(
              BackupState.NAMESPACE,
              BackupState.KEY,
              Codec.encode(state),
              RegistryEntry.ANY_VERSION);
    } catch (FencelineException e) {
      LOGGER.warn("The backup is complete, but the cluster's status lacks it: {}", e.getMessage());
    }
    if (session.getBlobs().hasRetiredPacks() && !session.hasReaders()) {
      session.getBlobs().deleteRetiredPacks(timeout);
    }
  }

  private void checkReplaceable(GroupHistory history, CompleteBackup earlier) {
    GroupHistory backupHistory = earlier.readHistory();
    earlierPositions = Objects.requireNonNullElse(earlier.getSummary().positions(), List.of());
    if (!history.isDescendantOf(backupHistory)
        || !containsPositions(earlierPositions)
        || (!history.firstTokens().equals(backupHistory.firstTokens())
            && (lacksCutoff(history, backupHistory) || hasLostEntriesOf(earlier)))
        || (earlier.getSummary().history() == null && !hasDatasetsOf(earlier))) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "%s holds a backup of another cluster, or of writes that this cluster has lost, or it precedes a restore or forced recovery by an earlier release. Back up into another directory or prefix, or delete that backup first"
              .formatted(repository));
    }
  }

  /** A position without a term is from a feature level that lacks the request. */
  private boolean containsPositions(List<HistoryPosition> positions) {
    List<GroupId> groupIds = context.getConfig().listGroupIds();
    return positions.isEmpty()
        || (positions.size() == groupIds.size()
            && groupIds.stream()
                .map(groupId -> new ContainsPosition(groupId, positions.get(groupId.index())))
                .filter(request -> request.position().termId() != 0)
                .allMatch(context.getGroupClient()::call));
  }

  /** Returns whether the first epoch after {@code backupHistory} precedes release 0.5.0. */
  private boolean lacksCutoff(GroupHistory history, GroupHistory backupHistory) {
    int cutoffCount =
        context.getGroupClient().call(new GetLogCutoffs(GroupId.CATALOG)).wallTimes().size();
    return history.firstTokens().size() - backupHistory.firstTokens().size() > cutoffCount;
  }

  private boolean hasLostEntriesOf(CompleteBackup earlier) {
    return earlier.getSummary().gateShardCount() != context.getConfig().gateShardCount()
        || context.getConfig().listGroupIds().stream()
            .anyMatch(groupId ->
                earlier.readCheckpoint(
                    groupId,
                    context.getGroupClient().call(new GetLogCutoffs(groupId))::dropsEntriesOf));
  }

  /** Identifies the cluster of a backup from before release 0.5.0, which has no history id. */
  private boolean hasDatasetsOf(CompleteBackup earlier) {
    return context
        .getGroupClient()
        .call(new CatalogQuery.HasGenerations(earlier.readDatasetIds(ReceiptPolicy.of(context))));
  }

  /**
   * The first attempt can take hours, so it skips the blobs that are retired meanwhile. A later one
   * takes a newer checkpoint, copies only what is new, and has the stores keep that.
   */
  private HistoryPosition copyGroup(GroupId groupId, @Nullable Path earlierCheckpoint, BackupBlobs stored)
      throws IOException {
    Path checkpoint = backup.getCheckpoint(startTime, groupId);
    Path previousAttempt = checkpoint.resolveSibling("previous-" + groupId);
    Path sharedCheckpoint = earlierCheckpoint;
    for (int attemptCount = 1; ; attemptCount++) {
      var skippedCount = new AtomicLong();
      boolean isDownloading = false;
      try (var download =
          new CheckpointDownload(context, groupId, /* holdsBlobs= */ attemptCount > 1)) {
        Directories.deleteRecursively(checkpoint);
        isDownloading = true;
        download.downloadFiles(checkpoint, sharedCheckpoint);
        isDownloading = false;
        HistoryPosition position = CheckpointBlobs.processBlobs(
            checkpoint,
            backup.getWorkDirectory(),
            context,
            groupId,
            page ->
                skippedCount.addAndGet(
                    new BlobCopier(context, blobs, stored).copyBlobs(page).size()));
        if (skippedCount.get() == 0) {
          return position;
        }
        Directories.deleteRecursively(previousAttempt);
        sharedCheckpoint = Files.move(checkpoint, previousAttempt);
        throw new FencelineException(
            ErrorCode.BLOB_UNAVAILABLE,
            "%s has retired %d blobs before they were copied"
                .formatted(groupId, skippedCount.get()));
      } catch (StorageException e) {
        // A table that is shared with the earlier backup can have been damaged there.
        if (!e.isCorruption() || sharedCheckpoint == null || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
        sharedCheckpoint = null;
      } catch (FencelineException e) {
        boolean isTransient =
            e.getErrorCode() == ErrorCode.BLOB_UNAVAILABLE
                || e.getErrorCode() == ErrorCode.TIMEOUT
                || (isDownloading && e.getErrorCode() == ErrorCode.UNAVAILABLE);
        if (!isTransient || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }
}
