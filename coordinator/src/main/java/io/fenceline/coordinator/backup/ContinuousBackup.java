package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.cluster.blob.BlobClient;
import io.fenceline.coordinator.catalog.CatalogMachine;
import io.fenceline.coordinator.gate.GateMachine;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.Directories;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import io.fenceline.core.Futures;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.BackupState;
import io.fenceline.protocol.blob.FencingProtocol.GetGroupStatus;
import io.fenceline.protocol.blob.GroupHistory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a complete backup within seconds of a running cluster. Each round brings its {@link
 * GroupMirror}s up to date, and replaces the backup with their checkpoints, so a restore needs no
 * log.
 *
 * <p>Invariant: the catalog catches up last, so it has the inputs of every copied publication.
 */
public final class ContinuousBackup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContinuousBackup.class);
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(3);

  private final NodeContext context;
  private final BackupDirectory backup;
  private final BackupWriter writer;

  public ContinuousBackup(NodeContext context, BackupDirectory backup) {
    this.context = context;
    this.backup = backup;
    writer = new BackupWriter(context, backup);
  }

  /**
   * Continues a complete backup, and returns only by throwing. An outage of the cluster only delays
   * it.
   */
  public void followCluster() throws IOException {
    try (FileChannel _ = writer.lockDirectory()) {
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
    Directories.deleteRecursively(backup.getWorkDirectory());
    GroupHistory history = writer.readReplacingHistory();
    List<List<Object>> lineages = readLineages();
    ReceiptPolicy policy = ReceiptPolicy.of(context);
    List<GroupMirror<?, ?>> mirrors = new ArrayList<>();
    try (var stored = new BackupBlobs(backup.getBlobDirectory(), backup.getWorkDirectory())) {
      var copier = new BlobCopier(context, new BlobClient(context), stored);
      for (GroupId groupId : context.getConfig().listGroupIds().reversed()) {
        mirrors.add(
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
        completeRound(mirrors, stored, history, lineages);
        Futures.sleep(ROUND_INTERVAL.minusNanos(System.nanoTime() - startNanos));
      }
    } finally {
      mirrors.forEach(GroupMirror::close);
    }
  }

  private void completeRound(
      List<GroupMirror<?, ?>> mirrors,
      BackupBlobs stored,
      GroupHistory firstHistory,
      List<List<Object>> lineages)
      throws IOException {
    long startTime =
        Math.max(context.getTimeSource().getWallNanos(), backup.readSummary().startTime() + 1);
    GroupHistory history =
        context.getGroupClient().call(new GetGroupStatus(GroupId.CATALOG)).history();
    boolean hasAllBlobs = true;
    for (GroupMirror<?, ?> mirror : mirrors) {
      hasAllBlobs &= mirror.catchUp();
    }
    // The log of a restored or recovered group does not continue the one that a mirror has applied.
    if (!readLineages().equals(lineages)
        || !history.firstTokens().equals(firstHistory.firstTokens())) {
      throw new FencelineException(
          ErrorCode.INVALID_STATE, "A restore, recovery or change of a sole voter has happened");
    }
    if (hasAllBlobs) {
      mirrors.stream()
          .map(mirror -> mirror.startCheckpoint(backup, startTime))
          .toList()
          .forEach(Futures::await);
      writer.completeBackup(stored, history, new BackupState(startTime, true));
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
