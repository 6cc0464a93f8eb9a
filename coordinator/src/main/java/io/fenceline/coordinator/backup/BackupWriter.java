package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.RestoreBarrier;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Directories;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.protocol.catalog.CatalogQuery;
import io.fenceline.protocol.catalog.ReadRequestFence;
import io.fenceline.raft.ContainsPosition;
import io.fenceline.raft.GetLogCutoffs;
import io.fenceline.raft.state.HistoryPosition;
import io.fenceline.raft.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
  private final String destination;
  private long startTime;

  /** The backup that the current session has found, until its first commit replaces that. */
  private @Nullable CompleteBackup earlierBackup;

  private boolean hasCompleteBackup;
  private LostBlobs lostBlobs = new LostBlobs();

  public BackupWriter(NodeContext context, BackupRepository repository) {
    this(context, repository, repository.toString());
  }

  /** {@code destination} names the repository in the cluster's status. */
  public BackupWriter(NodeContext context, BackupRepository repository, String destination) {
    this.destination = destination;
    this.context = context;
    this.repository = repository;
    backup = repository.getLocalDirectory();
    blobs = new BlobClient(context);
  }

  public BackupSummary writeBackup() throws IOException {
    return writeBackup(/* verifiesAll= */ false, /* isContinuous= */ false);
  }

  /**
   * Writes one complete backup.
   *
   * @param verifiesAll makes it read all blobs of the earlier backup, and replace corrupt ones
   * @param isContinuous whether a follower continues it. Otherwise it fails after its commit if it
   *     lacks more blobs than the earlier backup did
   */
  public BackupSummary writeBackup(boolean verifiesAll, boolean isContinuous) throws IOException {
    checkNoUnfinishedRestore();
    try (var _ = repository.lockForWriting()) {
      GroupHistory history = fetchHistory();
      try (BackupSession session = startSession(history)) {
        advanceStartTime();
        long earlierLostCount =
            earlierBackup == null ? 0 : earlierBackup.getSummary().lostBlobCount();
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
        BackupSummary summary = createSummary(stored, history, positions);
        session.commitCheckpoints(summary);
        finishCommit(session, isContinuous, NO_TIMEOUT);
        if (!isContinuous && summary.lostBlobCount() > earlierLostCount) {
          throw new FencelineException(
              ErrorCode.BLOB_NOT_FOUND,
              "The backup in %s has been written, but lacks %d blobs that the cluster has lost. Later backups will only warn of them"
                  .formatted(repository, summary.lostBlobCount()));
        }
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

  /** Returns the coordinators' time. This host's clock can be wrong. */
  long fetchClusterTime() {
    return context.getGroupClient().call(new ReadRequestFence(List.of())).clockTime();
  }

  /** Starts the next backup. Its time also names its checkpoints, so it is unique. */
  void advanceStartTime() {
    startTime = Math.max(fetchClusterTime(), startTime + 1);
    if (earlierBackup != null && earlierBackup.getSummary().startTime() == startTime) {
      startTime++;
    }
  }

  BlobCopier createCopier(BackupBlobs stored) {
    return new BlobCopier(context, blobs, stored, lostBlobs);
  }

  GroupHistory fetchHistory() {
    return context.getGroupClient().call(new GetGroupStatus(GroupId.CATALOG)).history();
  }

  /** Refuses to replace a backup that has what the cluster of {@code history} lacks. */
  BackupSession startSession(GroupHistory history) throws IOException {
    Directories.deleteRecursively(backup.getWorkDirectory());
    earlierBackup = null;
    hasCompleteBackup = false;
    lostBlobs = new LostBlobs();
    return repository.startSession(earlier -> {
      checkReplaceable(history, earlier);
      earlierBackup = earlier;
      hasCompleteBackup = true;
    });
  }

  /** Makes the status expect rounds after the backup that the session has found. */
  void recordFollower() {
    if (earlierBackup != null) {
      // An earlier release took that time from its host's clock.
      recordBackup(Math.min(earlierBackup.getSummary().startTime(), fetchClusterTime()), true);
    }
  }

  /**
   * Must precede each commit. Fails with {@code INVALID_STATE} if the cluster has lost a command of
   * the new state at {@code positions}, or of the backup that it replaces.
   */
  BackupSummary createSummary(
      BackupBlobs stored, GroupHistory history, List<HistoryPosition> positions) {
    if (!containsPositions(positions)
        || (earlierBackup != null && !containsPositionsOf(earlierBackup))) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE,
          "The cluster has lost writes while it was copied, so %s keeps its earlier backup"
              .formatted(repository));
    }
    checkLostBlobs(lostBlobs.takeUncheckedBlobs());
    return new BackupSummary(
        BackupSummary.FORMAT_VERSION,
        startTime,
        context.getConfig().gateShardCount(),
        stored.getUsedCount(),
        stored.getUsedByteCount(),
        history,
        positions,
        lostBlobs.getBlobCount());
  }

  /**
   * Reports a commit to the cluster, and deletes the packs that it has dropped for up to {@code
   * timeout}.
   */
  void finishCommit(BackupSession session, boolean isContinuous, Duration timeout) {
    earlierBackup = null;
    hasCompleteBackup = true;
    recordBackup(startTime, isContinuous);
    if (session.getBlobs().hasRetiredPacks() && !session.hasReaders()) {
      session.getBlobs().deleteRetiredPacks(timeout);
    }
  }

  private void recordBackup(long time, boolean isContinuous) {
    try {
      new BackupRegistry(context).recordBackup(destination, time, isContinuous);
    } catch (FencelineException e) {
      LOGGER.warn("The backup is complete, but the cluster's status lacks it: {}", e.getMessage());
    }
  }

  /**
   * A backup from before a lost blob can have its content in other blobs, as before a compaction.
   * One that references the lost blob lacks it too.
   */
  private void checkLostBlobs(List<BlobRef> lost) {
    if (!lost.isEmpty()
        && hasCompleteBackup
        && (earlierBackup == null
            || !earlierBackup.referencesBlobs(lost, ReceiptPolicy.of(context)))) {
      throw new FencelineException(
          ErrorCode.BLOB_NOT_FOUND,
          "The cluster has lost %d blobs, such as %s. The backup in %s precedes some and can have their content, so it is kept. Restore it, or back up into another directory or prefix"
              .formatted(lost.size(), lost.getFirst().blobId(), repository));
    }
  }

  private void checkReplaceable(GroupHistory history, CompleteBackup earlier) {
    GroupHistory backupHistory = earlier.readHistory();
    if (!history.isDescendantOf(backupHistory)
        || !containsPositionsOf(earlier)
        || (!history.firstTokens().equals(backupHistory.firstTokens())
            && (lacksCutoff(history, backupHistory) || hasLostEntriesOf(earlier)))
        || (earlier.getSummary().history() == null && !hasDatasetsOf(earlier))) {
      throw new FencelineException(
          ErrorCode.ALREADY_EXISTS,
          "%s holds a backup of another cluster, or of writes that this cluster has lost, or it precedes a restore or forced recovery by an earlier release. Back up into another directory or prefix, or delete that backup first"
              .formatted(repository));
    }
  }

  private boolean containsPositionsOf(CompleteBackup earlier) {
    return containsPositions(
        Objects.requireNonNullElse(earlier.getSummary().positions(), List.of()));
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
  private HistoryPosition copyGroup(
      GroupId groupId, @Nullable Path earlierCheckpoint, BackupBlobs stored) throws IOException {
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
        HistoryPosition position =
            CheckpointBlobs.processBlobs(
                checkpoint,
                backup.getWorkDirectory(),
                context,
                groupId,
                page -> skippedCount.addAndGet(createCopier(stored).copyBlobs(page).size()));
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
