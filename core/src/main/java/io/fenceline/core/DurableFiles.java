package io.fenceline.core;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** File writes that survive a power loss. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} atomically and durably. Only its owner can read the new file. */
  public static void writeAtomically(Path file, byte[] content) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Path temporaryFile = Files.createTempFile(directory, ".write", null);
    try {
      Files.write(temporaryFile, content);
      syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    syncPath(directory);
  }

  /** Creates {@code directory} and its ancestors, and makes their entries durable. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = Files.createDirectories(directory).toAbsolutePath().getParent();
    while (parent != null && Files.isWritable(parent)) {
      syncPath(parent);
      parent = parent.getParent();
    }
  }

  /** Flushes a file's content or a directory's entries to the device. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
