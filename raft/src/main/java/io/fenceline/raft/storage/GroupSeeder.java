package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.EnumOutter;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.RaftOutter;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import io.fenceline.core.GroupId;
import io.fenceline.core.TimeSource;
import io.fenceline.raft.state.KeyValueStore;
import io.fenceline.raft.state.Lineage;
import io.fenceline.raft.state.RecordStore;
import io.fenceline.transport.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Writes the Raft state of a group that starts from a checkpoint instead of from nothing. */
public final class GroupSeeder {
  /** Not below the last index, so that the empty peers' vote gates recognize a new group. */
  private static final long TERM = 2;

  public static final long LAST_INDEX = 2;

  private GroupSeeder() {}

  /**
   * Writes a snapshot at index 1, and an empty entry at index 2. Both depend only on the arguments,
   * so replicas that are seeded separately are equal. The first leader starts a token epoch.
   *
   * @param editor changes the checkpoint's state before it becomes the snapshot
   * @param historyId the start time of the checkpoint's backup
   */
  public static void seedGroup(
      RaftDirectory directory,
      GroupId groupId,
      Path checkpoint,
      Consumer<KeyValueStore> editor,
      List<Address> members,
      long historyId)
      throws IOException {
    var snapshots =
        new LocalSnapshotStorage(
            directory.getSnapshotDirectory(groupId).toString(), null, new RaftOptions());
    if (!snapshots.init(null)) {
      throw new IOException("Cannot create " + directory.getSnapshotDirectory(groupId));
    }
    try (var store = new RocksKeyValueStore(directory.getStateDirectory(groupId), checkpoint);
        SnapshotWriter writer = snapshots.create()) {
      editor.accept(store);
      Lineage.markRestored(new RecordStore(store), historyId);
      RaftOutter.SnapshotMeta meta =
          RaftOutter.SnapshotMeta.newBuilder()
              .setLastIncludedIndex(1)
              .setLastIncludedTerm(TERM)
              .addAllPeers(members.stream().map(Address::toString).toList())
              .build();
      RaftSnapshots.addCheckpoint(writer, meta, store).join();
      writer.saveMeta(meta);
    }
    try (var database = new LogDatabase(directory.getLogDirectory(), false)) {
      var entry = new LogEntry(EnumOutter.EntryType.ENTRY_TYPE_NO_OP);
      entry.setId(new LogId(LAST_INDEX, TERM));
      var log = new GroupLogStorage(database, groupId);
      log.reset(LAST_INDEX);
      log.appendEntry(entry);
      new GroupMetaStorage(database, groupId, () -> false).setTerm(TERM);
      new StoredHistoryId(database).markSeeded(historyId, TimeSource.SYSTEM.getWallNanos());
    }
  }
}
