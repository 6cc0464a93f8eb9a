package io.fenceline.raft.storage;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * The content of a JRaft snapshot: one checkpoint of the state.
 *
 * <p>RocksDB verifies its tables, but takes a truncated manifest for an earlier state, and JRaft's
 * metadata has no checksum. So each other file has a checksum, which covers the metadata too.
 */
public final class RaftSnapshots {
  private static final String CHECKPOINT_NAME = "checkpoint";

  private RaftSnapshots() {}

  /** Starts adding the current content of {@code store}. */
  public static CompletableFuture<?> addCheckpoint(
      SnapshotWriter writer, SnapshotMeta meta, RocksKeyValueStore store) {
    Path checkpoint = Path.of(writer.getPath(), CHECKPOINT_NAME);
    return store.startCheckpoint(checkpoint).thenRun(() -> addFiles(writer, meta, checkpoint));
  }

  private static void addFiles(SnapshotWriter writer, SnapshotMeta meta, Path checkpoint) {
    for (Path file : RaftDirectory.listFiles(checkpoint)) {
      LocalFileMeta.Builder fileMeta = LocalFileMeta.newBuilder();
      if (!isTable(file)) {
        fileMeta.setChecksum(computeChecksum(meta, file));
      }
      writer.addFile(getEntryName(file), fileMeta.build());
    }
  }

  public static Path getCheckpoint(SnapshotReader reader) {
    return Path.of(reader.getPath(), CHECKPOINT_NAME);
  }

  /** Reads the last included position. */
  public static LogPosition readPosition(SnapshotReader reader) {
    SnapshotMeta meta = reader.load();
    return new LogPosition(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
  }

  /**
   * Verifies the newest snapshot in {@code directory}, if any. JRaft must not see damaged metadata:
   * it deletes that snapshot, or allocates as many bytes as a damaged length says.
   */
  public static void verifyNewestSnapshot(Path directory) {
    if (Files.isDirectory(directory)) {
      RaftDirectory.listFiles(directory).stream()
          .filter(path ->
              path.getFileName().toString().matches(Snapshot.JRAFT_SNAPSHOT_PREFIX + "\\d+"))
          .max(Comparator.comparingLong(RaftSnapshots::parseIndex))
          .ifPresent(RaftSnapshots::verifySnapshot);
    }
  }

  /** Verifies all but the tables' content. The snapshots of release 0.1.0 have no checksums. */
  public static void verifySnapshot(Path snapshot) {
    LocalSnapshotPbMeta metadata =
        readMetadata(snapshot.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE));
    Path checkpoint = snapshot.resolve(CHECKPOINT_NAME);
    requireIntact(metadata.getMeta().getLastIncludedIndex() == parseIndex(snapshot), snapshot);
    requireIntact(Files.isDirectory(checkpoint), checkpoint);
    List<String> expectedNames =
        metadata.getFilesList().stream().map(LocalSnapshotPbMeta.File::getName).sorted().toList();
    List<String> names =
        RaftDirectory.listFiles(checkpoint).stream().map(RaftSnapshots::getEntryName).toList();
    requireIntact(names.equals(expectedNames), checkpoint);
    for (LocalSnapshotPbMeta.File entry : metadata.getFilesList()) {
      verifyChecksum(metadata.getMeta(), entry, snapshot);
    }
  }

  /** Verifies a snapshot, including its tables' content. */
  public static void verifyAllFiles(SnapshotReader reader) {
    verifySnapshot(Path.of(reader.getPath()));
    RaftDirectory.listFiles(getCheckpoint(reader)).stream()
        .filter(RaftSnapshots::isTable)
        .forEach(RocksDatabases::verifyTable);
  }

  /** Verifies one file of a snapshot, including a table's content. */
  static void verifyDownloadedFile(
      SnapshotMeta meta, LocalSnapshotPbMeta.File entry, Path snapshot) {
    verifyChecksum(meta, entry, snapshot);
    Path file = snapshot.resolve(entry.getName());
    if (isTable(file)) {
      RocksDatabases.verifyTable(file);
    }
  }

  private static void verifyChecksum(
      SnapshotMeta meta, LocalSnapshotPbMeta.File entry, Path snapshot) {
    if (entry.getMeta().hasChecksum()) {
      Path file = snapshot.resolve(entry.getName());
      requireIntact(entry.getMeta().getChecksum().equals(computeChecksum(meta, file)), file);
    }
  }

  private static boolean isTable(Path file) {
    return file.toString().endsWith(".sst");
  }

  /** The file holds a message's type name and then the message, each after its length. */
  private static LocalSnapshotPbMeta readMetadata(Path file) {
    requireIntact(Files.exists(file), file);
    ByteBuffer content = ByteBuffer.wrap(readFile(file));
    ByteBuffer typeName =
        StandardCharsets.UTF_8.encode(LocalSnapshotPbMeta.getDescriptor().getFullName());
    int nameLength = typeName.remaining();
    int messageOffset = 2 * Integer.BYTES + nameLength;
    requireIntact(
        content.limit() >= messageOffset
            && content.getInt(0) == nameLength
            && content.slice(Integer.BYTES, nameLength).equals(typeName)
            && content.getInt(messageOffset - Integer.BYTES) == content.limit() - messageOffset,
        file);
    try {
      return LocalSnapshotPbMeta.parseFrom(content.position(messageOffset));
    } catch (IOException e) {
      throw new StorageException(file + " is damaged", true, e);
    }
  }

  private static String computeChecksum(SnapshotMeta meta, Path file) {
    var checksum = new CRC32C();
    checksum.update(meta.toByteArray());
    checksum.update(readFile(file));
    return Long.toHexString(checksum.getValue());
  }

  private static byte[] readFile(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String getEntryName(Path file) {
    return CHECKPOINT_NAME + "/" + file.getFileName();
  }

  private static long parseIndex(Path snapshot) {
    return Long.parseLong(
        snapshot.getFileName().toString().substring(Snapshot.JRAFT_SNAPSHOT_PREFIX.length()));
  }

  private static void requireIntact(boolean isIntact, Path path) {
    if (!isIntact) {
      throw new StorageException(path + " is damaged", true, null);
    }
  }
}
