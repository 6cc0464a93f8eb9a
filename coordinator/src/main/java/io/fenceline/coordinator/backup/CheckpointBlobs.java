package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.coordinator.lease.LeaseTable;
import io.fenceline.coordinator.lease.ReceiptPolicy;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Directories;
import io.fenceline.core.GroupId;
import io.fenceline.raft.state.HistoryPosition;
import io.fenceline.raft.storage.RaftDirectory;
import io.fenceline.raft.storage.RocksKeyValueStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Lists the blobs that a group's checkpoint references. */
final class CheckpointBlobs {
  private static final int PAGE_SIZE = 10_000;

  /** Copies some blobs. */
  interface PageAction {
    void processPage(List<BlobRef> blobs) throws IOException;
  }

  private CheckpointBlobs() {}

  /**
   * Verifies a checkpoint, passes the blobs that it references to {@code action}, and returns the
   * position of its last command.
   */
  static HistoryPosition processBlobs(
      Path checkpoint, Path workDirectory, NodeContext context, GroupId groupId, PageAction action)
      throws IOException {
    Path stateDirectory =
        new RaftDirectory(workDirectory.resolve("state")).getStateDirectory(groupId);
    try (var store = new RocksKeyValueStore(stateDirectory, checkpoint)) {
      var ledger = new BlobLedger(store, new LeaseTable(groupId, store), ReceiptPolicy.of(context));
      List<BlobRef> page = ledger.listCommittedBlobs(null, PAGE_SIZE);
      while (!page.isEmpty()) {
        action.processPage(page);
        page = ledger.listCommittedBlobs(page.getLast().blobId(), PAGE_SIZE);
      }
      return HistoryPosition.readPosition(store);
    } finally {
      Directories.deleteRecursively(stateDirectory);
    }
  }
}
