package io.fenceline.ingest.sort;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.fenceline.core.Directories;
import io.fenceline.core.ErrorCode;
import io.fenceline.core.FencelineException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;

/** The temporary directories and the task permits that a gateway's jobs share. Thread-safe. */
public final class Workspace {
  private static final long HEAP_BYTES_PER_TASK = 240L << 20;

  /** The JDK copies each write to a native buffer, which at this size stays in the CPU's cache. */
  private static final int WRITE_BYTE_COUNT = 256 << 10;

  private final Path root;
  private final Semaphore permits;

  /** A directory that is deleted on close. */
  public record TemporaryDirectory(Path path) implements AutoCloseable {
    @Override
    public void close() {
      Directories.deleteRecursively(path);
    }
  }

  /** Takes over {@code root}, deleting what a crashed process left there. */
  public Workspace(Path root) {
    this.root = root;
    Directories.deleteRecursively(root);
    Runtime runtime = Runtime.getRuntime();
    // More tasks than cores, because some wait for the stores.
    int maxTaskCount = runtime.availableProcessors() + 4;
    permits =
        new Semaphore(Math.clamp(runtime.maxMemory() / HEAP_BYTES_PER_TASK, 1, maxTaskCount), true);
  }

  public TaskGroup createTaskGroup() {
    return new TaskGroup(permits);
  }

  public TemporaryDirectory createDirectory() {
    try {
      return new TemporaryDirectory(
          Files.createTempDirectory(Files.createDirectories(root), "job"));
    } catch (IOException e) {
      throw createWriteError(root, e);
    }
  }

  /** Writes the remaining {@code bytes} at {@code offset} of a file, which it creates if needed. */
  public static void writeBytes(Path file, long offset, ByteBuffer bytes) {
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      channel.position(offset);
      for (int index = bytes.position(); index < bytes.limit(); ) {
        index +=
            channel.write(bytes.slice(index, Math.min(bytes.limit() - index, WRITE_BYTE_COUNT)));
      }
    } catch (IOException e) {
      throw createWriteError(file, e);
    }
  }

  static FencelineException createWriteError(Path path, IOException cause) {
    return new FencelineException(
        ErrorCode.DISK_FULL,
        "The gateway cannot write the temporary file %s: %s".formatted(path, cause.getMessage()),
        cause);
  }
}
