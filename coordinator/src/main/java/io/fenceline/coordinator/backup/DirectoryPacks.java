package io.fenceline.coordinator.backup;

import io.fenceline.core.DurableFiles;
import io.fenceline.raft.storage.RaftDirectory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The packs in a directory, which only their owner can read. */
record DirectoryPacks(Path directory) implements PackStorage {
  private static final long TARGET_BYTE_COUNT = 256 << 20;
  private static final int SECTOR_BYTE_COUNT = 4_096;
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryPacks.class);

  @Override
  public Stream<StoredPack> streamPacks() {
    return Files.isDirectory(directory)
        ? RaftDirectory.listFiles(directory).stream()
            .map(file -> new StoredPack(file.getFileName().toString(), file.toFile().length()))
        : Stream.empty();
  }

  /** A sector that cannot be read gives zeros, which fail the hashes of only its own blobs. */
  @Override
  public byte[] readRange(String name, long offset, int byteCount) {
    byte[] bytes = new byte[byteCount];
    try (var file = new RandomAccessFile(directory.resolve(name).toFile(), "r")) {
      for (int index = 0, count = 0; index < byteCount && count >= 0; index += count) {
        file.seek(offset + index);
        try {
          count = file.read(bytes, index, byteCount - index);
        } catch (IOException e) {
          LOGGER.warn("Cannot read {} at offset {}: {}", name, offset + index, e.toString());
          count = SECTOR_BYTE_COUNT - (int) ((offset + index) % SECTOR_BYTE_COUNT);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  @Override
  public BackupPack.Writer createWriter() throws IOException {
    return new BackupPack.Writer(
        Files.createTempFile(directory, "", BackupPack.SUFFIX),
        TARGET_BYTE_COUNT,
        /* isDurable= */ true);
  }

  @Override
  public void addPack(Path file) {}

  @Override
  public void syncPacks() throws IOException {
    DurableFiles.syncPath(directory);
  }

  @Override
  public void deletePack(String name) {
    try {
      Files.delete(directory.resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
