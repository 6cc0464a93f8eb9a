package io.fenceline.coordinator.backup;

import io.fenceline.cluster.NodeContext;
import io.fenceline.coordinator.lease.BlobLedger;
import io.fenceline.core.BlobRef;
import io.fenceline.core.Directories;
import io.fenceline.core.FencelineException;
import io.fenceline.core.GroupId;
import io.fenceline.protocol.admin.AdminProtocol;
import io.fenceline.protocol.admin.LogOffset;
import io.fenceline.raft.GroupDefinition;
import io.fenceline.raft.state.EntryCodec;
import io.fenceline.raft.state.HistoryPosition;
import io.fenceline.raft.state.LoggedCommand;
import io.fenceline.raft.state.Replica;
import io.fenceline.raft.state.StateMachine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * A backup's own replica of one group. It starts from an export, applies the group's committed log,
 * and copies the blobs that its state comes to reference.
 *
 * <p>Invariant: each referenced blob is marked as used once, pending, or lost. Not thread-safe.
 */
final class GroupMirror<C, M extends StateMachine<C>>
    implements AutoCloseable, BlobLedger.Listener {
  private static final int COPIED_BLOB_COUNT = 10_000;

  private final GroupDefinition<C, M> definition;
  private final BlobCopier copier;
  private final Set<BlobRef> pendingBlobs = new LinkedHashSet<>();
  private final LogTail tail;
  private final RecordingStore store;
  private final Replica<C, M> replica;
  private LogOffset appliedEnd;

  GroupMirror(
      GroupDefinition<C, M> definition,
      Function<M, BlobLedger> ledgers,
      BackupDirectory backup,
      BlobCopier copier)
      throws IOException {
    this.definition = definition;
    this.copier = copier;
    NodeContext context = copier.context();
    GroupId groupId = definition.groupId();
    Path checkpoint = backup.getWorkDirectory().resolve("export");
    try (var download = new CheckpointDownload(context, groupId, /* holdsBlobs= */ true)) {
      appliedEnd = download.getExport().logEnd();
      tail = new LogTail(context.getGroupClient(), download.getExport());
      try {
        download.downloadFiles(checkpoint, backup.findCompleteCheckpoint(groupId));
        CheckpointBlobs.processBlobs(
            checkpoint,
            backup.getWorkDirectory(),
            context,
            groupId,
            page -> pendingBlobs.addAll(copier.copyBlobs(page)));
        store =
            new RecordingStore(backup.getWorkDirectory().resolve("mirror-" + groupId), checkpoint);
      } catch (IOException | RuntimeException e) {
        tail.close();
        throw e;
      } finally {
        Directories.deleteRecursively(checkpoint);
      }
    }
    replica = new Replica<>(store, definition.machineFactory(), context.getTimeSource());
    replica.executeQuery((machine, _) -> ledgers.apply(machine)).setListener(this);
  }

  /**
   * Applies every command that was acknowledged before this call, and copies their blobs.
   *
   * @return false if a blob was retired and deleted first, so that a later state must be awaited
   */
  boolean catchUp() throws IOException {
    AdminProtocol.LogPage page;
    do {
      page = tail.takeEntries();
      page.entries().forEach(this::applyEntry);
      List<BlobRef> blobs = List.copyOf(pendingBlobs);
      pendingBlobs.clear();
      for (List<BlobRef> part :
          blobs.stream().gather(Gatherers.windowFixed(COPIED_BLOB_COUNT)).toList()) {
        pendingBlobs.addAll(copier.copyBlobs(part));
      }
      tail.releaseBlobs(appliedEnd.entryIndex() - 1);
    } while (!page.isComplete());
    return pendingBlobs.isEmpty();
  }

  HistoryPosition getPosition() {
    return replica.getPosition();
  }

  /** Returns the store, with all of the state. */
  RecordingStore flushState() {
    replica.flushState();
    return store;
  }

  @Override
  public void onCommitted(BlobRef blob) {
    pendingBlobs.add(blob);
  }

  @Override
  public void onRetired(BlobRef blob) {
    if (!pendingBlobs.remove(blob) && !copier.lost().removeBlob(blob)) {
      copier.stored().markUnused(blob);
    }
  }

  @Override
  public void close() {
    tail.close();
    store.close();
  }

  private void applyEntry(byte[] data) {
    List<LoggedCommand<C>> commands =
        data.length == 0
            ? List.of()
            : EntryCodec.decodeEntry(ByteBuffer.wrap(data), definition.commandType());
    for (LoggedCommand<C> command : commands.subList(appliedEnd.commandIndex(), commands.size())) {
      try {
        replica.applyEntry(command);
      } catch (FencelineException _) {
        // Every replica rejects the command alike.
      }
    }
    appliedEnd = new LogOffset(appliedEnd.entryIndex() + 1, 0);
  }
}
