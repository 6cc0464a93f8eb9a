package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.catalog.CatalogMachine;
import io.fenceline.coordinator.gate.GateMachine;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import io.fenceline.raft.state.HistoryPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a complete backup within seconds of a running cluster. Each round brings its {@link
 * GroupMirror}s up to date, and commits their state, so a restore applies no command.
 *
 * <p>Invariant: the catalog catches up last, so it has the inputs of every copied publication.
 */
public final class ContinuousBackup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContinuousBackup.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

  /** The coordinators' logs must outlast the copying of what the backup lacks. */
  private static final Duration MAX_RESUMED_AGE = Duration.ofMinutes(5);

  /** What a round may spend on rewriting unused packs, and again on deleting them. */
  private static final Duration CLEANUP_TIMEOUT = Duration.ofMillis(300);

  private final NodeContext context;
  private final BackupRepository repository;
  private final BackupDirectory backup;
  private final BackupWriter writer;

  public ContinuousBackup(NodeContext context, BackupRepository repository) {
    this(context, repository, repository.toString());
  }

  /** {@code destination} names the repository in the cluster's status. */
  public ContinuousBackup(NodeContext context, BackupRepository repository, String destination) {
    this.context = context;
    this.repository = repository;
    backup = repository.getLocalDirectory();
    writer = new BackupWriter(context, repository, destination);
  }

  /**
   * Returns whether the backup is so recent that a full one need not precede {@link
   * #followCluster}.
   */
  public boolean canResume() throws IOException {
    try {
      long ageNanos = writer.fetchClusterTime() - repository.readSummary().startTime();
      return ageNanos >= 0 && ageNanos < MAX_RESUMED_AGE.toNanos();
    } catch (FencelineException e) {
      if (e.getErrorCode() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  /**
   * Continues a complete backup, and returns only by throwing. An outage of the cluster only delays
   * it.
   */
  public void followCluster() throws IOException {
    writer.checkNoUnfinishedRestore();
    try (var _ = repository.lockForWriting()) {
      // Fails without a complete backup.
      var _ = repository.readSummary();
      while (true) {
        try {
          mirrorGroups();
        } catch (FencelineException e) {
          if (!e.getErrorCode().isRetryable()
              && e.getErrorCode() != ErrorCode.NOT_FOUND
              && e.getErrorCode() != ErrorCode.INVALID_STATE) {
            throw e;
          }
          LOGGER.warn("The backup starts again from new checkpoints: {}", e.getMessage());
          Futures.sleep(ROUND_INTERVAL);
        }
      }
    }
  }

  private void mirrorGroups() throws IOException {
    GroupHistory history = writer.fetchHistory();
    List<List<Object>> lineages = readLineages();
    ReceiptPolicy policy = ReceiptPolicy.of(context);
    Map<GroupId, GroupMirror<?, ?>> mirrors = new LinkedHashMap<>();
    try (BackupSession session = writer.startSession(history)) {
      writer.recordFollower();
      BlobCopier copier = writer.createCopier(session.getBlobs());
      for (GroupId groupId : context.getConfig().listGroupIds().reversed()) {
        mirrors.put(
            groupId,
            groupId.equals(GroupId.CATALOG)
                ? new GroupMirror<>(
                    CatalogMachine.defineGroup(policy),
                    CatalogMachine::getBlobLedger,
                    backup,
                    copier)
                : new GroupMirror<>(
                    GateMachine.defineGroup(groupId, policy),
                    GateMachine::getBlobLedger,
                    backup,
                    copier));
      }
      while (true) {
        long startNanos = System.nanoTime();
        completeRound(mirrors, session, history, lineages);
        copier.retryLostBlobs();
        Futures.sleep(ROUND_INTERVAL.minusNanos(System.nanoTime() - startNanos));
      }
    } finally {
      mirrors.values().forEach(GroupMirror::close);
    }
  }

  private void completeRound(
      Map<GroupId, GroupMirror<?, ?>> mirrors,
      BackupSession session,
      GroupHistory firstHistory,
      List<List<Object>> lineages)
      throws IOException {
    writer.advanceStartTime();
    GroupHistory history = writer.fetchHistory();
    boolean hasAllBlobs = true;
    for (GroupMirror<?, ?> mirror : mirrors.values()) {
      hasAllBlobs &= mirror.catchUp();
    }
    // The log of a restored or recovered group does not continue the one that a mirror has applied.
    if (!readLineages().equals(lineages)
        || !history.firstTokens().equals(firstHistory.firstTokens())) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE, "A restore, recovery or change of a sole voter has happened");
    }
    if (hasAllBlobs) {
      session.getBlobs().finishPacks(CLEANUP_TIMEOUT);
      Map<GroupId, RecordingStore> stores = new HashMap<>();
      mirrors.forEach((groupId, mirror) -> stores.put(groupId, mirror.flushState()));
      List<HistoryPosition> positions =
          mirrors.values().stream().map(GroupMirror::getPosition).toList().reversed();
      if (session.commitRound(
          writer.createSummary(session.getBlobs(), history, positions), stores)) {
        writer.finishCommit(session, /* isContinuous= */ true, CLEANUP_TIMEOUT);
      }
    }
  }

  private List<List<Object>> readLineages() {
    return context.getConfig().listGroupIds().stream()
        .map(groupId -> context.getGroupClient().call(new GetGroupStatus(groupId)))
        .map(status ->
            List.<Object>of(
                status.history().historyIds(),
                status.history().firstTokens(),
                status.restoreId(),
                status.branchIds()))
        .toList();
  }
}
