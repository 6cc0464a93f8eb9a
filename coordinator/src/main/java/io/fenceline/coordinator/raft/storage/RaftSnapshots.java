package io.fenceline.coordinator.raft.storage;

import com.alipay.sofa.jraft.entity.RaftOutter;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.nio.file.Path;

/** The content of a JRaft snapshot: one checkpoint of the state. */
public final class RaftSnapshots {
  private static final String CHECKPOINT_NAME = "checkpoint";

  private RaftSnapshots() {}

  public static void addCheckpoint(SnapshotWriter writer, RocksKeyValueStore store) {
    Path checkpoint = Path.of(writer.getPath(), CHECKPOINT_NAME);
    store.createCheckpoint(checkpoint);
    for (Path file : RaftDirectory.listFiles(checkpoint)) {
      writer.addFile(CHECKPOINT_NAME + "/" + file.getFileName());
    }
  }

  public static Path getCheckpoint(SnapshotReader reader) {
    return Path.of(reader.getPath(), CHECKPOINT_NAME);
  }

  /** Reads the last included position. It has no checksum, but the directory's name repeats it. */
  public static LogPosition readPosition(SnapshotReader reader) {
    RaftOutter.SnapshotMeta meta = reader.load();
    if (!reader.getPath().endsWith("_" + meta.getLastIncludedIndex())) {
      throw new StorageException(
          "Its metadata has lastIncludedIndex=" + meta.getLastIncludedIndex(), true, null);
    }
    return new LogPosition(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
  }
}
