package io.fenceline.coordinator.backup;

import io.fenceline.core.DurableFiles;
import io.fenceline.raft.storage.RaftDirectory;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The packs in a directory, which only their owner can read. */
record DirectoryPacks(Path directory) implements PackStorage {
  private static final long TARGET_BYTE_COUNT = 256 << 20;

  @Override
  public Stream<StoredPack> streamPacks() {
    return Files.isDirectory(directory)
        ? RaftDirectory.listFiles(directory).stream()
            .map(file -> new StoredPack(file.getFileName().toString(), file.toFile().length()))
        : Stream.empty();
  }

  @Override
  public byte[] readRange(String name, long offset, int byteCount) {
    byte[] bytes = new byte[byteCount];
    try (var input = new FileInputStream(directory.resolve(name).toFile())) {
      input.getChannel().position(offset);
      input.readNBytes(bytes, 0, byteCount);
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
