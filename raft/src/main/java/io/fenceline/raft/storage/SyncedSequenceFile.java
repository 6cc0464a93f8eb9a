package io.fenceline.raft.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * Holds a lower bound of the log database's synced sequence number, which distinguishes a truncated
 * write-ahead log from a torn write. The file is not synced, because an older value is a bound too.
 */
final class SyncedSequenceFile implements AutoCloseable {
  private final Path path;
  private final RandomAccessFile file;

  SyncedSequenceFile(Path logDirectory) {
    path = logDirectory.resolve("synced_sequence");
    try {
      file = new RandomAccessFile(path.toFile(), "rw");
    } catch (IOException e) {
      throw describeFailure(path, e);
    }
  }

  /** Throws {@link StorageException} if a write after {@code recoveredSequence} had been synced. */
  synchronized void verifySequence(long recoveredSequence) {
    try {
      file.seek(0);
      long syncedSequence = file.length() < Long.BYTES ? 0 : file.readLong();
      if (recoveredSequence < syncedSequence) {
        throw new StorageException(
            "The log has lost acknowledged writes: it ends at sequence number %d, and %s has %d"
                .formatted(recoveredSequence, path, syncedSequence),
            true,
            null);
      }
    } catch (IOException e) {
      throw describeFailure(path, e);
    }
  }

  synchronized void writeSequence(long sequence) {
    try {
      file.seek(0);
      // RandomAccessFile.writeLong need not write its bytes in one system call.
      file.write(ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
    } catch (IOException e) {
      throw describeFailure(path, e);
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw describeFailure(path, e);
    }
  }

  private static StorageException describeFailure(Path path, IOException cause) {
    return new StorageException("Cannot access %s: %s".formatted(path, cause), false, cause);
  }
}
